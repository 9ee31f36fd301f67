#include "store/fold.h"

#include <algorithm>
#include <utility>

#include "base/huge_memory.h"
#include "base/status.h"
#include "store/snapshot.h"

namespace sheaf {
namespace {

// Gaps are tolerated up to one page and this part of the memory in use.
constexpr uint64_t kUsedPerGapByte = 32;
// A step takes on no further table once it has written this much.
constexpr uint64_t kStepBytes = uint64_t{4} << 20;

// The snapshots that share one flat table, newest first.
using Family = std::vector<Snapshot::Handle>;
using Replacements = std::map<const Snapshot*, Snapshot::Handle>;

// In an order that does not depend on addresses, so that a simulation replays.
std::vector<Family> FindFamilies(const HeldCopies& copies, const std::set<CopyKey>& undecided) {
  std::vector<const HeldCopy*> order = NewestFirst(copies);
  std::ranges::stable_partition(order,
                                [&](const HeldCopy* held) { return !undecided.contains(held->record.key); });
  std::vector<Family> families;
  std::map<const FlatTable*, size_t> positions;
  for (const HeldCopy* held : order) {
    for (const auto& snapshot : held->copy->snapshots()) {
      const auto [position, is_new] = positions.emplace(snapshot->flat().get(), families.size());
      Family& family = is_new ? families.emplace_back() : families[position->second];
      if (std::ranges::find(family, snapshot) == family.end()) family.push_back(snapshot);
    }
  }
  return families;
}

// An upper bound on the overlay that `older` has after a fold.
uint64_t MemoryForOverlay(const Snapshot& older, const Snapshot& newest) {
  const size_t ids = newest.overlay_ids() + older.overlay_ids();
  return MemoryForRows(ids, newest.row_bytes()) + MemoryForRows(ids, 0);
}

bool IsShielded(const Family& family) {
  return std::ranges::all_of(std::span(family).subspan(1), [&](const Snapshot::Handle& older) {
    return older->IsShieldedFrom(family.front());
  });
}

// Whether no snapshot outside the family, such as one that a reader still holds, shares its flat table.
bool IsWhole(const Family& family) {
  // use_count orders nothing. Releasing this reference does: it follows the reads of those who have let go.
  const std::shared_ptr<const FlatTable> reference = family.front()->flat();
  return std::cmp_equal(reference.use_count(), family.size() + 1);
}

// The next four return about how many bytes they wrote, or 0 if there is no room.

Result<uint64_t> Shield(PageHeap& heap, const Family& family, Replacements& replacements) {
  const Snapshot::Handle& newest = family.front();
  Family exposed(family.begin() + 1, family.end());
  std::erase_if(exposed, [&](const Snapshot::Handle& older) { return older->IsShieldedFrom(newest); });
  uint64_t bytes = 0;
  for (const Snapshot::Handle& older : exposed) bytes += MemoryForOverlay(*older, *newest);
  if (!heap.Admit(bytes).ok()) return 0;
  for (const Snapshot::Handle& older : exposed) {
    SHEAF_ASSIGN(replacements[older.get()], older->Shield(heap, newest));
  }
  return bytes;
}

uint64_t FoldInPlace(const Snapshot& newest, Replacements& replacements) {
  replacements[&newest] = newest.FoldInPlace();
  return MemoryForRows(newest.overlay_ids(), newest.row_bytes());
}

Result<uint64_t> Rebuild(PageHeap& heap, const Family& family, Replacements& replacements) {
  const Snapshot& newest = *family.front();
  const auto olders = std::span(family).subspan(1);
  uint64_t bytes = MemoryForRows(newest.digest().rows, newest.row_bytes());
  for (const Snapshot::Handle& older : olders) bytes += MemoryForOverlay(*older, newest);
  if (!heap.Admit(bytes).ok()) return 0;
  SHEAF_ASSIGN(const Snapshot::Handle folded, newest.Fold(heap));
  replacements[&newest] = folded;
  for (const Snapshot::Handle& older : olders) {
    SHEAF_ASSIGN(replacements[older.get()], older->Rebase(heap, folded->flat(), newest));
  }
  return bytes;
}

Result<uint64_t> Advance(PageHeap& heap, const Family& family, bool must_move, Replacements& replacements) {
  const Snapshot& newest = *family.front();
  if (!must_move && newest.overlay_ids() == 0) return 0;
  if (!must_move && newest.KeepsIds()) {
    if (!IsShielded(family)) return Shield(heap, family, replacements);
    if (IsWhole(family)) return FoldInPlace(newest, replacements);
  }
  return Rebuild(heap, family, replacements);
}

void Replace(const Replacements& replacements, HeldCopies& copies) {
  for (auto& [key, held] : copies) {
    std::vector<Snapshot::Handle> snapshots = held.copy->snapshots();
    for (Snapshot::Handle& snapshot : snapshots) {
      if (const auto found = replacements.find(snapshot.get()); found != replacements.end()) {
        snapshot = found->second;
      }
    }
    if (snapshots != held.copy->snapshots()) {
      held.copy = std::make_shared<Copy>(key, held.record.tables, std::move(snapshots));
    }
  }
}

}  // namespace

Result<bool> FoldScheduler::Step(HeldCopies& copies, const std::set<CopyKey>& undecided) {
  Replacements replacements;
  uint64_t step_bytes = 0;
  for (const Family& family : FindFamilies(copies, undecided)) {
    const bool must_move = family.front()->flat()->heap_run() < repack_before_run_;
    SHEAF_ASSIGN(const uint64_t bytes, Advance(heap_, family, must_move, replacements));
    step_bytes += bytes;
    if (step_bytes >= kStepBytes) break;
  }
  if (!replacements.empty()) {
    Replace(replacements, copies);
    return true;
  }
  const uint64_t next_run = heap_.EndRun();
  const uint64_t gap_bytes = heap_.gap_bytes();
  if (std::exchange(repack_before_run_, 0) != 0) gap_bytes_after_repack_ = gap_bytes;
  if (gap_bytes == gap_bytes_after_repack_ ||
      gap_bytes <= kHugePageBytes + heap_.used_bytes() / kUsedPerGapByte) {
    return false;
  }
  repack_before_run_ = next_run;
  return true;
}

}  // namespace sheaf
