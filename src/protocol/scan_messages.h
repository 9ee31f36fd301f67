// From an export, a diff or a mirror to the shard nodes. Only this call can list a table's IDs, which a
// ranker has no need to do, so it needs both the read and the publish right.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/random.h"
#include "model/records.h"

namespace sheaf {

inline constexpr uint16_t kScanTable = 210;  // ScanTable -> ScannedRows, or kNotFound

inline constexpr size_t kScanChunkBytes = size_t{2} << 20;

// The node keeps no cursor for the caller, so any holder of the same rows can send the next chunk.
struct ScanTable {
  Uid version;
  uint32_t shard = 0;
  std::string table;
  bool checksums_only = false;  // in place of each row, the 8 bytes that it adds to a Digest
  Bytes cursor;                 // empty, or the last reply's `next`
  Uid job;                // the same in all of one export's calls; its model counts as read until it ends
  bool ends_job = false;  // asks for no rows
  // The rest is level 5's, and takes the place of `table`.
  std::vector<std::string> whole;
  std::vector<std::string> patched;  // these come as their differences from `base`
  Uid base;
  // Chunks are dealt in turn to so many stripes, which can be read side by side.
  uint32_t stripe = 0;
  uint32_t stripes = 1;
  bool counts_only = false;  // asks how many records each of `patched` has
  SHEAF_FIELDS(version, shard, table, checksums_only, cursor, job, ends_job, whole, patched, base, stripe,
               stripes, counts_only)
};

struct ScannedRows {
  Digest digest;  // of all the shard's rows of the table
  RecordBatch records;
  Bytes next;  // empty at the end
  // Without a `table`, these take the place of the first two.
  std::vector<RecordBatch> batches;
  std::map<std::string, uint64_t> counts;
  SHEAF_FIELDS(digest, records, next, batches, counts)
};

}  // namespace sheaf
