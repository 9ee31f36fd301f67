// From an export or a diff to the shard nodes. Only this call can list a table's IDs, which a ranker has no
// need to do, so it needs both the read and the publish right.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/random.h"
#include "model/records.h"

namespace sheaf {

inline constexpr uint16_t kScanTable = 210;  // ScanTable -> ScannedRows, or kNotFound

// The node keeps nothing for the caller, so any holder of the same rows can send the next chunk.
struct ScanTable {
  Uid version;
  uint32_t shard = 0;
  std::string table;
  bool checksums_only = false;  // in place of each row, the 8 bytes that it adds to a Digest
  Bytes cursor;                 // empty, or the last reply's `next`
  SHEAF_FIELDS(version, shard, table, checksums_only, cursor)
};

struct ScannedRows {
  Digest digest;  // of all the shard's rows of the table
  RecordBatch records;
  Bytes next;  // empty at the end
  SHEAF_FIELDS(digest, records, next)
};

}  // namespace sheaf
