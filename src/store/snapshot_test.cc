// Holds snapshots against plain maps, at sizes where pages grow, split and fill with erased entries.
#include "store/snapshot.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/random.h"
#include "base/status.h"
#include "store/difference.h"
#include "store/gather.h"
#include "store/snapshot_editor.h"

namespace sheaf {
namespace {

// A row is its value's low byte, repeated.
using Values = std::map<uint64_t, uint8_t>;

struct Version {
  Snapshot::Handle snapshot;
  Values values;
};

// A value of 0 deletes. Without memory, the snapshot is null.
Version Edit(PageHeap& heap, uint32_t row_bytes, const Version& base, const Values& changes) {
  Version next{.values = base.values};
  const size_t puts = std::ranges::count_if(changes, [](const auto& change) { return change.second != 0; });
  Result<SnapshotEditor> editor = SnapshotEditor::Start(heap, row_bytes, base.snapshot.get(), puts);
  if (!editor.ok()) return {};
  for (const auto& [id, value] : changes) {
    const std::vector row(row_bytes, std::byte{value});
    if (!(value != 0 ? editor->Put(id, row.data()) : editor->Erase(id)).ok()) return {};
    next.values.erase(id);
    if (value != 0) next.values[id] = value;
  }
  next.snapshot = std::move(*editor).Finish();
  return next;
}

Values RandomChanges(Random& random, size_t count, uint32_t id_range, uint32_t delete_percent) {
  Values changes;
  while (count-- > 0)
    changes[random.Below(id_range)] = random.Below(100) < delete_percent ? 0 : 1 + random.Below(255);
  return changes;
}

TEST(Snapshot, AFewDifferingIdsAreFoundBetweenAnyTwoVersionsWithinABudget) {
  const auto owned = std::make_shared<PageHeap>(0);
  PageHeap& heap = *owned;
  Random random(3);
  std::vector<Version> versions = {Edit(heap, 8, {}, RandomChanges(random, 20'000, 30'000, 0))};
  for (const size_t count : {1, 50, 5000, 3})
    versions.push_back(Edit(heap, 8, versions.back(), RandomChanges(random, count, 40'000, 30)));
  versions.push_back(Edit(heap, 8, versions[1], RandomChanges(random, 9, 40'000, 30)));  // a fork
  versions.push_back(Edit(heap, 8, {}, versions[2].values));                             // a rebuild
  const auto with_digest = [](const Version& version) {
    Digest digest;
    for (const auto& [id, value] : version.values) digest.Add(id, std::vector(8, value).data(), 8);
    const_cast<Digest&>(version.snapshot->digest()) = digest;  // NOLINT: Edit keeps none
  };
  std::ranges::for_each(versions, with_digest);
  for (const Version& from : versions) {
    for (const Version& to : versions) {
      std::vector<std::pair<uint64_t, uint8_t>> differing;
      std::ranges::set_symmetric_difference(from.values, to.values, std::back_inserter(differing));
      std::set<uint64_t> expected;
      for (const auto& [id, value] : differing) expected.insert(id);
      DifferenceBudget budget{.ids = expected.size(), .rows = 100'000};
      const Result<std::vector<uint64_t>> ids = FewDifferingIds(*to.snapshot, *from.snapshot, budget);
      ASSERT_TRUE(ids.ok()) << ids.status().ToString();
      EXPECT_EQ(std::set(ids->begin(), ids->end()), expected);
      if (expected.empty()) continue;
      budget = {.ids = expected.size() - 1, .rows = 100'000};
      EXPECT_EQ(FewDifferingIds(*to.snapshot, *from.snapshot, budget).status().code(), Code::kTooLarge);
    }
  }
  DifferenceBudget budget{.ids = 10, .rows = 1000};
  EXPECT_EQ(FewDifferingIds(*versions.back().snapshot, *versions[2].snapshot, budget).status().code(),
            Code::kTooLarge);
  // A list that does not account for the digests is not given.
  ++const_cast<Digest&>(versions[1].snapshot->digest()).checksum;  // NOLINT
  budget = {.ids = 10, .rows = 100'000};
  EXPECT_EQ(FewDifferingIds(*versions[1].snapshot, *versions[0].snapshot, budget).status().code(),
            Code::kCorrupt);
}

// Gathers the IDs below `id_range` from each version, in one call of short sections.
void ExpectGather(std::span<const Version> versions, uint32_t id_range, GatherLoop loop) {
  constexpr uint32_t kSectionIds = 11;
  std::vector<TableView> views;
  for (const Version& version : versions) views.push_back(version.snapshot->view());
  std::vector<CallSection> sections;
  std::vector<uint64_t> ids;
  std::vector<std::byte> expected_rows;
  std::vector<RowStatus> expected_statuses;
  for (uint64_t first = 0; first < id_range; first += kSectionIds) {
    for (uint32_t table = 0; table < versions.size(); ++table) {
      sections.push_back({table, kSectionIds});
      for (uint64_t id = first; id < first + kSectionIds; ++id) {
        const auto found = versions[table].values.find(id);
        const uint8_t value = found != versions[table].values.end() ? found->second : 0;
        ids.push_back(id);
        expected_rows.insert(expected_rows.end(), views[table].row_bytes, std::byte{value});
        expected_statuses.push_back(value != 0 ? RowStatus::kFound : RowStatus::kMissing);
      }
    }
  }
  for (const Pace pace : kPaces) {
    std::vector rows(expected_rows.size(), std::byte{1});
    std::vector statuses(ids.size(), RowStatus::kUnavailable);
    ASSERT_TRUE(Gatherer(views, loop).Gather(sections, ids, rows.data(), statuses.data(), pace));
    ASSERT_TRUE(statuses == expected_statuses);
    ASSERT_TRUE(rows == expected_rows);
  }
}

void ExpectDifference(const Version& target, const Version& base) {
  Values differing;
  std::ranges::set_symmetric_difference(target.values, base.values,
                                        std::inserter(differing, differing.end()));
  std::vector<uint64_t> ids = *DifferingIds(*target.snapshot, base.snapshot.get());
  std::ranges::sort(ids);
  ASSERT_TRUE(std::ranges::equal(ids, differing, {}, {}, &Values::value_type::first));
}

TEST(Snapshot, VersionsThatBranchGrowAndShrinkAgreeWithPlainMapsEvenWhenMemoryRunsOut) {
  constexpr uint32_t kIdRange = 9000;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    Random random(seed);
    const auto heap = std::make_shared<PageHeap>(0, seed);
    std::vector<Version> versions = {Edit(*heap, 4, {}, {})};
    for (int step = 0; step < 80 && !HasFailure(); ++step) {
      SCOPED_TRACE(Cat("seed ", seed, ", step ", step));
      const Version& base = random.Below(4) == 0 ? versions[random.Below(versions.size())] : versions.back();
      heap->set_limit_bytes(random.Below(4) == 0 ? heap->used_bytes() + random.Below(40'000) : 0);
      Version next = Edit(*heap, 4, base,
                          RandomChanges(random, random.Below(kIdRange >> random.Below(8)), kIdRange,
                                        step % 40 < 25 ? 20 : 80));
      if (next.snapshot != nullptr) versions.push_back(std::move(next));
      if (versions.size() > 3) versions.erase(versions.begin() + random.Below(3));
      ExpectGather(versions, kIdRange, BestGatherLoop());
      ExpectDifference(versions.back(), versions.front());
    }
    versions.clear();
    EXPECT_EQ(heap->used_bytes(), 0);
  }
}

TEST(Snapshot, ExactlyTheSlotsThatNoVersionNamesAreFreeInWhateverOrderSmallDeltasRetire) {
  constexpr uint32_t kIdRange = 600;
  Random random(1);
  const auto heap = std::make_shared<PageHeap>(0, 1);
  std::vector<Version> versions = {Edit(*heap, 4, {}, RandomChanges(random, kIdRange, kIdRange, 0))};
  int known_edits = 0;
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    const Version& base = random.Below(4) == 0 ? versions[random.Below(versions.size())] : versions.back();
    const_cast<Digest&>(base.snapshot->digest()).rows = base.values.size();  // NOLINT: Edit keeps none
    Version next = Edit(*heap, 4, base, RandomChanges(random, random.Below(60), kIdRange, 20));
    const Snapshot::Edit* edit = next.snapshot->EditOf(*base.snapshot);
    known_edits += edit != nullptr ? 1 : 0;
    if (edit != nullptr && !edit->displaced.empty() && step % 7 == 0)
      const_cast<SlotNumber&>(edit->displaced[0]) ^= 1U << (step % 32);  // NOLINT: a flipped bit
    versions.push_back(std::move(next));
    if (versions.size() > 6) versions.erase(versions.begin() + (step % 2 == 0 ? 0 : random.Below(7)));
    std::set<const std::byte*> named;
    for (const Version& version : versions) {
      for (const auto& [id, value] : version.values) named.insert(version.snapshot->Find(id));
    }
    ASSERT_EQ(versions[0].snapshot->arena().UsedSlots(), named.size()) << step;
    ExpectGather(versions, kIdRange, BestGatherLoop());
  }
  EXPECT_GT(known_edits, 200);
}

TEST(Snapshot, IdsThatComeAndGoForEverTakeNoMoreMemory) {
  constexpr uint64_t kRows = 1100;
  constexpr uint64_t kTurnover = 100;
  const auto heap = std::make_shared<PageHeap>(0);
  Version version;
  uint64_t settled_bytes = 0;
  for (uint64_t first = 0; first < 300 * kTurnover; first += kTurnover) {
    Values changes;
    for (uint64_t id = first; id < first + kTurnover; ++id) {
      changes[id] = 0;
      changes[id + kRows] = 1;
    }
    version = Edit(*heap, 64, version, changes);
    if (first == 20 * kTurnover) settled_bytes = heap->used_bytes();
  }
  EXPECT_LE(heap->used_bytes(), settled_bytes + IndexPage::BytesFor(IndexPage::kMostBuckets));
  ExpectGather({&version, 1}, 320 * kTurnover, BestGatherLoop());
}

// Each delta's new rows take an extent of their own, until the labels need more bits for the extents.
TEST(Snapshot, VersionsWithLongAndShortTagsAreReadSideBySide) {
  constexpr uint64_t kDeltaRows = 60;
  const auto heap = std::make_shared<PageHeap>(0);
  std::vector<Version> versions(2);
  uint64_t rows = 0;
  for (bool changed = false; !changed;) {
    Values changes = {{rows / 2, 1 + rows % 200}};
    for (const uint64_t end = rows + kDeltaRows + rows / 30; rows < end; ++rows)
      changes[rows] = 1 + rows % 255;
    versions[0] = std::exchange(versions[1], Edit(*heap, 4, versions[1], changes));
    if (versions[0].snapshot == nullptr ||
        versions[0].snapshot->view().mask == versions[1].snapshot->view().mask)
      continue;
    changed = true;
    ExpectGather(versions, rows + 100, BestGatherLoop());
    ExpectDifference(versions[1], versions[0]);
  }
  // The slots of the dropped version are used again, and none of the other's.
  versions[0] = {};
  Random random(1);
  versions[0] = Edit(*heap, 4, versions[1], RandomChanges(random, 2000, rows, 10));
  ExpectGather(versions, rows, BestGatherLoop());
}

TEST(Snapshot, ATableOfSeveralExtentsIsIndexedInSevenBytesARow) {
  constexpr uint32_t kRows = kExtentSlots + 5000;
  Values values;
  for (uint64_t id = 0; id < kRows; ++id) values[id] = 1 + id % 255;
  const auto heap = std::make_shared<PageHeap>(0);
  const Version version = Edit(*heap, 4, {}, values);
  EXPECT_LT(heap->used_bytes(), kRows * (SlotBytes(4) + 7));
  ExpectGather({&version, 1}, kRows + 100, BestGatherLoop());
}

TEST(Snapshot, EveryLoopThatThisProcessorHasGathersEveryRowSize) {
  constexpr uint32_t kIdRange = 2500;
  Random random(1);
  const auto heap = std::make_shared<PageHeap>(0);
  std::vector<Version> tables;
  for (const uint32_t row_bytes : {1, 16, 32, 47, 64, 100, 128, 191, 192, 256, 1500}) {
    tables.push_back(Edit(*heap, row_bytes, {}, RandomChanges(random, 1800, kIdRange, 0)));
  }
  for (const GatherLoop loop :
       {GatherLoop::kPortable, GatherLoop::kSse2, GatherLoop::kAvx2, GatherLoop::kAvx512}) {
    if (loop > BestGatherLoop()) break;
    ExpectGather(tables, kIdRange, loop);
    for (const Version& table : tables) ExpectGather({&table, 1}, kIdRange, loop);
    for (const uint32_t few_ids : {1, 100, 400}) {
      for (const Version& table : tables) ExpectGather({&table, 1}, few_ids, loop);
    }
  }
}

}  // namespace
}  // namespace sheaf
