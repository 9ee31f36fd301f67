#include "store/arena.h"

#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kLeastWorthwhileBytes = size_t{64} << 10;

}  // namespace

Status Arena::ReserveSlots(size_t count) {
  const size_t free = free_slots_.size() + fresh_slots_;
  if (count <= free) return {};
  SHEAF_ASSIGN(PageHeap::Block block, heap_->Allocate((count - free) * stride()));
  AddSlots(std::move(block), 0);
  return {};
}

void Arena::AddSlots(PageHeap::Block block, size_t taken) {
  SHEAF_CHECK(reinterpret_cast<uintptr_t>(block.data() + block.size()) >> (8 * Bucket::kAddressBytes) == 0);
  for (size_t i = 0; i < fresh_slots_; ++i) GiveSlot(next_fresh_ + i * stride());
  const size_t count = block.size() / stride();
  slots_ += count;
  next_fresh_ = block.data() + taken * stride();
  fresh_slots_ = count - taken;
  blocks_.push_back(std::move(block));
}

std::byte* Arena::TakeSlot() {
  if (free_slots_.empty()) {
    SHEAF_CHECK(fresh_slots_ > 0);
    --fresh_slots_;
    return std::exchange(next_fresh_, next_fresh_ + stride());
  }
  std::byte* slot = free_slots_.back();
  free_slots_.pop_back();
  if (free_slots_.size() >= TableView::kLookAhead) {
    PrefetchSlot(free_slots_[free_slots_.size() - TableView::kLookAhead], row_bytes_);
  }
  return slot;
}

Result<PageHeap::Block> Arena::TakePage(uint32_t buckets) {
  if (buckets < kPageBuckets || spare_pages_.empty()) return heap_->Allocate(buckets * sizeof(Bucket));
  PageHeap::Block block = std::move(spare_pages_.back());
  spare_pages_.pop_back();
  return block;
}

void Arena::GivePage(PageHeap::Block block) {
  if (block.size() == kIndexPageBytes) spare_pages_.push_back(std::move(block));
}

bool Arena::IsMostlyFree() const {
  // Deltas that replace every row leave one version's slots free beside those of the retained ones.
  const size_t free = free_slots_.size() + fresh_slots_;
  return 5 * free > 3 * slots_ && free * stride() >= kLeastWorthwhileBytes;
}

}  // namespace sheaf
