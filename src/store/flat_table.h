// A fixed set of IDs, each stored beside its row and found with a perfect hash.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sheaf/status.h"
#include "store/page_heap.h"
#include "store/prefetch.h"
#include "store/table_view.h"

namespace sheaf {

inline constexpr size_t kMaxRowsPerTable = size_t{1} << 30;  // On one node.

// Filled by its builder with Put, and from then on changed only by Overwrite.
class FlatTable {
 public:
  // How many IDs before its turn a loop over many should ask for a slot.
  static constexpr size_t kLookAhead = 24;

  // Each ID needs a Put before the table is read. Fails with kConflict if one is repeated. If `like` has the
  // same IDs, its perfect hash is copied, which is far quicker than building one.
  static Result<FlatTable> Create(PageHeap& heap, PageHeap::Use use, std::span<const uint64_t> ids,
                                  uint32_t row_bytes, const FlatTable* like = nullptr);

  // Makes a table of the first `rows` slots of `block`, at least one, by moving each to its place within the
  // block. Gives nothing if an ID is repeated or the block is too small. `like` is as above.
  static std::optional<FlatTable> Arrange(PageHeap::Block block, size_t rows, uint32_t row_bytes,
                                          const FlatTable* like);

  // The block that a table of up to this many rows nearly always fits.
  static size_t BytesFor(size_t rows, uint32_t row_bytes);

  // A copy in new memory, whose rows may be replaced with Put.
  Result<FlatTable> Clone(PageHeap& heap) const;

  // `id` must be one of the table's.
  void Put(uint64_t id, const std::byte* row);

  // Whether the table has the ID, with another row than `row`.
  bool Differs(uint64_t id, const std::byte* row) const;

  // Replaces a row of a table that is in use, if it Differs. No other thread may be reading a row that
  // changes. Other rows, and all IDs, may be read meanwhile.
  void Overwrite(uint64_t id, const std::byte* row) const;

  [[gnu::always_inline]] void Prefetch(uint64_t id) const {
    PrefetchSlot(view_.SlotOf(KeyOf(id), row_bytes_), row_bytes_);
  }

  // For a loop over `ids` that has come to `position`, and uses the slot of each.
  [[gnu::always_inline]] void LookAhead(std::span<const uint64_t> ids, size_t position) const {
    if (position + kLookAhead < ids.size()) Prefetch(ids[position + kLookAhead]);
  }

  // The row, or null.
  const std::byte* Find(uint64_t id) const { return RowIn(view_.SlotOf(KeyOf(id), row_bytes_), id); }

  // The ID in a slot, unless the slot is empty.
  std::optional<uint64_t> IdAt(size_t slot) const {
    const auto id = Load<uint64_t>(view_.slots + slot * stride());
    if (rows_ == 0 || (id == filler_id_ && slot != filler_slot_)) return std::nullopt;
    return id;
  }

  // In the order of their slots.
  std::vector<uint64_t> Ids() const;

  const FlatView& view() const { return view_; }
  size_t rows() const { return rows_; }
  size_t slots() const { return view_.hash.slots; }
  uint32_t row_bytes() const { return row_bytes_; }
  uint64_t heap_run() const { return block_.run(); }

  // Equal for two tables, on any node, only if they have the same IDs in the same slots.
  uint64_t layout() const { return layout_; }

 private:
  FlatTable(size_t rows, uint32_t row_bytes) : rows_(rows), row_bytes_(row_bytes) {}

  // The function of `like` if it fits these keys, or else one that lives in `built`. Nothing if one repeats.
  std::optional<PerfectHash::Function> ChooseHash(std::span<const uint64_t> keys, const FlatTable* like,
                                                  uint64_t seed, std::optional<PerfectHash>& built) const;

  // Takes a block that has room for the slots and pilots of `hash`, and copies the pilots there.
  void Occupy(PageHeap::Block block, const PerfectHash::Function& hash);

  // Sets the layout and the filler, which is the ID of the first key.
  void Describe(std::span<const uint64_t> keys, uint64_t first_id);

  // Moves the slot at each position to where the key at that position belongs, and fills the others.
  void MoveIntoPlace(std::span<const uint64_t> keys);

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
