#include "store/snapshot_editor.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "base/cpu_pace.h"
#include "base/status.h"

namespace sheaf {
namespace {

// Comparing pages costs little beside a larger edit, whose record would take much memory.
constexpr uint64_t kRowsPerRecordedSlot = 4;

Status CheckRowCount(size_t rows) {
  if (rows <= kMaxRowsPerTable) return {};
  return Error(Code::kTooLarge, "a node holds at most ", kMaxRowsPerTable, " rows of one table");
}

Status Damaged() { return Error(Code::kCorrupt, "it is damaged in memory"); }

Status Repeated() { return Error(Code::kConflict, "an ID is repeated"); }

// Fills `keys` with those of the slots from `slot` on, and returns the slots' digest.
Digest ReadKeys(const TableView& view, const std::byte* slot, std::span<uint64_t> keys) {
  constexpr size_t kAheadBytes = 4096;
  Digest digest;
  for (uint64_t& key : keys) {
    Prefetch(slot, kAheadBytes);
    key = IndexKey(IdIn(slot), view.seed);
    digest.Add(IdIn(slot), RowIn(slot), view.row_bytes);
    slot += view.stride();
  }
  return digest;
}

// Equal keys mean equal IDs.
bool HasKey(const TableView& view, uint64_t key) {
  const auto has_it = [&](Bucket::Entry entry) { return IndexKey(IdIn(view.Slot(entry)), view.seed) == key; };
  return view.Search(key, has_it).bucket != nullptr;
}

// The keys that begin with the same few bits. No page has keys of two shares.
struct KeyShare {
  uint64_t number = 0;
  uint64_t count = 1;

