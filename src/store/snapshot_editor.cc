#include "store/snapshot_editor.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/status.h"

namespace sheaf {
namespace {

// A new table's pages are planned this full at most, so that chance seldom splits one.
constexpr double kPlannedLoad = 0.95;

// The share of all IDs whose key is below this fraction of its range: the inverse of IndexKey's bend.
double ShareBelow(double fraction) { return (5 - std::sqrt(25 - 16 * fraction)) / 2; }

// The depths of pages that suit this many rows, in the order of their keys.
std::vector<uint32_t> PlanDepths(size_t rows) {
  const double most_share = kPlannedLoad * IndexPage::CapacityOf(kPageBuckets) / static_cast<double>(rows);
  std::vector<uint32_t> depths;
  int depth = 0;  // It never falls, since keys get denser as they rise.
  for (double start = 0; start < 1; start += std::ldexp(1, -depth)) {
    while (ShareBelow(start + std::ldexp(1, -depth)) - ShareBelow(start) > most_share) ++depth;
    depths.push_back(depth);
  }
  return depths;
}

Status CheckRowCount(size_t rows) {
  if (rows <= kMaxRowsPerTable) return {};
  return Error(Code::kTooLarge, "a node holds at most ", kMaxRowsPerTable, " rows of one table");
}

}  // namespace

SnapshotEditor::SnapshotEditor(std::shared_ptr<Arena> arena)
    : snapshot_(new Snapshot(std::move(arena))), lock_(snapshot_->arena().mutex()) {}

Result<SnapshotEditor> SnapshotEditor::Start(PageHeap& heap, uint32_t row_bytes, const Snapshot* base,
                                             size_t puts) {
  SHEAF_TRY(CheckRowCount(puts));
  SHEAF_ASSIGN(SnapshotEditor editor, base != nullptr ? Fork(*base) : Empty(heap, row_bytes, puts));
  SHEAF_TRY(editor.arena().ReserveSlots(puts));
  return editor;
}

Result<SnapshotEditor> SnapshotEditor::Empty(PageHeap& heap, uint32_t row_bytes, size_t expected_rows) {
  SnapshotEditor editor(std::make_shared<Arena>(heap, row_bytes));
  uint32_t buckets = 1;
  while (buckets < kPageBuckets && IndexPage::CapacityOf(buckets) < expected_rows) buckets *= 2;
  const std::vector<uint32_t> depths = PlanDepths(std::max<size_t>(expected_rows, 1));
  std::vector<IndexPage::Handle> pages;
  for (const uint32_t depth : depths) {
    SHEAF_ASSIGN(const IndexPage::Handle page, IndexPage::Empty(editor.arena(), buckets, depth));
    pages.insert(pages.end(), size_t{1} << (depths.back() - depth), page);
  }
  editor.snapshot_->view_ = {.seed = heap.index_seed(), .row_bytes = row_bytes};
  SHEAF_TRY(editor.SetDirectory(std::move(pages)));
  editor.arena().versions().push_back(&editor.view());
  return editor;
}

Result<SnapshotEditor> SnapshotEditor::Fork(const Snapshot& base) {
  SnapshotEditor editor(base.arena_);
  editor.snapshot_->view_ = base.view_;
  editor.digest() = base.digest_;
  SHEAF_TRY(editor.SetDirectory(base.pages_));
  editor.arena().versions().push_back(&editor.view());
  return editor;
}

Result<SnapshotEditor> SnapshotEditor::Adopt(PageHeap& heap, uint32_t row_bytes, PageHeap::Block slots,
                                             size_t rows) {
  constexpr size_t kAhead = 2 * TableView::kLookAhead;
  SHEAF_ASSIGN(SnapshotEditor editor, Empty(heap, row_bytes, rows));
  const std::byte* slot = slots.data();
  const size_t stride = editor.arena().stride();
  editor.arena().AddSlots(std::move(slots), rows);
  const TableView& view = editor.view();
  for (size_t i = 0; i < rows; ++i, slot += stride) {
    if (i + 2 * kAhead < rows) {
      Prefetch(slot + 2 * kAhead * stride);
      Prefetch(&view.BucketOf(IndexKey(IdIn(slot + kAhead * stride), view.seed)));
    }
    const uint64_t key = IndexKey(IdIn(slot), view.seed);
    if (view.Locate(IdIn(slot), key).bucket != nullptr) return Error(Code::kConflict, "an ID is repeated");
    SHEAF_ASSIGN(IndexPage* const page, editor.PageWithRoom(key));
    page->Insert(key, slot);
  }
  return editor;
}

Status SnapshotEditor::Put(uint64_t id, const std::byte* row) {
  const uint64_t key = IndexKey(id, view().seed);
  SHEAF_ASSIGN(IndexPage * page, OwnPage(key));
  const TableView::Entry old = view().Locate(id, key);
  if (old.bucket == nullptr && page->full()) {
    SHEAF_ASSIGN(page, PageWithRoom(key));
  }
  std::byte* slot = arena().TakeSlot();
  Store(slot, id);
  std::copy_n(row, view().row_bytes, slot + sizeof id);
  if (old.bucket == nullptr) {
    page->Insert(key, slot);
  } else {
    digest().Remove(id, RowIn(old.slot()), view().row_bytes);
    old.bucket->Set(old.number, TagOf(key), slot);
  }
  return {};
}

Status SnapshotEditor::Erase(uint64_t id) {
  const std::byte* row = view().Find(id);
  if (row == nullptr) return {};
  const uint64_t key = IndexKey(id, view().seed);
  SHEAF_ASSIGN(IndexPage* const page, OwnPage(key));
  digest().Remove(id, row, view().row_bytes);
  page->Erase(view().Locate(id, key));
  return {};
}

Snapshot::Handle SnapshotEditor::Finish() && {
  lock_.unlock();
  return std::move(snapshot_);
}

Status SnapshotEditor::SetDirectory(std::vector<IndexPage::Handle> pages) {
  SHEAF_ASSIGN(snapshot_->directory_, arena().heap().Allocate(pages.size() * sizeof(uintptr_t)));
  auto* directory = reinterpret_cast<Bucket**>(snapshot_->directory_.data());
  std::ranges::transform(pages, directory, &IndexPage::data);
  TableView& view = snapshot_->view_;
  view.directory = directory;
  view.shift = 32 - std::countr_zero(pages.size());
  view.bucket_mask = pages.front()->buckets() - 1;
  snapshot_->pages_ = std::move(pages);
  return {};
}

void SnapshotEditor::Point(uint64_t key, const IndexPage::Handle& page) {
  const size_t span = snapshot_->SpanOf(*page);
  const size_t first = view().PageNumber(key) / span * span;
  std::fill_n(&snapshot_->pages_[first], span, page);
  std::fill_n(reinterpret_cast<Bucket**>(snapshot_->directory_.data()) + first, span, page->data());
  snapshot_->view_.bucket_mask = page->buckets() - 1;
}

Result<IndexPage*> SnapshotEditor::OwnPage(uint64_t key) {
  if (!snapshot_->IsOnlyOwner(PageOf(key))) {
    SHEAF_ASSIGN(const IndexPage::Handle clone, PageOf(key)->Clone());
    Point(key, clone);
  }
  return PageOf(key).get();
}

// The key's page is the snapshot's own already.
Result<IndexPage*> SnapshotEditor::PageWithRoom(uint64_t key) {
  while (PageOf(key)->full()) SHEAF_TRY(Rebuild(key));
  return PageOf(key).get();
}

// Replaces a full page: by one like it if many entries are erased, or else by a larger one, or else by two.
Status SnapshotEditor::Rebuild(uint64_t key) {
  const IndexPage::Handle old = PageOf(key);
  const bool grows = old->rows() * 8 > IndexPage::CapacityOf(old->buckets()) * 7;
  const bool splits = grows && old->buckets() == kPageBuckets;
  const uint32_t buckets = old->buckets() * (grows && !splits ? 2 : 1);
  const uint32_t depth = old->depth() + (splits ? 1 : 0);
  if (size_t{1} << depth > snapshot_->end()) {
    std::vector<IndexPage::Handle> doubled;
    for (const IndexPage::Handle& page : snapshot_->pages_) doubled.insert(doubled.end(), 2, page);
    SHEAF_TRY(SetDirectory(std::move(doubled)));
  }
  SHEAF_ASSIGN(const IndexPage::Handle page, IndexPage::Empty(arena(), buckets, depth));
  if (splits) {
    SHEAF_ASSIGN(const IndexPage::Handle sibling, IndexPage::Empty(arena(), buckets, depth));
    Point(key ^ (uint64_t{1} << (64 - depth)), sibling);
  }
  Point(key, page);

  std::vector<std::byte*> slots;
  old->ListSlots({}, slots);
  for (const std::byte* slot : slots) Prefetch(slot);
  for (const std::byte* slot : slots) {
    const uint64_t moved = IndexKey(IdIn(slot), view().seed);
    // Only an ID that was damaged in memory can belong elsewhere. The scrub will miss its row.
    if (view().PageNumber(moved ^ key) < snapshot_->SpanOf(*old)) PageOf(moved)->Insert(moved, slot);
  }
  return {};
}

}  // namespace sheaf
