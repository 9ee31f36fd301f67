// A node's memory and disk depend on the versions that it holds, and not on how it came by them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "base/test_memory_limit.h"
#include "store/page_heap.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr auto kReplace = TableAction::kReplace;
constexpr auto kPatch = TableAction::kPatch;

constexpr size_t kRows = 5000;
constexpr uint32_t kRowBytes = 256;

TEST(Footprint, ARestartLoadsWhatBranchesShareOnceThoughTheyParted) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, kRows * 7 / 10, kRowBytes)}}));
  for (uint64_t number = 3; number < 8; ++number)
    ASSERT_OK(node.Publish(number, 2, {{"t", Fill(kPatch, number, 50, kRowBytes, number, 100)}}));
  node.Drop(2);
  const uint64_t before = node.store->usage().memory_bytes;
  node.Restart();
  EXPECT_TRUE(node.ServesAll());
  EXPECT_LT(node.store->usage().memory_bytes, before * 11 / 10);
}

TEST(Footprint, OlderVersionsThatComeBackShareTheirRowsWithEachOther) {
  constexpr uint64_t kNewest = 21;
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  std::vector<CopyKey> older;
  for (uint64_t number = 2; number <= kNewest; ++number) {
    ASSERT_OK(
        node.Publish(number, number - 1, {{"t", Fill(kPatch, number, kRows / 50, kRowBytes, number, 50)}}));
    older.push_back(Key(number - 1));
  }
  const uint64_t before = node.store->usage().memory_bytes;
  for (const CopyKey& key : older) node.store->Unload(key);
  EXPECT_THAT(node.store->Reload(older), testing::SizeIs(older.size()));
  EXPECT_TRUE(node.ServesAll());
  EXPECT_LT(node.store->usage().memory_bytes, before * 3 / 2);
}

TEST(Footprint, AVersionThatComesBackSharesTheRowsOfANearDescendantAndNotOfADistantAncestor) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, kRows / 2, kRowBytes)}}));
  ASSERT_OK(node.Publish(3, 2, {{"t", Fill(kPatch, 3, kRows / 100, kRowBytes)}}));
  const uint64_t before = node.store->usage().memory_bytes;
  node.store->Unload(Key(2));
  EXPECT_THAT(node.store->Reload(std::array{Key(2)}), testing::SizeIs(1));
  EXPECT_TRUE(node.ServesAll());
  EXPECT_LT(node.store->usage().memory_bytes, before * 11 / 10);
}

