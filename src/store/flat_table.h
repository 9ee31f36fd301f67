// A fixed set of IDs, each stored beside its row and found with a perfect hash.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "sheaf/status.h"
#include "store/page_heap.h"
#include "store/table_view.h"

namespace sheaf {

inline constexpr size_t kMaxRowsPerTable = size_t{1} << 30;  // On one node.

// Filled by its builder with Put, and immutable from then on.
class FlatTable {
 public:
  // `ids` must be distinct. Each needs a Put before the table is read.
  static Result<FlatTable> Create(PageHeap& heap, std::span<const uint64_t> ids, uint32_t row_bytes);

  // A copy in new memory, whose rows may be replaced with Put.
  Result<FlatTable> Clone(PageHeap& heap) const;

  // `id` must be one of the table's.
  void Put(uint64_t id, const std::byte* row);

  // The row, or null.
  const std::byte* Find(uint64_t id) const { return RowIn(view_.SlotOf(KeyOf(id), row_bytes_), id); }

  // The ID in a slot, unless the slot is empty.
  std::optional<uint64_t> IdAt(size_t slot) const {
    const auto id = Load<uint64_t>(view_.slots + slot * stride());
    if (rows_ == 0 || (id == filler_id_ && slot != filler_slot_)) return std::nullopt;
    return id;
  }

  template <class Visitor>
  void ForEachId(Visitor visit) const {
    for (size_t slot = 0; slot < slots(); ++slot) {
      if (const auto id = IdAt(slot)) visit(*id);
    }
  }

  const FlatView& view() const { return view_; }
  size_t rows() const { return rows_; }
  size_t slots() const { return view_.hash.slots; }
  uint32_t row_bytes() const { return row_bytes_; }
  uint64_t heap_run() const { return block_.run(); }

  // Equal for two tables, on any node, only if they have the same IDs in the same slots.
  uint64_t layout() const { return layout_; }

 private:
  FlatTable() = default;

  // Takes a block for the slots and pilots of `hash`, and copies the pilots there.
  Status Allocate(PageHeap& heap, const PerfectHash::Function& hash);

  size_t stride() const { return sizeof(uint64_t) + row_bytes_; }
  std::byte* MutableSlot(size_t slot) { return block_.data() + slot * stride(); }

  PageHeap::Block block_;  // The slots, then the pilots.
  FlatView view_;
  size_t rows_ = 0;
  uint32_t row_bytes_ = 0;
  uint64_t layout_ = 0;
  // Empty slots repeat this ID, which belongs in `filler_slot_` and so matches no lookup that reaches them.
  uint64_t filler_id_ = 0;
  size_t filler_slot_ = 0;
};

}  // namespace sheaf
