#include "store/snapshot.h"

#include <algorithm>

#include "base/cpu_pace.h"

namespace sheaf {

Snapshot::~Snapshot() {
  const std::scoped_lock lock(arena_->mutex());
  if (std::erase(arena_->versions(), &view_) > 0 && !arena_->versions().empty()) FreeWhatNoOtherHas();
}

// Nothing counts the users of a page or a slot. The other versions are asked, in whatever way they are
// related to this one. Whatever damage puts in doubt stays until the arena goes.
void Snapshot::FreeWhatNoOtherHas() const {
  const std::vector<const TableView*>& others = arena_->versions();
  if (!view_.HasSoundDirectory() || !std::ranges::all_of(others, &TableView::HasSoundDirectory)) return;
  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < end(); position += SpanOf(view_.directory[position])) {
    const PageRef page = view_.directory[position];
    const auto shares_it = [&](const TableView* other) { return SharesPage(position, *other); };
    if (std::ranges::any_of(others, shares_it) || !IndexPage(page).IsSound()) continue;
    PaceBackgroundWork();
    slots.clear();
    ListSlots(position, others, slots);
    for (const SlotNumber slot : slots) Prefetch(view_.Slot(slot));
    for (const SlotNumber slot : slots) {
      const uint64_t key = IndexKey(IdIn(view_.Slot(slot)), view_.seed);
      const auto search = [&](const TableView& view) {
        return view.Search(
            key, [&](Bucket::Entry entry) { return entry.bucket->Slot(entry.number, view.mask) == slot; });
      };
      const auto may_name_it = [&](const TableView* other) {
        const Bucket::Entry entry = search(*other);
        return entry.bucket != nullptr || entry.damaged;
      };
      // With a damaged ID, this version would not find it either.
      if (std::ranges::none_of(others, may_name_it) && search(view_).bucket != nullptr)
        arena_->GiveSlot(slot);
    }
    arena_->GivePage(page.data());
  }
}

size_t Snapshot::ListSlots(size_t position, std::span<const TableView* const> others,
                           std::vector<SlotNumber>& slots) const {
  const PageRef page = view_.directory[position];
  std::vector<const Bucket*> kin;
  for (const TableView* other : others) {
    const PageRef theirs = other->Page(FirstKeyAt(position));
    if (theirs.buckets() == page.buckets() && other->mask == view_.mask) kin.push_back(theirs.data());
  }
  if (std::ranges::find(kin, page.data()) == kin.end()) IndexPage(page).ListSlots(view_.mask, kin, slots);
  return position + SpanOf(page);
}

uint64_t Snapshot::IndexBytesToCopy(uint64_t records) const {
  const std::scoped_lock lock(arena_->mutex());
  if (!view_.HasSoundDirectory()) return 0;  // Its seal will find that too.
  // A delta that outgrows the mask changes every page.
  if (arena_->extents().size() + (records + arena_->LeastGrowth()) / kExtentSlots >= view_.mask.extents())
    records = end();
  uint64_t page_bytes = 0;
  for (size_t position = 0; position < end() && records > 0;
       position += SpanOf(view_.directory[position]), --records) {
    page_bytes += IndexPage::BytesFor(view_.directory[position].buckets());
  }
  // A page that is full grows by about a sixth.
  return directory_.size() + page_bytes * 7 / 6 + arena_->LeastGrowth() * view_.stride();
}

}  // namespace sheaf
