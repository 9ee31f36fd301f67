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

// The snapshots that share one flat table, newest first.
using Family = std::vector<const Snapshot*>;

// In an order that does not depend on addresses, so that a simulation replays.
std::vector<Family> FindFamilies(const HeldCopies& copies) {
  std::vector<Family> families;
  std::map<const FlatTable*, size_t> positions;
  for (const HeldCopy* held : NewestFirst(copies)) {
    for (const auto& snapshot : held->copy->snapshots()) {
      const auto [position, is_new] = positions.emplace(snapshot->flat().get(), families.size());
      Family& family = is_new ? families.emplace_back() : families[position->second];
      if (std::ranges::find(family, snapshot.get()) == family.end()) family.push_back(snapshot.get());
    }
  }
  return families;
}

// An upper bound on what a fold allocates before the old tables can go.
uint64_t MemoryToFold(const Family& family) {
  const Snapshot& newest = *family.front();
  uint64_t bytes = MemoryForRows(newest.digest().rows, newest.row_bytes());
  for (const Snapshot* older : std::span(family).subspan(1)) {
    const size_t ids = newest.overlay_ids() + older->overlay_ids();
    bytes += MemoryForRows(ids, newest.row_bytes()) + MemoryForRows(ids, 0);
  }
  return bytes;
}

Status Fold(PageHeap& heap, const Family& family, HeldCopies& copies) {
  const Snapshot& newest = *family.front();
  SHEAF_ASSIGN(const Snapshot::Handle folded, newest.Fold(heap));
  std::map<const Snapshot*, Snapshot::Handle> replacements = {{&newest, folded}};
  for (const Snapshot* older : std::span(family).subspan(1)) {
    SHEAF_ASSIGN(replacements[older], older->Rebase(heap, folded->flat(), newest));
  }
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
  return {};
}

}  // namespace

Result<bool> FoldScheduler::Step(HeldCopies& copies) {
  for (const Family& family : FindFamilies(copies)) {
    const Snapshot& newest = *family.front();
    if (newest.overlay_ids() == 0 && newest.flat()->heap_run() >= repack_before_run_) continue;
    if (!heap_.Admit(MemoryToFold(family)).ok()) continue;
    SHEAF_TRY(Fold(heap_, family, copies));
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
