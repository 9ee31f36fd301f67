#include "store/snapshot_editor.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

Status CheckRowCount(size_t rows) {
  if (rows <= kMaxRowsPerTable) return {};
  return Error(Code::kTooLarge, "a node holds at most ", kMaxRowsPerTable, " rows of one table");
}

Status Damaged() { return Error(Code::kCorrupt, "it is damaged in memory"); }

}  // namespace

SnapshotEditor::SnapshotEditor(std::shared_ptr<Arena> arena)
    : snapshot_(new Snapshot(std::move(arena))), lock_(snapshot_->arena().mutex()) {}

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
  arena().versions().push_back(&view());
  return {};
}

Status SnapshotEditor::Fork(const Snapshot& base) {
  if (!base.view_.HasSoundDirectory()) return Damaged();
  base_ = &base;
  snapshot_->view_ = base.view_;
  digest() = base.digest_;
  SHEAF_TRY(SetDirectory({base.view_.directory, base.end()}));
  arena().versions().push_back(&view());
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
                                             size_t rows) {
  constexpr size_t kLot = 64;
  SnapshotEditor editor(std::make_shared<Arena>(heap, row_bytes));
  const std::byte* slot = slots.data();
  const size_t stride = editor.arena().stride();
  editor.arena().AddSlots(std::move(slots), rows);
  SHEAF_TRY(editor.MakeIndex(row_bytes, rows));
  const TableView& view = editor.view();
  // One row's steps each wait for the last. Short loops over a lot let the processor overlap several rows.
  std::array<uint64_t, kLot> ids{};
  std::array<uint64_t, kLot> keys{};
  for (SlotNumber first = 0; first < rows; first += kLot) {
    const size_t count = std::min(kLot, rows - first);
    for (size_t i = 0; i < count; ++i, slot += stride) {
      Prefetch(slot, kLot * stride);
      ids[i] = IdIn(slot);
      keys[i] = IndexKey(ids[i], view.seed);
      Prefetch<Cache::kFirst>(view.Page(keys[i]).Home(keys[i]));
      editor.digest().Add(ids[i], RowIn(slot), row_bytes);
    }
    for (size_t i = 0; i < count; ++i) {
      if (view.Find(ids[i], keys[i]) != nullptr) return Error(Code::kConflict, "an ID is repeated");
      if (IndexPage(view.Page(keys[i])).full()) SHEAF_TRY(editor.MakeRoom(keys[i]));
      IndexPage(view.Page(keys[i])).Insert(keys[i], view.mask, first + i);
    }
  }
  return editor;
}

Status SnapshotEditor::Put(uint64_t id, const std::byte* row) {
  const uint64_t key = IndexKey(id, view().seed);
  SHEAF_TRY(OwnPage(key));
  const Bucket::Entry old = view().Locate(id, key);
  if (old.damaged) return Damaged();
  if (old.bucket == nullptr) SHEAF_TRY(MakeRoom(key));
  const SlotNumber number = arena().TakeSlot();
  FillSlot(arena().Slot(number), id, {row, view().row_bytes});
  if (old.bucket == nullptr) {
    IndexPage(view().Page(key)).Insert(key, view().mask, number);
  } else {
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
  IndexPage(view().Page(key)).Erase(own);
  return {};
}

Snapshot::Handle SnapshotEditor::Finish() && {
  arena().ReleaseSparePages();  // Pages change their sizes, so what this delta left may never fit.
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