// Slots and indexes come from elsewhere.
size_t BytesFromMalloc() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(Footprint, ARestartDoesNotHoldATablesIdsBesideItsRows) {
  constexpr size_t kShortRows = 200'000;
  Node source;
  ASSERT_OK(source.Publish(1, 0, {{"t", Fill(kReplace, 1, kShortRows, 1)}}));
  Node node;
  ASSERT_OK(Fetch(source, node, 1, 0, 20'000));
  node.store.reset();
  const size_t before = BytesFromMalloc();
  size_t at_last_read = 0;
  node.env.on_read = [&] { at_last_read = BytesFromMalloc(); };
  node.Restart();
  ASSERT_NE(node.store->Find(Key(1)), nullptr);
  EXPECT_LT(at_last_read, before + 8 * kShortRows);
}

// The most that `work` has taken from malloc at any read of the disk beyond what it had at the first.
size_t PeakOfMalloc(Node& node, const std::function<void()>& work) {
  std::optional<size_t> first;
  size_t peak = 0;
  node.env.on_read = [&] {
    if (!first) first = BytesFromMalloc();
    peak = std::max(peak, BytesFromMalloc());
  };
  work();
  node.env.on_read = nullptr;
  return peak - first.value_or(0);
}

Status PublishDeletes(Node& node, uint64_t number, uint64_t count) {
  constexpr uint64_t kPerBatch = 10'000;
  std::vector<RecordBatch> batches;
  Change change{kPatch, kRowBytes};
  for (uint64_t id = 0; id < count; ++id) {
    change.deletes.push_back(kRows + id);
    if (change.deletes.size() == kPerBatch)
      batches.push_back(Batch("t", std::exchange(change, {kPatch, kRowBytes})));
  }
  SHEAF_TRY(node.store->BeginDraft(Key(number), 0));
  SHEAF_TRY(node.store->Append(Key(number), "w", 0, batches));
  const std::vector<SealTable> tables = SealTables(node.models.at(1), {{"t", change}});
  return node.store->Seal({Key(number), number, Key(1), Key(number), tables, {Tally("w", batches)}}).status();
}

TEST(Footprint, ALongListOfDeletesTakesLittleMemoryAndIsChargedForIt) {
  constexpr uint64_t kLimitBytes = 6'000'000;
  Node node({.memory_limit_bytes = kLimitBytes});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  EXPECT_LT(PeakOfMalloc(node, [&] { ASSERT_OK(PublishDeletes(node, 2, 1'000'000)); }), kLimitBytes / 2);
  node.store.reset();
  EXPECT_LT(PeakOfMalloc(node, [&] { node.Restart(); }), kLimitBytes / 2);
  EXPECT_TRUE(Matches(node.store->Find(Key(2)), node.models.at(1)));
  EXPECT_EQ(PublishDeletes(node, 3, 3'000'000).code(), Code::kNoSpace);
}

TEST(Footprint, AFullNodeLoadsTheIdsOfItsDeltasWithinItsContainer) {
  Node node({.memory_limit_bytes = PageHeap::kDefaultLimit});
  Node source;
  ASSERT_OK(source.Publish(1, 0, {{"t", Fill(kReplace, 1, 10, 104)}}));
  ASSERT_OK(source.Publish(2, 1, {{"t", Fill(kPatch, 2, 158'000, 104)}}));
  for (const uint64_t number : {1, 2}) ASSERT_OK(Fetch(source, node, number, number - 1, 20'000));
  node.Drop(1);
  source.store.reset();
  node.store.reset();
  const TestMemoryLimit container(20);
  const size_t unused_margin = ServerLimits().memory_bytes - RoomToReturn();
  const size_t before = BytesFromMalloc();
  bool fitted = true;
  node.env.on_read = [&] { fitted &= BytesFromMalloc() <= before + RoomToReturn() + unused_margin; };
  node.Restart();
  node.env.on_read = nullptr;
  EXPECT_TRUE(fitted);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Footprint, ASweepDoesNotHoldAllOfATablesIds) {
  constexpr size_t kShortRows = 400'000;
  Node source;
  ASSERT_OK(source.Publish(1, 0, {{"t", Fill(kReplace, 1, kShortRows, 1)}}));
  Node node;
  ASSERT_OK(Fetch(source, node, 1, 0, 20'000));
  node.store->Purge();
  EXPECT_LT(PeakOfMalloc(node, [&] { ASSERT_OK(node.Settle()); }), 4 * kShortRows);
}

TEST(Footprint, ARestartKeepsNoIndexOfTheVersionsFromWhichHeldOnesBranched) {
  constexpr size_t kShortRows = 50'000;
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kShortRows, 8)}}));
  for (uint64_t trunk = 1; trunk < 17; trunk += 2) {
    for (const uint64_t number : {trunk + 1, trunk + 2})
      ASSERT_OK(node.Publish(number, trunk, {{"t", Fill(kPatch, number, 200, 8, number, 200)}}));
    node.Drop(trunk);
  }
  const uint64_t before = node.store->usage().memory_bytes;
  node.Restart();
  EXPECT_LE(node.store->usage().memory_bytes, before);
}

TEST(Footprint, LoadsAndSweepsOpenFewFilesHoweverManySegmentsThereAre) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"a", Fill(kReplace, 1, 10, 8)}, {"b", Fill(kReplace, 1, 10, 8)}}));
  for (uint64_t number = 2; number < 100; ++number) {
    ASSERT_OK(node.Publish(number, number - 1,
                           {{number % 2 == 0 ? "a" : "b", Fill(kPatch, number, 1, 8, number)}}));
    node.Drop(number - 1);
  }
  node.Restart();
  ASSERT_OK(node.Settle());
  EXPECT_TRUE(node.ServesAll());
  EXPECT_LE(node.env.MostOpenFiles(), 12);
}

TEST(Footprint, TheSlotsOfAnOldPinGoBackOnceItIsDropped) {
  const uint64_t version_bytes = MemoryForRows(kRows, kRowBytes);
  Node node({.memory_limit_bytes = version_bytes * 5 / 2});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  for (uint64_t number = 2; number < 20; ++number) {
    ASSERT_OK(
        node.Publish(number, number - 1, {{"t", Fill(kPatch, number, kRows / 20, kRowBytes, number, 20)}}));
    if (number > 3) node.Drop(number - 2);
  }
  CopyHandle slow_reader = node.store->Find(Key(19));
  node.Drop(1);
  ASSERT_OK(node.Settle());
  EXPECT_TRUE(Matches(std::exchange(slow_reader, nullptr), node.models.at(19)));
  ASSERT_OK(node.Settle());
  EXPECT_LT(node.store->usage().memory_bytes, version_bytes * 5 / 4);
  ASSERT_OK(node.Publish(
      20, 19, {{"other", Fill(kReplace, 1, kRows, kRowBytes)}, {"t", Fill(kPatch, 20, 300, kRowBytes)}}));
  EXPECT_TRUE(node.ServesAll());
  EXPECT_THAT(node.ScrubPass(1 << 20).findings, testing::IsEmpty());
}

TEST(Footprint, TheSlotsThatABurstOfDeltasLeftServeADeltaAfterARebuild) {
  for (uint64_t burst = 2; burst < 8; ++burst) {
    Node node({.memory_limit_bytes = MemoryForRows(kRows, kRowBytes) * 223 / 100});
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
    uint64_t last = 1;
    const auto publish = [&](TableAction action, size_t one_in) {
      ++last;
      return node.Publish(last, last - 1,
                          {{"t", Fill(action, last, kRows / one_in, kRowBytes, last, one_in)}});
    };
    for (uint64_t delta = 0; delta < burst; ++delta) ASSERT_OK(publish(kPatch, 20));
    for (uint64_t number = 1; number < last - 1; ++number) node.Drop(number);
    ASSERT_OK(publish(kReplace, 1)) << burst;
    node.Drop(last - 2);
    ASSERT_OK(node.Settle());
    CopyHandle reader = node.store->Find(Key(last - 1));
    if (!node.store->BeginDraft(Key(last + 1), MemoryForRows(kRows / 20, kRowBytes)).ok()) {
      EXPECT_TRUE(node.store->usage().awaits_readers);
    }
    node.store->CloseDraft(Key(last + 1));
    reader = nullptr;
    ASSERT_OK(publish(kPatch, 20)) << burst;
    EXPECT_TRUE(node.ServesAll());
    EXPECT_THAT(node.ScrubPass(1 << 20).findings, testing::IsEmpty());
  }
}

TEST(Footprint, ADeltaThatIsSealedAndThenAbortedLeavesItsRoomToOtherTables) {
  Node node({.memory_limit_bytes = MemoryForRows(kRows, kRowBytes) * 3 / 2});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, kRows / 3, kRowBytes)}}));
  node.Drop(2);
  ASSERT_OK(node.Publish(3, 1, {{"other", Fill(kReplace, 3, kRows / 3, kRowBytes)}}));
  EXPECT_TRUE(node.ServesAll());
}