  bool Has(uint64_t key) const { return (key >> 32) * count >> 32 == number; }
};

// Indexes the share's slots among those from `first` on. Any whose page is full is added to `left` instead.
Status IndexShare(const TableView& shared_view, KeyShare share, SlotNumber first,
                  std::span<const uint64_t> keys, std::vector<SlotNumber>& left) {
  const TableView view = shared_view;  // So that its fields can stay in registers.
  // One row's steps each wait for the last. Short loops over a lot let the processor overlap several rows.
  std::array<uint32_t, 64> lot{};
  for (uint32_t next = 0; next < keys.size();) {
    size_t count = 0;
    for (; next < keys.size() && count < lot.size(); ++next) {
      lot[count] = next;
      count += share.Has(keys[next]) ? 1 : 0;
    }
    for (const uint32_t i : std::span(lot).first(count))
      Prefetch<Cache::kFirst>(view.Page(keys[i]).Home(keys[i]));
    for (const uint32_t i : std::span(lot).first(count)) {
      const IndexPage page(view.Page(keys[i]));
      if (page.full()) {
        left.push_back(first + i);
      } else if (!page.InsertIfTagIsNew(keys[i], view.mask, first + i)) {
        if (HasKey(view, keys[i])) return Repeated();
        page.Insert(keys[i], view.mask, first + i);
      }
    }
  }
  return {};
}

}  // namespace

SnapshotEditor::SnapshotEditor(std::shared_ptr<Arena> arena)
    : snapshot_(new Snapshot(std::move(arena))), lock_(snapshot_->arena().mutex()) {
  snapshot_->name_ = snapshot_->arena().NewVersionName();
}

Result<SnapshotEditor> SnapshotEditor::Start(PageHeap& heap, uint32_t row_bytes, const Snapshot* base,
                                             size_t puts, const Snapshot* host) {
  SHEAF_TRY(CheckRowCount(puts));
  if (base != nullptr) host = base;
  SnapshotEditor editor(host != nullptr ? host->arena_ : std::make_shared<Arena>(heap, row_bytes));
  SHEAF_TRY(editor.arena().ReserveSlots(puts));
  SHEAF_TRY(base != nullptr ? editor.Fork(*base) : editor.MakeIndex(row_bytes, puts));
  return editor;
}

Status SnapshotEditor::MakeIndex(uint32_t row_bytes, size_t expected_rows) {
  uint32_t depth = 0;
  while (IndexPage::BucketsFor(expected_rows >> depth) > IndexPage::kMostBuckets) ++depth;
  std::vector<PageRef> pages;
  const auto give_up = [&](const Status& failure) {
    for (const PageRef page : pages) arena().GivePage(page.data());
    return failure;
  };
  while (pages.size() < size_t{1} << depth) {
    const Result<IndexPage> page =
        IndexPage::Empty(arena(), IndexPage::BucketsFor(expected_rows >> depth), depth);
    if (!page.ok()) return give_up(page.status());
    pages.push_back(page->ref());
  }
  snapshot_->view_ = {.seed = arena().heap().index_seed(),
                      .row_bytes = row_bytes,
                      .mask = TagMask::For(arena().extents().size())};
  if (const Status status = SetDirectory(pages); !status.ok()) return give_up(status);
  arena().versions().push_back(snapshot_.get());
  return {};
}

Status SnapshotEditor::Fork(const Snapshot& base) {
  if (!base.view_.HasSoundDirectory()) return Damaged();
  base_ = &base;
  edit_.emplace();
  snapshot_->view_ = base.view_;
  digest() = base.digest_;
  SHEAF_TRY(SetDirectory({base.view_.directory, base.end()}));
  arena().versions().push_back(snapshot_.get());
  return arena().extents().size() > view().mask.extents() ? ShortenTags() : Status();
}

// Makes room in the labels for the arena's extents. That is needed about once each time that they double.
Status SnapshotEditor::ShortenTags() {
  const auto for_each_page = [&](const auto& visit) {
    for (size_t position = 0; position < snapshot_->end();
         position += snapshot_->SpanOf(view().directory[position]))
      visit(snapshot_->FirstKeyAt(position));
  };
  Status owned;
  for_each_page([&](uint64_t key) { owned = owned.ok() ? OwnPage(key) : owned; });
  SHEAF_TRY(owned);
  const TagMask old = std::exchange(snapshot_->view_.mask, TagMask::For(arena().extents().size()));
  snapshot_->view_.UpdateCheck();
  for_each_page([&](uint64_t key) { IndexPage(view().Page(key)).ShortenTags(old, view().mask); });
  return {};
}

Result<SnapshotEditor> SnapshotEditor::Adopt(PageHeap& heap, uint32_t row_bytes, PageHeap::Block slots,
                                             size_t rows, Crew& crew) {
  // A thread's step must be worth starting it for. A lone one's keys should stay in its cache.
  constexpr size_t kSharedStepBytes = size_t{4} << 20;
  constexpr size_t kLoneStepRows = 1024;
  constexpr size_t kLeastStepsToShare = 4;
  constexpr size_t kMostWays = 8;  // Each looks at every key.
  SnapshotEditor editor(std::make_shared<Arena>(heap, row_bytes));
  editor.arena().AddSlots(std::move(slots), rows);
  SHEAF_TRY(editor.MakeIndex(row_bytes, rows));
  const size_t shared_step = kSharedStepBytes / std::max(editor.arena().stride(), kCacheLineBytes);
  const size_t ways = std::bit_floor(std::min(
      {crew.size(), kMostWays, editor.snapshot_->end(), rows / (kLeastStepsToShare * shared_step) + 1}));
  std::vector<uint64_t> keys(std::min(rows, ways > 1 ? ways * shared_step : kLoneStepRows));
  for (size_t first = 0; first < rows; first += keys.size())
    SHEAF_TRY(
        editor.IndexSlots(first, std::span(keys).first(std::min(keys.size(), rows - first)), ways, crew));
  return editor;
}

// Indexes as many slots as `keys` has room for. Threads share the slots first, and then the pages.
Status SnapshotEditor::IndexSlots(SlotNumber first, std::span<uint64_t> keys, size_t ways, Crew& crew) {
  std::vector<Digest> digests(ways);
  SHEAF_TRY(crew.ForEach(ways, [&](size_t way) {
    const size_t from = keys.size() * way / ways;
    const size_t to = keys.size() * (way + 1) / ways;
    digests[way] = ReadKeys(view(), view().Slot(first + from), keys.subspan(from, to - from));
    return Status();
  }));
  std::vector<std::vector<SlotNumber>> left(ways);
  SHEAF_TRY(crew.ForEach(
      ways, [&](size_t way) { return IndexShare(view(), {way, ways}, first, keys, left[way]); }));
  for (size_t way = 0; way < ways; ++way) {
    digest() += digests[way];
    for (const SlotNumber slot : left[way]) {
      const uint64_t key = keys[slot - first];
      if (HasKey(view(), key)) return Repeated();
      SHEAF_TRY(MakeRoom(key));
      IndexPage(view().Page(key)).Insert(key, view().mask, slot);
    }
  }
  return {};
}

Status SnapshotEditor::Put(uint64_t id, const std::byte* row) {
  const uint64_t key = IndexKey(id, view().seed);
  SHEAF_TRY(OwnPage(key));
  const Bucket::Entry old = view().Locate(id, key);
  if (old.damaged) return Damaged();
  if (old.bucket == nullptr) SHEAF_TRY(MakeRoom(key));
  const SlotNumber number = arena().TakeSlot();
  FillSlot(arena().Slot(number), id, {row, view().row_bytes});
  Record(&Snapshot::Edit::filled, number);
  if (old.bucket == nullptr) {
    IndexPage(view().Page(key)).Insert(key, view().mask, number);
  } else {
    Record(&Snapshot::Edit::displaced, old.bucket->Slot(old.number, view().mask));
    digest().Remove(id, RowIn(view().Slot(old)), view().row_bytes);
    old.bucket->Set(old.number, view().mask.TagOf(key), number);
  }
  return {};
}

Status SnapshotEditor::Erase(uint64_t id) {
  const uint64_t key = IndexKey(id, view().seed);
  if (const Bucket::Entry shared = view().Locate(id, key); shared.bucket == nullptr)
    return shared.damaged ? Damaged() : Status();
  SHEAF_TRY(OwnPage(key));
  const Bucket::Entry own = view().Locate(id, key);
  if (own.bucket == nullptr) return Damaged();
  digest().Remove(id, RowIn(view().Slot(own)), view().row_bytes);
  Record(&Snapshot::Edit::displaced, own.bucket->Slot(own.number, view().mask));
  IndexPage(view().Page(key)).Erase(own);
  return {};
}

void SnapshotEditor::Record(std::vector<SlotNumber> Snapshot::Edit::* list, SlotNumber slot) {
  if (!edit_) return;
  (*edit_.*list).push_back(slot);
  if ((edit_->filled.size() + edit_->displaced.size()) * kRowsPerRecordedSlot > base_->digest().rows)
    edit_.reset();
}

Status SnapshotEditor::LeaveClosedBlocks(const Moved& moved) {
  edit_.reset();  // It takes slots that other versions have.
  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < base_->end(); slots.clear()) {
    PaceBackgroundWork();
    if (!IndexPage(base_->view().directory[position]).IsSound()) return Damaged();
    position = base_->ListSlots(position, {}, slots);
    for (const SlotNumber slot : slots) {
      if (arena().IsClosed(slot)) SHEAF_TRY(MoveRow(slot, moved));
    }
  }
  return {};
}

