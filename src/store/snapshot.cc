#include "store/snapshot.h"

#include <algorithm>
#include <array>

#include "base/cpu_pace.h"
#include "base/hash.h"

namespace sheaf {

uint64_t Snapshot::Edit::Sum() const {
  return Checksum(std::as_bytes(std::span(displaced)), Checksum(std::as_bytes(std::span(filled))));
}

Snapshot::~Snapshot() {
  const std::scoped_lock lock(arena_->mutex());
  if (std::erase(arena_->versions(), this) > 0 && !arena_->versions().empty()) FreeWhatNoOtherHas();
}

const Snapshot::Edit* Snapshot::EditOf(const Snapshot& base) const {
  const bool is_known = arena_ == base.arena_ && edit_.base_name == base.name_;
  return is_known && edit_.checksum == edit_.Sum() ? &edit_ : nullptr;
}

// Nothing counts the users of a page or a slot. The other versions are asked, in whatever way they are
// related to this one. Whatever damage puts in doubt stays until the arena goes.
void Snapshot::FreeWhatNoOtherHas() const {
  // An heir has all of this version's slots but those that it displaced, and no edit of it gets those back.
  const Edit* inherited = nullptr;
  std::vector<uint64_t> line;  // The heir's name, and its descendants'.
  std::vector<const TableView*> others;
  std::vector<const TableView*> asked;
  if (!view_.HasSoundDirectory()) return;
  for (const Snapshot* other : arena_->versions()) {
    if (!other->view_.HasSoundDirectory()) return;
    others.push_back(&other->view_);
    const bool descends = std::find(line.rbegin(), line.rend(), other->edit_.base_name) != line.rend();
    const bool is_heir = inherited == nullptr && (inherited = other->EditOf(*this)) != nullptr;
    if (descends || is_heir) line.push_back(other->name_);
    if (!descends) asked.push_back(&other->view_);
  }
  if (inherited != nullptr) FreeUnlessNamed(inherited->displaced, asked);

  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < end(); position += SpanOf(view_.directory[position])) {
    const PageRef page = view_.directory[position];
    const auto shares_it = [&](const TableView* other) { return SharesPage(position, *other); };
    if (std::ranges::any_of(others, shares_it)) continue;
    if (inherited == nullptr) {
      if (!IndexPage(page).IsSound()) continue;
      PaceBackgroundWork();
      slots.clear();
      ListSlots(position, others, slots);
      FreeUnlessNamed(slots, others);
    }
    arena_->GivePage(page.data());
  }
}

// A lot at a time, so that the waits for memory overlap.
void Snapshot::FreeUnlessNamed(std::span<const SlotNumber> slots,
                               std::span<const TableView* const> others) const {
  std::array<uint64_t, 64> keys{};
  for (size_t count = 0; !slots.empty(); slots = slots.subspan(count)) {
    PaceBackgroundWork();
    count = std::min(slots.size(), keys.size());
    for (const SlotNumber slot : slots.first(count)) Prefetch(view_.Slot(slot));
    for (size_t i = 0; i < count; ++i) {
      const uint64_t key = keys[i] = IndexKey(IdIn(view_.Slot(slots[i])), view_.seed);
      Prefetch(view_.Page(key).Home(key));
      for (const TableView* other : others) Prefetch(other->Page(key).Home(key));
    }
    for (size_t i = 0; i < count; ++i) {
      const auto search = [&](const TableView& view) {
        return view.Search(keys[i], [&](Bucket::Entry entry) {
          return entry.bucket->Slot(entry.number, view.mask) == slots[i];
        });
      };
      const auto may_name_it = [&](const TableView* other) {
        const Bucket::Entry entry = search(*other);
        return entry.bucket != nullptr || entry.damaged;
      };
      // With a damaged ID, this version would not find it either.
      if (std::ranges::none_of(others, may_name_it) && search(view_).bucket != nullptr)
        arena_->GiveSlot(slots[i]);
    }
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