TEST(Footprint, TheSlotsThatLargeDeltasLeftServeDeltasAndRebuilds) {
  Node node({.memory_limit_bytes = MemoryForRows(kRows, kRowBytes) * 7 / 2});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  for (uint64_t number = 2; number < 10; ++number) {
    const TableAction action = number % 4 == 0 ? kReplace : kPatch;
    ASSERT_OK(node.Publish(number, number - 1, {{"t", Fill(action, number, kRows, kRowBytes, number)}}))
        << number;
    node.Drop(number - 2);
    ASSERT_OK(node.Settle());
    ASSERT_TRUE(node.ServesAll());
  }
  EXPECT_THAT(node.ScrubPass(1 << 20).findings, testing::IsEmpty());
  EXPECT_EQ(node.Publish(10, 9, {{"other", Fill(kReplace, 1, 2 * kRows, kRowBytes)}}).code(), Code::kNoSpace);
}

// Version `number` deletes the IDs that the one before added, and adds as many.
Change Churn(uint64_t number, size_t count, uint32_t row_bytes) {
  constexpr uint64_t kFirstPassingId = 1'000'000;
  Change change = Fill(kPatch, number, count, row_bytes, kFirstPassingId + number * count);
  for (size_t i = 0; i < count; ++i) change.deletes.push_back(kFirstPassingId + (number - 1) * count + i);
  return change;
}

