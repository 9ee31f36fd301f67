#include "store/snapshot.h"

#include <algorithm>
#include <cstring>
#include <iterator>

#include "base/status.h"

namespace sheaf {
namespace {

using Use = PageHeap::Use;

// Sixteen bits an ID: under 1% of other IDs pass the filter.
constexpr size_t kIdsPerFilterWord = 4;

struct ChangedIds {
  std::vector<uint64_t> upserts;
  std::vector<uint64_t> deletes;
};

ChangedIds ListChanges(const Difference& difference) {
  ChangedIds ids;
  for (uint64_t position = 0; position < difference.size(); ++position) {
    if (const auto change = difference.At(position)) {
      (change->row != nullptr ? ids.upserts : ids.deletes).push_back(change->id);
    }
  }
  return ids;
}

Bytes CopyIds(std::span<const uint64_t> ids) { return Bytes::Copy(std::as_bytes(ids)); }

}  // namespace

Snapshot::Snapshot(std::shared_ptr<const FlatTable> flat, const Digest& digest)
    : digest_(digest), flat_(std::move(flat)) {
  view_.flat = flat_->view();
  view_.row_bytes = flat_->row_bytes();
}

Snapshot::Handle Snapshot::Flat(FlatTable flat, const Digest& digest) {
  return std::make_shared<Snapshot>(Snapshot(std::make_shared<FlatTable>(std::move(flat)), digest));
}

Result<Snapshot::Handle> Snapshot::Overlaid(PageHeap& heap, std::shared_ptr<const FlatTable> flat,
                                            FlatTable upserts, std::span<const uint64_t> deletes,
                                            const Digest& digest) {
  Snapshot snapshot(std::move(flat), digest);
  SHEAF_TRY(snapshot.SetOverlay(heap, std::move(upserts), deletes));
  return Handle(std::make_shared<Snapshot>(std::move(snapshot)));
}

Status Snapshot::SetOverlay(PageHeap& heap, FlatTable upserts, std::span<const uint64_t> deletes) {
  const size_t changed_ids = upserts.rows() + deletes.size();
  if (changed_ids == 0) return {};
  SHEAF_ASSIGN(FlatTable deleted, FlatTable::Create(heap, Use::kOverlay, deletes, 0));
  for (const uint64_t id : deletes) deleted.Put(id, nullptr);

  const size_t word_count = changed_ids / kIdsPerFilterWord + 1;
  SHEAF_ASSIGN(PageHeap::Block filter, heap.Allocate(word_count * sizeof(uint64_t), Use::kOverlay));
  auto* words = reinterpret_cast<uint64_t*>(filter.data());
  std::fill_n(words, word_count, 0);
  const FilterView changed{words, static_cast<uint32_t>(word_count)};
  const auto mark = [&](uint64_t id) { words[changed.WordIndex(KeyOf(id))] |= FilterView::Bits(KeyOf(id)); };
  std::ranges::for_each(upserts.Ids(), mark);
  std::ranges::for_each(deletes, mark);

  view_.changed = changed;
  view_.upserts = upserts.view();
  view_.deletes = deleted.view();
  overlay_ = std::make_unique<Overlay>(Overlay{std::move(upserts), std::move(deleted), std::move(filter)});
  return {};
}

bool Snapshot::OverlayHas(uint64_t id) const {
  return overlay_ && view_.changed.MayHave(KeyOf(id)) &&
         (overlay_->upserts.Find(id) != nullptr || overlay_->deletes.Find(id) != nullptr);
}

Result<FlatTable> Snapshot::CopyRows(PageHeap& heap, Use use, std::span<const uint64_t> ids,
                                     const FlatTable* like) const {
  SHEAF_ASSIGN(FlatTable table, FlatTable::Create(heap, use, ids, row_bytes(), like));
  for (size_t i = 0; i < ids.size(); ++i) {
    table.LookAhead(ids, i);
    flat_->LookAhead(ids, i);
    const std::byte* row = Find(ids[i]);
    SHEAF_CHECK(row != nullptr);
    table.Put(ids[i], row);
  }
  return table;
}

void Snapshot::WriteOverlayTo(const FlatTable& flat) const {
  if (!overlay_) return;
  const std::vector<uint64_t> ids = overlay_->upserts.Ids();
  for (size_t i = 0; i < ids.size(); ++i) {
    flat.LookAhead(ids, i);
    flat.Overwrite(ids[i], overlay_->upserts.Find(ids[i]));
  }
}

bool Snapshot::KeepsIds() const {
  return (!overlay_ || overlay_->deletes.rows() == 0) && digest_.rows == flat_->rows();
}

Result<Snapshot::Handle> Snapshot::Fold(PageHeap& heap) const {
  if (KeepsIds()) {
    SHEAF_ASSIGN(FlatTable flat, flat_->Clone(heap));
    WriteOverlayTo(flat);
    return Flat(std::move(flat), digest_);
  }
  std::vector<uint64_t> ids = flat_->Ids();
  std::erase_if(ids, [this](uint64_t id) { return OverlayHas(id); });
  if (overlay_) std::ranges::copy(overlay_->upserts.Ids(), std::back_inserter(ids));
  SHEAF_ASSIGN(FlatTable flat, CopyRows(heap, Use::kTable, ids));
  return Flat(std::move(flat), digest_);
}

Result<Snapshot::Handle> Snapshot::Rebase(PageHeap& heap, std::shared_ptr<const FlatTable> flat,
                                          const Snapshot& twin) const {
  const ChangedIds ids = ListChanges(Difference(*this, &twin));
  SHEAF_ASSIGN(FlatTable upserts, CopyRows(heap, Use::kOverlay, ids.upserts, twin.upserts()));
  return Overlaid(heap, std::move(flat), std::move(upserts), ids.deletes, digest_);
}

Result<Snapshot::Handle> Snapshot::Shield(PageHeap& heap, const Handle& newest) const {
  SHEAF_CHECK(newest->flat_ == flat_ && newest->overlay_ && newest->KeepsIds());
  ChangedIds hidden;
  if (overlay_) hidden = {overlay_->upserts.Ids(), overlay_->deletes.Ids()};
  const FlatTable& changes = newest->overlay_->upserts;
  const std::vector<uint64_t> ids = changes.Ids();
  for (size_t i = 0; i < ids.size(); ++i) {
    flat_->LookAhead(ids, i);
    if (!OverlayHas(ids[i]) && flat_->Differs(ids[i], changes.Find(ids[i]))) hidden.upserts.push_back(ids[i]);
  }
  SHEAF_ASSIGN(FlatTable upserts, CopyRows(heap, Use::kOverlay, hidden.upserts, &changes));
  Snapshot shielded(flat_, digest_);
  SHEAF_TRY(shielded.SetOverlay(heap, std::move(upserts), hidden.deletes));
  shielded.shielded_from_ = newest;
  return Handle(std::make_shared<Snapshot>(std::move(shielded)));
}

Snapshot::Handle Snapshot::FoldInPlace() const {
  SHEAF_CHECK(KeepsIds());
  WriteOverlayTo(*flat_);
  return std::make_shared<Snapshot>(Snapshot(flat_, digest_));
}

std::vector<uint64_t> DifferingIds(const Snapshot& target, const Snapshot* base) {
  ChangedIds ids = ListChanges(Difference(target, base));
  ids.upserts.insert(ids.upserts.end(), ids.deletes.begin(), ids.deletes.end());
  std::ranges::sort(ids.upserts);
  return std::move(ids.upserts);
}

size_t ReadRecords(const Snapshot& table, std::span<const uint64_t> ids, size_t max_bytes,
                   RecordBatch& batch) {
  const size_t row_bytes = table.row_bytes();
  ids = ids.first(std::min(ids.size(), max_bytes / (sizeof(uint64_t) + row_bytes) + 1));
  ChangedIds changed;
  Buffer rows(ids.size() * row_bytes);
  for (size_t i = 0; i < ids.size(); ++i) {
    table.flat()->LookAhead(ids, i);
    const std::byte* row = table.Find(ids[i]);
    if (row != nullptr) std::memcpy(rows.data() + changed.upserts.size() * row_bytes, row, row_bytes);
    (row != nullptr ? changed.upserts : changed.deletes).push_back(ids[i]);
  }
  batch.row_bytes = table.row_bytes();
  batch.ids = CopyIds(changed.upserts);
  batch.rows = std::move(rows).Freeze().Slice(0, changed.upserts.size() * row_bytes);
  batch.deleted = CopyIds(changed.deletes);
  return ids.size();
}

Difference::Difference(const Snapshot& target, const Snapshot* base) : target_(target), base_(base) {
  if (base == &target) return;
  const bool shared_flat = base != nullptr && base->flat() == target.flat();
  for (const Snapshot* side : {&target, base}) {
    if (side == nullptr) continue;
    for (const FlatTable* source : {side->upserts(), shared_flat ? side->deletes() : side->flat().get()}) {
      if (source == nullptr || source->rows() == 0) continue;
      sources_.push_back(source);
      size_ += source->slots();
    }
  }
}

std::optional<Difference::Change> Difference::At(uint64_t position) const {
  auto source = sources_.begin();
  for (; position >= (*source)->slots(); ++source) position -= (*source)->slots();
  if (const uint64_t ahead = position + FlatTable::kLookAhead;
      base_ != nullptr && ahead < (*source)->slots()) {
    if (const auto later = (*source)->IdAt(ahead)) {
      target_.flat()->Prefetch(*later);
      base_->flat()->Prefetch(*later);
    }
  }
  const std::optional<uint64_t> id = (*source)->IdAt(position);
  if (!id) return std::nullopt;
  const auto has_id = [&](const FlatTable* earlier) { return earlier->Find(*id) != nullptr; };
  if (std::any_of(sources_.begin(), source, has_id)) return std::nullopt;

  const std::byte* row = target_.Find(*id);
  const std::byte* old_row = base_ != nullptr ? base_->Find(*id) : nullptr;
  if (row == old_row) return std::nullopt;
  if (row != nullptr && old_row != nullptr && std::memcmp(row, old_row, target_.row_bytes()) == 0) {
    return std::nullopt;
  }
  return Change{*id, row};
}

uint64_t Difference::layout() const {
  uint64_t layout = 0;
  for (const FlatTable* source : sources_) layout = Mix(layout + source->layout());
  return layout;
}

uint64_t Difference::Read(uint64_t position, size_t max_bytes, RecordBatch& batch) const {
  // However few changes there are, a call takes about as long as reading `max_bytes` of rows.
  constexpr size_t kPositionsPerRow = 8;
  const size_t row_bytes = target_.row_bytes();
  const size_t max_records = max_bytes / (sizeof(uint64_t) + row_bytes) + 1;
  const uint64_t end = position + std::min<uint64_t>((size_ - position) / kPositionsPerRow + 1, max_records) *
                                      kPositionsPerRow;

  ChangedIds ids;
  std::vector<const std::byte*> rows;
  for (; position < std::min(end, size_) && rows.size() + ids.deletes.size() < max_records; ++position) {
    const auto change = At(position);
    if (!change) continue;
    (change->row != nullptr ? ids.upserts : ids.deletes).push_back(change->id);
    if (change->row != nullptr) rows.push_back(change->row);
  }
  Buffer packed(rows.size() * row_bytes);
  for (size_t i = 0; i < rows.size(); ++i) std::memcpy(packed.data() + i * row_bytes, rows[i], row_bytes);
  batch.row_bytes = target_.row_bytes();
  batch.ids = CopyIds(ids.upserts);
  batch.rows = std::move(packed).Freeze();
  batch.deleted = CopyIds(ids.deletes);
  return position;
}

}  // namespace sheaf
