#include "store/difference.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/cpu_pace.h"
#include "base/status.h"
#include "store/copy.h"
#include "store/snapshot_editor.h"

namespace sheaf {
namespace {

void PaceNowAndThen(size_t row) {
  if (row % 1024 == 0) PaceBackgroundWork();
}

Status Damaged() { return Error(Code::kCorrupt, "rows in memory are damaged"); }

Bytes CopyIds(std::span<const uint64_t> ids) { return Bytes::Copy(std::as_bytes(ids)); }

// Calls `visit` with the ID and row in each slot, and has `other` ready for a search. Returns false if it
// meets damage.
bool VisitSlots(const TableView& view, std::span<const SlotNumber> slots, const TableView& other,
                const auto& visit) {
  std::array<uint64_t, 128> ids{};
  for (size_t count = 0; !slots.empty(); slots = slots.subspan(count)) {
    PaceBackgroundWork();
    count = std::min(slots.size(), ids.size());
    for (const SlotNumber slot : slots.first(count)) PrefetchSlot(view.Slot(slot), view.row_bytes);
    for (size_t i = 0; i < count; ++i) {
      if (!IsSoundSlot(view.Slot(slots[i]), view.row_bytes)) return false;
      ids[i] = IdIn(view.Slot(slots[i]));
    }
    for (size_t i = 0; i < count; ++i) {
      other.LookAhead(std::span(ids).first(count), i);
      visit(ids[i], RowIn(view.Slot(slots[i])));
    }
  }
  return true;
}

// The same for all of `table`, less most of the slots that it shares with `other`. It ends early once `*stop`
// is set.
bool VisitUnsharedIds(const Snapshot& table, const Snapshot& other, const auto& visit,
                      const bool* stop = nullptr) {
  const TableView& view = table.view();
  std::vector<const TableView*> others;
  if (&other.arena() == &table.arena()) others.push_back(&other.view());
  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < table.end(); slots.clear()) {
    if (stop != nullptr && *stop) break;
    PaceBackgroundWork();
    if (!table.SharesPage(position, other.view()) && !IndexPage(view.directory[position]).IsSound())
      return false;
    position = table.ListSlots(position, others, slots);
    if (!VisitSlots(view, slots, other.view(), visit)) return false;
  }
  return true;
}

// Calls `visit` with each ID, and returns false if it meets damage. Going by the slots' order, and not the
// index's, makes it several times faster.
bool VisitSoundIds(const Snapshot& table, const auto& visit) {
  constexpr size_t kWordBits = 64;
  const TableView& view = table.view();
  if (!view.HasSoundDirectory()) return false;
  std::vector<std::vector<uint64_t>> used(view.mask.extents());  // For each extent, a bit for each slot.
  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < table.end(); slots.clear()) {
    PaceBackgroundWork();
    if (!IndexPage(view.directory[position]).IsSound()) return false;
    position = table.ListSlots(position, {}, slots);
    for (const SlotNumber slot : slots) {
      std::vector<uint64_t>& words = used[slot / kExtentSlots];
      const size_t word = slot % kExtentSlots / kWordBits;
      if (word >= words.size()) words.resize(word + 1);
      words[word] |= uint64_t{1} << slot % kWordBits;
    }
  }
  for (size_t extent = 0; extent < used.size(); ++extent) {
    for (size_t word = 0; word < used[extent].size(); ++word) {
      PaceBackgroundWork();
      for (uint64_t bits = used[extent][word]; bits != 0; bits &= bits - 1) {
        const std::byte* slot = view.Slot(extent * kExtentSlots + word * kWordBits + std::countr_zero(bits));
        if (!IsSoundSlot(slot, view.row_bytes)) return false;
        visit(IdIn(slot));
      }
    }
  }
  return true;
}

bool VisitDifferingIds(const Snapshot& target, const Snapshot* base,
                       const std::function<void(uint64_t)>& visit) {
  if (base == nullptr) return VisitSoundIds(target, visit);
  const auto visit_if_changed = [&](uint64_t id, const std::byte* row) {
    const std::byte* old = base->Find(id);
    if (old == nullptr || std::memcmp(row, old, target.row_bytes()) != 0) visit(id);
  };
  const auto visit_if_deleted = [&](uint64_t id, const std::byte*) {
    if (target.Find(id) == nullptr) visit(id);
  };
  return target.view().HasSoundDirectory() && base->view().HasSoundDirectory() &&
         VisitUnsharedIds(target, *base, visit_if_changed) &&
         VisitUnsharedIds(*base, target, visit_if_deleted);
}

}  // namespace

ScanOrders::Source DifferenceOf(const Snapshot& target, const Snapshot* base) {
  return {.most_ids = target.digest().rows + (base != nullptr ? base->digest().rows : 0),
          .expected_ids = base != nullptr ? 0 : target.digest().rows,
          .seed = target.view().seed,
          .spare_bytes = target.arena().heap().UnclaimedBytes(),
          .list = std::bind_front(VisitDifferingIds, std::cref(target), base)};
}

