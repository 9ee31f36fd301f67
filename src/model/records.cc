#include "model/records.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/hash.h"
#include "base/status.h"
#include "sheaf/table.h"

namespace sheaf {
namespace {

constexpr size_t kShortRowBytes = 128;

[[gnu::flatten]] uint64_t RowChecksum(uint64_t id, const void* row, size_t row_bytes) {
  // Both give the same value. For a short row, calls would cost as much as the hash.
  const uint64_t hash = row_bytes <= kShortRowBytes
                            ? XXH3_64bits_withSeed(row, row_bytes, Mix(id))
                            : Checksum(ByteSpan(static_cast<const std::byte*>(row), row_bytes), Mix(id));
  // XXH3 treats its seed lightly on short inputs, so the ID is mixed in on both sides.
  return Mix(hash + id);
}

}  // namespace

Status RecordBatch::Validate() const {
  if (table.empty() || table.size() > kMaxTableNameBytes) {
    return Error(Code::kInvalidArgument, "a batch has a table name of ", table.size(), " bytes");
  }
  const bool whole_ids = ids.size() % sizeof(uint64_t) == 0 && deleted.size() % sizeof(uint64_t) == 0;
  const bool legal_width = row_bytes <= kMaxRowBytes && (row_bytes > 0 || ids.empty());
  if (!whole_ids || !legal_width || rows.size() != upserts() * row_bytes) {
    return Error(Code::kInvalidArgument, "a batch for table '", table, "' has ", ids.size(),
                 " bytes of IDs, ", deleted.size(), " of deleted IDs and ", rows.size(), " of rows, at ",
                 row_bytes, " bytes a row");
  }
  return {};
}

void Digest::Add(uint64_t id, const void* row, size_t row_bytes) {
  ++rows;
  checksum += RowChecksum(id, row, row_bytes);
}

void Digest::Remove(uint64_t id, const void* row, size_t row_bytes) {
  --rows;
  checksum -= RowChecksum(id, row, row_bytes);
}

void TableTally::Add(const RecordBatch& batch) {
  for (size_t i = 0; i < batch.upserts(); ++i) {
    const auto id = Load<uint64_t>(batch.ids.data() + i * sizeof(uint64_t));
    upserts.Add(id, batch.rows.data() + i * batch.row_bytes, batch.row_bytes);
  }
  for (size_t i = 0; i < batch.deletes(); ++i) {
    deletes.Add(Load<uint64_t>(batch.deleted.data() + i * sizeof(uint64_t)), nullptr, 0);
  }
}

uint64_t MemoryForRows(uint64_t rows, uint32_t row_bytes) {
  // Ten rows have a bucket of 64 bytes, and a share of its page's counts and of the directory. A delta's
  // index is larger, which the store allows for.
  constexpr uint64_t kIndexBytesPerTenRows = 66;
  constexpr uint64_t kCheckBytes = 4;
  constexpr uint64_t kFixedBytes = 512;
  return rows * (sizeof(uint64_t) + row_bytes + kCheckBytes) + rows * kIndexBytesPerTenRows / 10 +
         kFixedBytes;
}

}  // namespace sheaf