Status SnapshotEditor::MoveRow(SlotNumber from, const Moved& moved) {
  const uint64_t id = IdIn(arena().Slot(from));
  const uint64_t key = IndexKey(id, view().seed);
  const auto slot_in = [&](const TableView& version) -> std::optional<SlotNumber> {
    const Bucket::Entry entry = version.Locate(id, key);
    if (entry.bucket == nullptr) return std::nullopt;
    return entry.bucket->Slot(entry.number, version.mask);
  };
  SHEAF_TRY(OwnPage(key));
  const Bucket::Entry own = view().Locate(id, key);
  if (own.bucket == nullptr || own.bucket->Slot(own.number, view().mask) != from) return Damaged();
  const auto sharer = std::find_if(moved.rbegin(), moved.rend(), [&](const auto& version) {
    return slot_in(version.first->view()) == from;
  });
  std::optional<SlotNumber> to;
  if (sharer != moved.rend()) {
    to = slot_in(sharer->second->view());
  } else if (arena().FreeSlots() > 0) {
    to = arena().TakeSlot();
    std::copy_n(arena().Slot(from), arena().stride(), arena().Slot(*to));
  }
  if (!to) return Damaged();
  own.bucket->Set(own.number, view().mask.TagOf(key), *to);
  return {};
}