Result<std::vector<uint64_t>> DifferingIds(const Snapshot& target, const Snapshot* base) {
  std::vector<uint64_t> ids;
  if (base == nullptr) ids.reserve(target.digest().rows);
  if (!VisitDifferingIds(target, base, [&](uint64_t id) { ids.push_back(id); })) return Damaged();
  return ids;
}

Result<std::vector<uint64_t>> FewDifferingIds(const Snapshot& target, const Snapshot& base,
                                              DifferenceBudget& budget) {
  std::vector<uint64_t> ids;
  Digest reached = base.digest();
  bool is_spent = false;
  const auto compare = [&](uint64_t id, const std::byte* row, const std::byte* old) {
    const bool differs = row == nullptr || old == nullptr || std::memcmp(row, old, base.row_bytes()) != 0;
    is_spent |= budget.rows == 0 || (differs && budget.ids == 0);
    if (is_spent) return;
    --budget.rows;
    if (!differs) return;
    --budget.ids;
    ids.push_back(id);
    if (old != nullptr) reached.Remove(id, old, base.row_bytes());
    if (row != nullptr) reached.Add(id, row, base.row_bytes());
  };
  const auto written = [&](uint64_t id, const std::byte* row) { compare(id, row, base.Find(id)); };
  const auto deleted = [&](uint64_t id, const std::byte* old) {
    if (target.Find(id) == nullptr) compare(id, nullptr, old);
  };
  if (!target.view().HasSoundDirectory() || !base.view().HasSoundDirectory()) return Damaged();
  const Snapshot::Edit* const edit = target.EditOf(base);
  const bool is_sound = edit != nullptr && edit->filled.size() <= budget.ids
                            ? VisitSlots(target.view(), edit->filled, base.view(), written) &&
                                  VisitSlots(base.view(), edit->displaced, target.view(), deleted)
                            : VisitUnsharedIds(target, base, written, &is_spent) &&
                                  VisitUnsharedIds(base, target, deleted, &is_spent);
  if (!is_sound) return Damaged();
  if (is_spent) return Error(Code::kTooLarge, "too many rows differ");
  if (reached != target.digest()) return Damaged();
  return ids;
}

Result<size_t> ReadRecords(const Snapshot& table, std::span<const uint64_t> ids, size_t max_bytes,
                           RecordBatch& batch) {
  const size_t row_bytes = table.row_bytes();
  PaceBackgroundWork();
  ids = ids.first(std::min<uint64_t>(ids.size(), ScanCursor::StepFor(max_bytes, table.row_bytes())));
  std::vector<uint64_t> upserts;
  std::vector<uint64_t> deletes;
  Buffer rows(ids.size() * row_bytes);
  for (size_t i = 0; i < ids.size(); ++i) {
    table.view().LookAhead(ids, i);
    const Bucket::Entry entry = table.view().Locate(ids[i], IndexKey(ids[i], table.view().seed));
    if (entry.damaged) return Damaged();
    const std::byte* row = entry.bucket != nullptr ? RowIn(table.view().Slot(entry)) : nullptr;
    if (row != nullptr) std::memcpy(rows.data() + upserts.size() * row_bytes, row, row_bytes);
    (row != nullptr ? upserts : deletes).push_back(ids[i]);
  }
  batch.row_bytes = table.row_bytes();
  batch.ids = CopyIds(upserts);
  batch.rows = std::move(rows).Freeze().Slice(0, upserts.size() * row_bytes);
  batch.deleted = CopyIds(deletes);
  return ids.size();
}

Result<Snapshot::Handle> Transplant(PageHeap& heap, const Snapshot& source, const Snapshot* base,
                                    const Snapshot* twin) {
  SHEAF_ASSIGN(const std::vector<uint64_t> ids, DifferingIds(source, twin));
  const size_t puts =
      twin == nullptr ? ids.size()
                      : std::ranges::count_if(ids, [&](uint64_t id) { return source.Find(id) != nullptr; });
  SHEAF_ASSIGN(SnapshotEditor editor, SnapshotEditor::Start(heap, source.row_bytes(), base, puts));
  for (size_t i = 0; i < ids.size(); ++i) {
    PaceNowAndThen(i);
    source.view().LookAhead(ids, i);
    editor.view().LookAhead(ids, i);
    const std::byte* row = source.Find(ids[i]);
    SHEAF_TRY(row != nullptr ? editor.Put(ids[i], row) : editor.Erase(ids[i]));
    if (row != nullptr) editor.digest().Add(ids[i], row, source.row_bytes());
  }
  // The new slots have new checks, which would hide any damage that came along.
  if (editor.digest() != source.digest()) return Error(Code::kCorrupt, "rows in memory fail their digest");
  return std::move(editor).Finish();
}

}  // namespace sheaf
