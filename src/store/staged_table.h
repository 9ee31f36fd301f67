// A whole table's rows, kept as they arrive in the memory that will serve them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/crew.h"
#include "model/records.h"
#include "store/seal_spec.h"
#include "store/snapshot.h"

namespace sheaf {

// It spares a seal from reading the rows back, and so the segment from passing through the page cache. It is
// only a short cut: whenever it refuses, the table is built from the segment.
class StagedTable {
 public:
  // The memory that Create takes.
  static uint64_t MemoryFor(const ExpectedTable& expected);

  // Touches none of the memory: the rows fault it in as they come.
  static Result<StagedTable> Create(PageHeap& heap, const ExpectedTable& expected);

  // Where to Fill in a valid batch. Null for deletes, rows of another size, and more rows than expected.
  std::byte* ClaimFor(const RecordBatch& batch);
  static void Fill(std::byte* slot, const RecordBatch& batch);

  // The first of the next `rows` slots, which the caller fills. Null if that is more rows than expected.
  std::byte* Claim(size_t rows);

  // The table of the rows that were added, whose sum is `digest`, or null. Refuses a repeated ID, a damaged
  // slot, and fewer rows than expected, which would waste the rest of the memory.
  Snapshot::Handle Finish(PageHeap& heap, const Digest& digest, Crew& crew) &&;

  size_t rows() const { return rows_; }
  uint64_t memory_bytes() const { return block_.size(); }

 private:
  StagedTable(ExpectedTable expected, PageHeap::Block block)
      : expected_(std::move(expected)), block_(std::move(block)) {}

  ExpectedTable expected_;
  PageHeap::Block block_;  // Slots, in the order of their arrival.
  size_t rows_ = 0;
};

}  // namespace sheaf
