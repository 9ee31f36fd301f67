// Writes a version folder that ScanVersionFolder reads back with no options, or a delta.
#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "model/erasures.h"
#include "model/manifest.h"

namespace sheaf {

// Takes little-endian 64-bit IDs, and a row for each.
using RowSink = std::function<Status(ByteSpan ids, ByteSpan rows)>;
using IdSink = std::function<Status(std::span<const uint64_t> ids)>;

// Each function gives its sink exactly that many.
struct TableContent {
  uint64_t rows = 0;
  std::function<Status(const RowSink&)> fill;
  uint64_t deletes = 0;
  // Set for every table of a delta. Even an empty list keeps it from being published as a whole table.
  std::function<Status(const IdSink&)> fill_deletes;
};
using TableSink = std::function<Status(const TableContent&)>;
// Is called for each table of the version, and calls the sink once, or not at all to leave the table out.
using TableOffer = std::function<Status(const TableEntry&, const TableSink&)>;
// Is called last, so that it has the IDs that were erased meanwhile.
using ErasedOffer = std::function<Result<ErasedIds>()>;

// `folder` must be empty or absent. The files are synced, and are as export_format.h says. Until then a
// marker keeps the folder from being published, and a failure removes what this wrote, and nothing else.
Status WriteVersionFolder(const std::filesystem::path& folder, const Manifest& version,
                          const TableOffer& offer, const ErasedOffer& erased = {});

}  // namespace sheaf
