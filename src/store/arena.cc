#include "store/arena.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kLeastWorthwhileBytes = size_t{64} << 10;

size_t ExtentsFor(size_t slots) { return RoundUp(slots, kExtentSlots) / kExtentSlots; }

}  // namespace

// The nth block adds at least n/1024 to the slots, and from the 32nd on a 32nd.
size_t Arena::LeastGrowth() const { return slots_ * std::min<size_t>(blocks_.size(), 32) / 1024 + 1; }

Status Arena::ReserveSlots(size_t count) {
  const size_t free = FreeSlots();
  if (count <= free) return {};
  const size_t more = std::max(count - free, LeastGrowth());
  SHEAF_ASSIGN(PageHeap::Block block, heap_->Allocate(more * stride()));
  if (const size_t slots = block.size() / stride();
      FirstExtentFor(slots) + ExtentsFor(slots) > TagMask::kMostExtents) {
    return Error(Code::kTooLarge, "the table's versions on this node have too many rows together");
  }
  AddSlots(std::move(block), 0);
  return {};
}

size_t Arena::FirstExtentFor(size_t slots) const {
  size_t extent = 0;
  for (const auto& [first, block] : blocks_) {
    if (extent + ExtentsFor(slots) <= first / kExtentSlots) break;
    extent = first / kExtentSlots + ExtentsFor(block.slots);
  }
  return extent;
}

void Arena::ListFreshSlots() {
  for (; fresh_slots_ > 0; --fresh_slots_) GiveSlot(next_fresh_++);
}

void Arena::AddSlots(PageHeap::Block block, size_t taken) {
  const size_t count = block.size() / stride();
  if (count == 0) return;
  ListFreshSlots();
  const size_t extent = FirstExtentFor(count);
  slots_ += count;
  next_fresh_ = static_cast<SlotNumber>(extent * kExtentSlots + taken);
  fresh_slots_ = count - taken;
  extents_.resize(std::max(extents_.size(), extent + ExtentsFor(count)), ExtentRef(nullptr));
  free_counts_.resize(extents_.size());
  for (size_t i = 0; i < ExtentsFor(count); ++i)
    extents_[extent + i] = ExtentRef(block.data() + i * kExtentSlots * stride());
  blocks_[static_cast<SlotNumber>(extent * kExtentSlots)] = {std::move(block), count};
}

void Arena::GiveSlot(SlotNumber slot) {
  if (!IsClosed(slot)) {
    ++free_counts_[slot / kExtentSlots];
    return free_slots_.Push(slot);
  }
  const SlotNumber first = BlockOf(slot)->first;
  SlotBlock& block = blocks_.at(first);
  block.free.Push(slot);
  if (block.free.size() < block.slots) return;
  blocks_.erase(first);
  --closed_blocks_;
}

void Arena::GiveSlots(const SlotList& slots) {
  for (size_t i = 0; i < slots.size(); ++i) GiveSlot(slots.At(i));
}

size_t Arena::CloseBlocks(double most_used_share, size_t most_rows, size_t most_slots) {
  std::map<SlotNumber, size_t> free;
  for (const auto& [first, block] : blocks_) {
    if (!block.closed) free[first] = 0;
  }
  for (uint32_t extent = 0; extent < free_counts_.size(); ++extent) {
    if (free_counts_[extent] > 0) free[BlockOf(extent * kExtentSlots)->first] += free_counts_[extent];
  }
  if (fresh_slots_ > 0) free[BlockOf(next_fresh_)->first] += fresh_slots_;
  std::multimap<double, SlotNumber> by_used_share;
  for (const auto& [first, count] : free)
    by_used_share.emplace(1 - static_cast<double>(count) / static_cast<double>(blocks_.at(first).slots),
                          first);

  const size_t open_slots = slots_;
  size_t rows = 0;
  for (const auto& [share, first] : by_used_share) {
    SlotBlock& block = blocks_.at(first);
    const size_t used = block.slots - free[first];
    if (share > most_used_share || rows + used > most_rows || open_slots - slots_ + block.slots > most_slots)
      continue;
    block.closed = true;
    ++closed_blocks_;
    slots_ -= block.slots;
    rows += used;
  }
  if (slots_ == open_slots) return 0;
  std::ranges::fill(free_counts_, 0);
  GiveSlots(std::exchange(free_slots_, {}));
  if (fresh_slots_ > 0 && IsClosed(next_fresh_)) ListFreshSlots();
  return rows;
}

void Arena::ReopenBlocks() {
  for (auto& [first, block] : blocks_) {
    if (!std::exchange(block.closed, false)) continue;
    slots_ += block.slots;
    GiveSlots(std::exchange(block.free, {}));
  }
  closed_blocks_ = 0;
}

SlotNumber Arena::TakeSlot() {
  if (free_slots_.size() == 0) {
    SHEAF_CHECK(fresh_slots_ > 0);
    --fresh_slots_;
    return next_fresh_++;
  }
  const SlotNumber slot = free_slots_.Pop();
  --free_counts_[slot / kExtentSlots];
  if (free_slots_.size() >= TableView::kLookAhead) {
    PrefetchSlot(Slot(free_slots_.At(free_slots_.size() - TableView::kLookAhead)), row_bytes_);
  }
  return slot;
}

Result<Bucket*> Arena::TakePage(size_t bytes) {
  PageHeap::Block block;
  if (const auto spare = spare_pages_.find(bytes); spare != spare_pages_.end()) {
    block = std::move(spare_pages_.extract(spare).mapped());
  } else {
    SHEAF_ASSIGN(block, heap_->Allocate(bytes));
    SHEAF_CHECK(reinterpret_cast<uintptr_t>(block.data()) >> PageRef::kAddressBits == 0);
  }
  auto* const page = reinterpret_cast<Bucket*>(block.data());
  pages_.emplace(page, std::move(block));
  return page;
}

void Arena::GivePage(const Bucket* page) {
  PageHeap::Block block = std::move(pages_.extract(page).mapped());
  const size_t bytes = block.size();
  spare_pages_.emplace(bytes, std::move(block));
}

bool Arena::IsSparse() const {
  const size_t free = FreeSlots();
  return 4 * free > slots_ && free * stride() >= kLeastWorthwhileBytes;
}

bool Arena::IsMostlyFree() const {
  // Deltas that replace every row leave one version's slots free beside those of the retained ones.
  const size_t free = FreeSlots();
  return 5 * free > 3 * slots_ && free * stride() >= kLeastWorthwhileBytes;
}

}  // namespace sheaf