TEST(Footprint, DeletesThatHideNothingLeaveTheDiskAlsoBehindAPinnedVersion) {
  constexpr size_t kStaying = 16'000;
  constexpr size_t kPassing = 4000;
  for (const bool pinned : {false, true}) {
    Node node;
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kStaying, 8)}}));
    for (uint64_t number = 2; number < 30; ++number) {
      Change change = Churn(number, kPassing, 8);
      change.deletes.push_back(number);
      ASSERT_OK(node.Publish(number, number - 1, {{"t", change}}));
      if (number > 2 || !pinned) node.Drop(number - 1);
      ASSERT_OK(node.Settle());
      ASSERT_LT(node.env.TotalBytes(), (kStaying + kPassing) * 16 * 2) << number;
    }
    node.Restart();
    EXPECT_TRUE(node.ServesAll());
  }
}

TEST(Footprint, ASweepBeginsAtTheNodesOwnShareOfDeadRows) {
  for (const auto& [dead_share, deltas] : {std::pair(0.17, 4), {0.22, 5}, {0.28, 6}}) {
    Node node({.dead_share = dead_share});
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
    uint64_t number = 1;
    for (; node.env.Open("segment-1").ok() && number < 10; ++number) {
      ASSERT_OK(node.Publish(number + 1, number,
                             {{"t", Fill(kPatch, number + 1, kRows / 20, kRowBytes, number, 20)}}));
      node.Drop(number);
      ASSERT_OK(node.Settle());
    }
    EXPECT_EQ(number - 1, deltas) << dead_share;
    EXPECT_TRUE(node.ServesAll());
  }
}

TEST(Footprint, ASweepEndsThoughASmallTableIsPublishedAtEachOfItsSteps) {
  constexpr size_t kLongRows = 1500;
  constexpr uint32_t kLongRowBytes = 8000;
  for (const TableAction action : {kReplace, kPatch}) {
    Node node;
    ASSERT_OK(node.Publish(
        1, 0, {{"large", Fill(kReplace, 1, kLongRows, kLongRowBytes)}, {"small", Fill(kReplace, 1, 10, 4)}}));
    uint64_t number = 1;
    const auto publish = [&](const Changes& changes) {
      ++number;
      ASSERT_OK(node.Publish(number, number - 1, changes));
      node.Drop(number - 1);
    };
    for (const size_t rows : {900, 800, 700}) publish({{"large", Fill(kPatch, number, rows, kLongRowBytes)}});
    for (int step = 0; step < 25; ++step) {
      publish({{"small", Fill(action, number, 10, 4)}});
      ASSERT_OK(node.store->Maintain());
    }
    EXPECT_LT(node.env.TotalBytes(), kLongRows * kLongRowBytes * 3 / 2);
    node.Restart();
    EXPECT_TRUE(node.ServesAll());
  }
}