Snapshot::Handle SnapshotEditor::Finish() && {
  arena().ReleaseSparePages();  // Pages change their sizes, so what this delta left may never fit.
  if (edit_) {
    snapshot_->edit_ = {base_->name_, edit_->displaced, edit_->filled,
                        edit_->Sum()};  // With no spare capacity.
  }
  lock_.unlock();
  return std::move(snapshot_);
}

Status SnapshotEditor::SetDirectory(std::span<const PageRef> pages) {
  const std::span<const ExtentRef> known = arena().extents();
  const size_t count = std::max<size_t>(known.size(), 1);
  SHEAF_ASSIGN(snapshot_->directory_,
               arena().heap().Allocate(count * sizeof(ExtentRef) + pages.size_bytes()));
  auto* const extents = reinterpret_cast<ExtentRef*>(snapshot_->directory_.data());
  auto* const directory = reinterpret_cast<PageRef*>(extents + count);
  extents[0] = ExtentRef(nullptr);
  std::ranges::copy(known, extents);
  std::ranges::copy(pages, directory);
  TableView& view = snapshot_->view_;
  view.extents = extents;
  view.directory = directory;
  view.shift = 32 - std::countr_zero(pages.size());
  view.UpdateCheck();
  return {};
}

void SnapshotEditor::Point(uint64_t key, IndexPage page) {
  const size_t span = snapshot_->SpanOf(page.ref());
  std::fill_n(const_cast<PageRef*>(view().directory) + view().PageNumber(key) / span * span, span,
              page.ref());
}

Status SnapshotEditor::OwnPage(uint64_t key) {
  if (base_ == nullptr || base_->view().Page(key) != view().Page(key)) return {};
  SHEAF_ASSIGN(const IndexPage clone, IndexPage(view().Page(key)).Clone(arena()));
  Point(key, clone);
  return {};
}

// The key's page is the snapshot's own already.
Status SnapshotEditor::MakeRoom(uint64_t key) {
  while (IndexPage(view().Page(key)).full()) SHEAF_TRY(Rebuild(key));
  return {};
}

// Replaces a full page by one that suits its rows, or by two if that would be too large.
Status SnapshotEditor::Rebuild(uint64_t key) {
  const IndexPage old(view().Page(key));
  if (!old.IsSoundIn(view())) return Damaged();
  std::vector<SlotNumber> slots;
  old.ListSlots(view().mask, {}, slots);
  std::vector<uint64_t> keys;
  keys.reserve(slots.size());
  for (const SlotNumber slot : slots) keys.push_back(IndexKey(IdIn(view().Slot(slot)), view().seed));

  // A page that fills twice in one delta is growing fast.
  const size_t room_percent = base_ == nullptr || old.is_clone() ? 100 : 140;
  const auto buckets_for = [&](size_t rows) { return IndexPage::BucketsFor(rows * room_percent / 100); };
  const bool splits = buckets_for(slots.size()) > IndexPage::kMostBuckets;
  const uint32_t depth = old.ref().depth() + (splits ? 1 : 0);
  const uint64_t split_bit = splits ? uint64_t{1} << (64 - depth) : 0;
  const auto half_of = [&](uint64_t other) { return (other & split_bit) != 0 ? 1 : 0; };
  if (size_t{1} << depth > snapshot_->end()) {
    std::vector<PageRef> doubled;
    for (const PageRef page : std::span(view().directory, snapshot_->end()))
      doubled.insert(doubled.end(), 2, page);
    SHEAF_TRY(SetDirectory(doubled));
  }

  std::vector<IndexPage> halves;
  for (int half = 0; half < (splits ? 2 : 1); ++half) {
    const Result<IndexPage> page =
        IndexPage::Empty(arena(), buckets_for(std::ranges::count(keys, half, half_of)), depth);
    if (!page.ok() && half == 1) arena().GivePage(halves[0].ref().data());
    SHEAF_TRY(page);
    halves.push_back(*page);
  }
  for (size_t i = 0; i < slots.size(); ++i) halves[half_of(keys[i])].Insert(keys[i], view().mask, slots[i]);
  Point(key & ~split_bit, halves.front());
  Point(key | split_bit, halves.back());
  arena().GivePage(old.ref().data());
  return {};
}

}  // namespace sheaf
