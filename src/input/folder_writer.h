// Writes a version folder that ScanVersionFolder reads back with no options.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "model/manifest.h"

namespace sheaf {

// Takes little-endian 64-bit IDs, and a row for each.
using RowSink = std::function<Status(ByteSpan ids, ByteSpan rows)>;

// `folder` must be empty or absent. `fill` gives each table exactly its rows. The files are synced and listed
// in SHA256SUMS, under the comment `title`. Until then a marker keeps the folder from being published, and
// after a failure it is empty.
Status WriteVersionFolder(const std::filesystem::path& folder, std::string_view title,
                          std::span<const TableEntry> tables,
                          const std::function<Status(const TableEntry&, const RowSink&)>& fill);

}  // namespace sheaf