// As on full processors, where the two take turns on the store's thread.
TEST(Footprint, ASweepKeepsUpThoughItGetsOneTurnForEachDelta) {
  constexpr size_t kLongRows = 2000;
  constexpr uint32_t kLongRowBytes = 16'000;
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kLongRows, kLongRowBytes)}}));
  node.env.SetCapacity(kLongRows * kLongRowBytes * 23 / 10);
  for (uint64_t number = 2; number < 24; ++number) {
    ASSERT_OK(node.Publish(number, number - 1,
                           {{"t", Fill(kPatch, number, kLongRows / 20, kLongRowBytes, number % 20, 20)}}));
    node.Drop(number - 1);
    ASSERT_OK(node.store->Maintain());
  }
  EXPECT_TRUE(node.ServesAll());
}

// While its file was away, its memory went to another version.
TEST(Footprint, ACopyThatWouldPassTheContainersLimitStaysOnDiskUntilThereIsRoom) {
  const TestMemoryLimit container(4);
  Node node({.memory_limit_bytes = PageHeap::kDefaultLimit});
  ASSERT_OK(node.Publish(1, 0, {{"a", Fill(kReplace, 1, 2 * kRows, kRowBytes)}}));
  ASSERT_OK(node.env.Rename("segment-1", "away"));
  ASSERT_THAT(node.Restart().lost, testing::ElementsAre(Key(1)));
  ASSERT_OK(node.Publish(2, 0, {{"b", Fill(kReplace, 2, 2 * kRows, kRowBytes)}}));
  ASSERT_OK(node.env.Rename("away", "segment-1"));
  EXPECT_THAT(node.store->Reload(std::array{Key(1)}), testing::IsEmpty());
  EXPECT_THAT(node.Restart().lost, testing::SizeIs(1));
  EXPECT_LT(node.store->usage().memory_bytes, ServerLimits().memory_bytes);

  TestMemoryLimit::Set(6);  // Its default limit is still too low for both.
  EXPECT_THAT(node.store->Reload(std::array{Key(1), Key(2)}), testing::SizeIs(1));
  EXPECT_THAT(node.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

TEST(Footprint, ASweepOfManyTablesReadsEachSegmentsIndexOnce) {
  constexpr uint64_t kTables = 200;
  constexpr uint64_t kVersions = 8;
  Node node;
  for (uint64_t number = 1; number <= kVersions; ++number) {
    Changes changes;
    for (uint64_t table = 0; table < kTables; ++table)
      changes[Cat("t", table)] = Fill(number == 1 ? kReplace : kPatch, number, number == 1 ? 20 : 10, 64);
    ASSERT_OK(node.Publish(number, number - 1, changes));
    node.Drop(number - 1);
  }
  // A layer takes one read to survey. Opening its segment for it would add two.
  node.env.FailReadsAfter(kTables * kVersions * 2);
  ASSERT_OK(node.Settle());
  EXPECT_LT(node.Segments().size(), kVersions);
}

TEST(Footprint, AFullDiskIsSweptThoughEachRefusedDraftAsksForAPurge) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, kRowBytes)}}));
  uint64_t number = 1;
  for (; number < 40; ++number) {
    ASSERT_OK(node.Publish(number + 1, number, {{"t", Churn(number, kRows / 20, kRowBytes)}}));
    node.Drop(number);
  }
  const uint64_t full = node.env.TotalBytes();
  node.env.SetCapacity(full + kRows / 10 * kRowBytes);
  for (int round = 0; round < 10; ++round) {
    node.store->Purge();
    std::ignore = node.Settle();
  }
  EXPECT_LT(node.env.TotalBytes(), full / 2);
  EXPECT_TRUE(node.ServesAll());
}

}  // namespace
}  // namespace sheaf::store_test
