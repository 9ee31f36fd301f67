#include "store/repack.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <vector>

#include "base/status.h"
#include "store/difference.h"
#include "store/snapshot_editor.h"

namespace sheaf {
namespace {

constexpr double kSparseBlockShare = 0.5;  // Of its slots, that are in use.

// The snapshots that share one arena, newest first.
using Family = std::vector<const Snapshot*>;
using Replacements = std::map<const Snapshot*, Snapshot::Handle>;

// In an order that does not depend on addresses, so that a simulation replays.
std::vector<Family> FindFamilies(const HeldCopies& copies) {
  std::vector<Family> families;
  std::unordered_map<const Arena*, size_t> positions;
  for (const HeldCopy* held : NewestFirst(copies)) {
    for (const Snapshot::Handle& snapshot : held->copy->snapshots()) {
      const auto [position, is_new] = positions.try_emplace(&snapshot->arena(), families.size());
      Family& family = is_new ? families.emplace_back() : families[position->second];
      if (std::ranges::find(family, snapshot.get()) == family.end()) family.push_back(snapshot.get());
    }
  }
  return families;
}

bool IsWorthMoving(const PageHeap& heap, const Snapshot& newest) {
  const std::scoped_lock lock(newest.arena().mutex());
  return newest.arena().IsMostlyFree() &&
         heap.Admit(MemoryForRows(newest.arena().UsedSlots(), newest.row_bytes())).ok();
}

Result<Replacements> Move(PageHeap& heap, const Family& family) {
  Replacements moved;
  const Snapshot* last = nullptr;
  for (const Snapshot* snapshot : family) {
    const Snapshot* base = last != nullptr ? moved.at(last).get() : nullptr;
    SHEAF_ASSIGN(moved[snapshot], Transplant(heap, *snapshot, base, last));
    last = snapshot;
  }
  return moved;
}

// Returns how many rows must move. Each version needs a second index meanwhile.
size_t CloseSparseBlocks(const PageHeap& heap, const Family& family) {
  Arena& arena = family.front()->arena();
  if (const std::scoped_lock lock(arena.mutex()); !arena.IsSparse()) return 0;
  uint64_t index_bytes = 0;
  for (const Snapshot* snapshot : family) index_bytes += snapshot->IndexBytesToCopy(kMaxRowsPerTable);
  const std::scoped_lock lock(arena.mutex());
  arena.ReleaseSparePages();
  size_t most_rows = arena.UsedSlots();
  while (most_rows > 0 && !heap.Admit(index_bytes + most_rows * arena.stride()).ok())
    most_rows = most_rows * 7 / 8;
  return arena.CloseBlocks(kSparseBlockShare, most_rows);
}

Result<Replacements> MoveRows(PageHeap& heap, const Family& family, size_t rows) {
  SnapshotEditor::Moved moved;
  for (const Snapshot* snapshot : family) {
    SHEAF_ASSIGN(SnapshotEditor editor,
                 SnapshotEditor::Start(heap, snapshot->row_bytes(), snapshot, moved.empty() ? rows : 0));
    SHEAF_TRY(editor.LeaveClosedBlocks(moved));
    moved.emplace_back(snapshot, std::move(editor).Finish());
  }
  return Replacements(moved.begin(), moved.end());
}

// `rows` is how many the closed blocks have. After a failure they are open again.
Result<Replacements> LeaveClosedBlocks(PageHeap& heap, const Family& family, size_t rows) {
  if (rows == 0) return Replacements();
  Result<Replacements> moved = MoveRows(heap, family, rows);
  if (!moved.ok()) {
    const std::scoped_lock lock(family.front()->arena().mutex());
    family.front()->arena().ReopenBlocks();
  }
  return moved;
}

// Empty if there is nothing to gain, or no room.
Result<Replacements> Repack(PageHeap& heap, const Family& family) {
  if (IsWorthMoving(heap, *family.front())) {
    Result<Replacements> moved = Move(heap, family);
    if (moved.ok() || moved.status().code() == Code::kCorrupt) return moved;
  }
  return LeaveClosedBlocks(heap, family, CloseSparseBlocks(heap, family));
}

// Closes blocks, however full, while the other blocks' free slots can take their rows.
Result<Replacements> Squeeze(PageHeap& heap, const Family& family) {
  Arena& arena = family.front()->arena();
  std::unique_lock lock(arena.mutex());
  const size_t rows = arena.CloseBlocks(1, SIZE_MAX, arena.FreeSlots());
  lock.unlock();
  return LeaveClosedBlocks(heap, family, rows);
}

void Replace(const Replacements& replacements, HeldCopies& copies) {
  for (auto& [key, held] : copies) {
    std::vector<Snapshot::Handle> snapshots = held.copy->snapshots();
    for (Snapshot::Handle& snapshot : snapshots) {
      if (const auto found = replacements.find(snapshot.get()); found != replacements.end()) {
        snapshot = found->second;
      }
    }
    if (snapshots != held.copy->snapshots()) held.copy = HeldCopy::Of(held.record, std::move(snapshots)).copy;
  }
}

Result<bool> ChangeOneTable(PageHeap& heap, HeldCopies& copies, decltype(Repack) change) {
  for (const Family& family : FindFamilies(copies)) {
    const Result<Replacements> moved = change(heap, family);
    if (moved.status().code() == Code::kCorrupt) return moved.status();
    if (!moved.ok() || moved->empty()) continue;
    Replace(*moved, copies);
    return true;
  }
  return false;
}

}  // namespace

Result<bool> RepackOneTable(PageHeap& heap, HeldCopies& copies) {
  return ChangeOneTable(heap, copies, Repack);
}

Result<bool> SqueezeOneTable(PageHeap& heap, HeldCopies& copies) {
  return ChangeOneTable(heap, copies, Squeeze);
}

void ReleaseSpareMemory(const HeldCopies& copies) {
  for (const Family& family : FindFamilies(copies)) {
    Arena& arena = family.front()->arena();
    const std::scoped_lock lock(arena.mutex());
    arena.ReleaseSparePages();
    arena.CloseBlocks(0, 0);
  }
}

}  // namespace sheaf
