// Writes a version folder that ScanVersionFolder reads back with no options.
#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "model/manifest.h"

namespace sheaf {

// Takes little-endian 64-bit IDs, and a row for each.
using RowSink = std::function<Status(ByteSpan ids, ByteSpan rows)>;

// `folder` must be empty or absent. `fill` gives each table exactly its rows. The files are synced, and are
// as export_format.h says. Until then a marker keeps the folder from being published, and a failure
// removes what this wrote, and nothing else.
Status WriteVersionFolder(const std::filesystem::path& folder, const Manifest& version,
                          const std::function<Status(const TableEntry&, const RowSink&)>& fill);

}  // namespace sheaf
