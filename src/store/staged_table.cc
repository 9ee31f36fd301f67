#include "store/staged_table.h"

#include "base/status.h"
#include "store/snapshot_editor.h"

namespace sheaf {

uint64_t StagedTable::MemoryFor(const ExpectedTable& expected) {
  return RoundUp(expected.most_rows * SlotBytes(expected.row_bytes), kCacheLineBytes);
}

Result<StagedTable> StagedTable::Create(PageHeap& heap, const ExpectedTable& expected) {
  SHEAF_CHECK(expected.most_rows <= kMaxRowsPerTable);
  SHEAF_ASSIGN(PageHeap::Block block, heap.Allocate(MemoryFor(expected)));
  return StagedTable(expected, std::move(block));
}

std::byte* StagedTable::Claim(size_t rows) {
  if (rows_ + rows > expected_.most_rows) return nullptr;
  return block_.data() + std::exchange(rows_, rows_ + rows) * SlotBytes(expected_.row_bytes);
}

std::byte* StagedTable::ClaimFor(const RecordBatch& batch) {
  return batch.deletes() == 0 && batch.row_bytes == expected_.row_bytes ? Claim(batch.upserts()) : nullptr;
}

void StagedTable::Fill(std::byte* slot, const RecordBatch& batch) {
  const size_t row_bytes = batch.row_bytes;
  const size_t stride = SlotBytes(row_bytes);
  for (size_t i = 0; i < batch.upserts(); ++i, slot += stride) {
    FillSlot(slot, Load<uint64_t>(batch.ids.data() + i * sizeof(uint64_t)),
             batch.rows.span().subspan(i * row_bytes, row_bytes));
  }
}

Snapshot::Handle StagedTable::Finish(PageHeap& heap, const Digest& digest, Crew& crew) && {
  if (rows_ == 0 || rows_ < expected_.fewest_rows) return nullptr;
  Result<SnapshotEditor> editor =
      SnapshotEditor::Adopt(heap, expected_.row_bytes, std::move(block_), rows_, crew);
  if (!editor.ok() || editor->digest() != digest) return nullptr;
  return std::move(*editor).Finish();
}

}  // namespace sheaf
