#include "store/snapshot.h"

#include <algorithm>

namespace sheaf {

Snapshot::~Snapshot() {
  const std::scoped_lock lock(arena_->mutex());
  if (std::erase(arena_->versions(), &view_) > 0 && !arena_->versions().empty()) FreeOwnSlots();
  pages_.clear();
}

// Nothing counts a slot's users. The other versions are asked, in whatever way they are related to this one.
void Snapshot::FreeOwnSlots() const {
  const std::vector<const TableView*>& others = arena_->versions();
  std::vector<std::byte*> slots;
  for (size_t position = 0; position < end(); position += SpanOf(*pages_[position])) {
    if (!IsOnlyOwner(pages_[position])) continue;
    slots.clear();
    ListSlots(position, others, slots);
    for (const std::byte* slot : slots) Prefetch(slot);
    for (std::byte* slot : slots) {
      const auto names_it = [&](const TableView* other) { return other->FindSlot(IdIn(slot)) == slot; };
      if (std::ranges::none_of(others, names_it)) arena_->GiveSlot(slot);
    }
  }
}

size_t Snapshot::ListSlots(size_t position, std::span<const TableView* const> others,
                           std::vector<std::byte*>& slots) const {
  const IndexPage& page = *pages_[position];
  const uint64_t first_key = uint64_t{position} << view_.shift << 32;
  std::vector<const Bucket*> kin;
  for (const TableView* other : others) {
    if (other->bucket_mask == view_.bucket_mask) kin.push_back(other->Page(first_key));
  }
  if (std::ranges::find(kin, page.data()) == kin.end()) page.ListSlots(kin, slots);
  return position + SpanOf(page);
}

uint64_t Snapshot::IndexBytesToCopy(uint64_t records) const {
  uint64_t bytes = directory_.size();
  for (size_t position = 0; position < end() && records > 0;
       position += SpanOf(*pages_[position]), --records) {
    bytes += pages_[position]->buckets() * sizeof(Bucket);
  }
  return bytes;
}

}  // namespace sheaf
