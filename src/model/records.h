// Rows on their way from a writer to a shard node, and the checksums that both ends compute over them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "sheaf/status.h"

namespace sheaf {

// Upserts and deletes for one table. IDs are little-endian 64-bit values, at any alignment. Records have no
// order, within a batch or between batches.
struct RecordBatch {
  std::string table;
  uint32_t row_bytes = 0;  // May be 0 if there are no upserts.
  Bytes ids;               // One ID for each upsert.
  Bytes rows;              // `row_bytes` for each upsert, in the order of `ids`.
  Bytes deleted;           // IDs to delete.
  SHEAF_FIELDS(table, row_bytes, ids, rows, deleted)

  size_t upserts() const { return ids.size() / sizeof(uint64_t); }
  size_t deletes() const { return deleted.size() / sizeof(uint64_t); }

  // Fails if the sizes of the three arrays disagree.
  Status Validate() const;
};

// The content of a set of rows, whatever their order or layout. Digests of disjoint sets add up to the digest
// of their union, so a table has the same total under any sharding. It detects accidents, not forgery.
struct Digest {
  uint64_t rows = 0;
  uint64_t checksum = 0;
  SHEAF_FIELDS(rows, checksum)

  void Add(uint64_t id, const void* row, size_t row_bytes);
  void Remove(uint64_t id, const void* row, size_t row_bytes);

  Digest& operator+=(const Digest& other) {
    rows += other.rows;
    checksum += other.checksum;
    return *this;
  }
  bool operator==(const Digest&) const = default;
};

// What one writer sent to one shard for one table. A record that is sent twice counts twice.
struct TableTally {
  std::string table;
  Digest upserts;
  Digest deletes;
  SHEAF_FIELDS(table, upserts, deletes)

  // `batch` must be valid.
  void Add(const RecordBatch& batch);

  bool operator==(const TableTally&) const = default;
};

// The memory that `rows` rows of one table need on a node, as a whole table or as a delta.
uint64_t MemoryForRows(uint64_t rows, uint32_t row_bytes);

}  // namespace sheaf
