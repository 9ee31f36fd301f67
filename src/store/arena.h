// The memory of one table, from a rebuild through all the deltas that descend from it. A rebuild that fits
// nowhere else moves in too.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "store/page_heap.h"
#include "store/slot_list.h"
#include "store/table_view.h"

namespace sheaf {

class Snapshot;

inline constexpr size_t kMaxRowsPerTable = size_t{1} << 30;  // On one node.

// Slots and pages that no version needs any more wait here for the next delta, so a steady stream of deltas
// asks the kernel for nothing. Slots go back to the heap a block at a time: a block that is closed hands out
// no more of them, and goes with the last that is in use.
//
// Whoever makes or destroys a version holds mutex(), which guards everything here. Readers never take it.
class Arena {
 public:
  Arena(PageHeap& heap, uint32_t row_bytes) : heap_(heap.shared_from_this()), row_bytes_(row_bytes) {}

  // Makes sure that TakeSlot can be called this often. If it takes memory, that is for at least LeastGrowth()
  // slots, which keeps the extents few.
  Status ReserveSlots(size_t count);
  size_t LeastGrowth() const;
  size_t FreeSlots() const { return free_slots_.size() + fresh_slots_; }
  size_t UsedSlots() const { return slots_ - FreeSlots(); }  // Of the blocks that are not closed.
  SlotNumber TakeSlot();
  void GiveSlot(SlotNumber slot);
  const SlotList& free_slots() const { return free_slots_; }

  // Takes over a block of slots, of which the first `taken` are in use. Those of the first block are numbered
  // from 0.
  void AddSlots(PageHeap::Block block, size_t taken);

  std::byte* Slot(SlotNumber number) const {
    return extents_[number / kExtentSlots].At(number % kExtentSlots * stride());
  }
  std::span<const ExtentRef> extents() const { return extents_; }

  Result<Bucket*> TakePage(size_t bytes);
  void GivePage(const Bucket* page);
  void ReleaseSparePages() { spare_pages_.clear(); }

  // Whether a copy of the live rows would take much less memory, and the gain is worth having.
  bool IsMostlyFree() const;

  // Whether far more slots are free than a stream of deltas needs.
  bool IsSparse() const;

  // Closes each block of which at most this share is in use, sparsest first, while their rows are at most
  // `most_rows` together, and their slots at most `most_slots`. Returns how many rows that is.
  size_t CloseBlocks(double most_used_share, size_t most_rows, size_t most_slots = SIZE_MAX);
  void ReopenBlocks();
  bool IsClosed(SlotNumber slot) const { return closed_blocks_ > 0 && BlockOf(slot)->second.closed; }

  std::mutex& mutex() { return mutex_; }
  std::vector<const Snapshot*>& versions() { return versions_; }  // Oldest first.
  // Never 0, and no flipped bit makes one like another.
  uint64_t NewVersionName() { return Mix(++names_given_) | 1; }
  PageHeap& heap() const { return *heap_; }
  size_t stride() const { return SlotBytes(row_bytes_); }

 private:
  struct SlotBlock {
    PageHeap::Block memory;
    size_t slots = 0;
    bool closed = false;
    SlotList free;  // While it is closed.
  };
  using Blocks = std::map<SlotNumber, SlotBlock>;  // By their first slots.

  Blocks::const_iterator BlockOf(SlotNumber slot) const { return std::prev(blocks_.upper_bound(slot)); }
  size_t FirstExtentFor(size_t slots) const;
  void ListFreshSlots();
  void GiveSlots(const SlotList& slots);

  std::shared_ptr<PageHeap> heap_;
  uint32_t row_bytes_;
  std::mutex mutex_;
  std::vector<const Snapshot*> versions_;
  uint64_t names_given_ = 0;

  Blocks blocks_;
  size_t closed_blocks_ = 0;
  std::vector<ExtentRef> extents_;  // Each block starts a new one. No version names one whose block has gone.
  size_t slots_ = 0;                // This and the free ones leave out the closed blocks.
  SlotList free_slots_;
  std::vector<uint32_t> free_counts_;  // How many of those each extent has.
  SlotNumber next_fresh_ = 0;          // The newest block ends with `fresh_slots_` that were never used.
  size_t fresh_slots_ = 0;

  std::unordered_map<const void*, PageHeap::Block> pages_;
  std::multimap<size_t, PageHeap::Block> spare_pages_;  // By size.
};

}  // namespace sheaf
