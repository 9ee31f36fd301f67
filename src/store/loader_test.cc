#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/test_memory_limit.h"
#include "store/page_heap.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr size_t kRows = 70'000;
constexpr uint32_t kRowBytes = 256;

Change Delta(uint64_t seed) {
  Change change = Fill(TableAction::kPatch, seed, 500, kRowBytes, 10, 150);  // The last IDs are new.
  change.deletes = {seed, 5'000'000};
  return change;
}

// Only the last of three versions is left, so its table is loaded from three layers at once.
TEST(Loader, SharesOneLargeTableAmongThreads) {
  Node node({.threads = 4});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  Node fetched({.threads = 4});
  ASSERT_OK(Fetch(node, fetched, 1, 0, 100'000));
  for (const uint64_t version : {2, 3}) {
    ASSERT_OK(fetched.Publish(version, version - 1, {{"t", Delta(version)}}));
    fetched.Drop(version - 1);
  }
  std::atomic<int> reads = 0;
  fetched.env.on_read = [&] { ++reads; };
  EXPECT_THAT(fetched.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(fetched.ServesAll());
  EXPECT_LT(reads, 40);  // for 185 chunks
}

TEST(Loader, UsesNoThreadsForWhichTheTablesLeaveNoRoom) {
  Node node({.threads = 4});
  const Change half = Fill(TableAction::kReplace, 1, kRows / 2, kRowBytes);
  ASSERT_OK(node.Publish(1, 0, {{"a", half}, {"b", half}}));
  node.store->Unload(Key(1));
  const TestMemoryLimit container(32);
  const std::thread::id own = std::this_thread::get_id();
  node.env.on_read = [&] { EXPECT_EQ(std::this_thread::get_id(), own); };
  EXPECT_THAT(node.store->Reload(std::array{Key(1)}), testing::SizeIs(1));
}

TEST(Loader, TriesAgainAloneIfItsThreadsLeftNoRoom) {
  constexpr int kReadsToOpenASegment = 2;
  Node node({.threads = 4});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  node.store->Unload(Key(1));
  const TestMemoryLimit container(128);
  std::atomic<int> reads = 0;
  node.env.on_read = [&] { TestMemoryLimit::Set(128, reads++ < kReadsToOpenASegment ? 128 : 0); };
  EXPECT_THAT(node.store->Reload(std::array{Key(1)}), testing::SizeIs(1));
}

TEST(Loader, AFullNodeLoadsThoughThatTakesALittleMoreButNotIntoTheMargin) {
  const TestMemoryLimit container(32, /*used_mebibytes=*/11);
  Node node({.memory_limit_bytes = 32 << 20});
  const Changes changes = {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}};
  EXPECT_EQ(node.Publish(1, 0, changes).code(), Code::kNoSpace);
  TestMemoryLimit::Set(32, 9);
  ASSERT_OK(node.Publish(2, 0, changes));
  node.store.reset();
  TestMemoryLimit::Set(32, 11);
  EXPECT_THAT(node.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(Matches(node.store->Find(Key(2)), node.models.at(2)));
  node.store.reset();
  TestMemoryLimit::Set(32, 12);
  EXPECT_THAT(node.Restart().lost, testing::ElementsAre(Key(2)));
}

// Open, so this is expected to fail: journal/bugs/full-node-cannot-reload-its-rows.md.
TEST(Loader, KnownGapRowsThatAnEarlierReleaseAdmittedLoadIfTheContainerHoldsThem) {
  Node node({.memory_limit_bytes = PageHeap::kDefaultLimit});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  node.store.reset();
  const TestMemoryLimit container(32, /*used_mebibytes=*/12);
  const size_t lost = node.Restart().lost.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0U), "lost");
}

TEST(Loader, NoLimitLetsRowsTakeTheRoomThatLoadingThemNeeds) {
  const TestMemoryLimit container(20);
  Node node({.memory_limit_bytes = 20 << 20});
  ASSERT_LT(MemoryForRows(kRows, kRowBytes), UsableMemory());
  EXPECT_EQ(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}).code(),
            Code::kNoSpace);
}

// Both branches have replaced rows of their retired base, whose memory later deltas have used.
TEST(Loader, AFullNodeLoadsBranchesWithoutTheRowsThatNoneHas) {
  constexpr size_t kReplaced = kRows / 4;
  constexpr size_t kSteps = 10;
  const TestMemoryLimit container(28);
  Node node({.memory_limit_bytes = 28 << 20});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  Change held = Fill(TableAction::kPatch, 2, kReplaced, kRowBytes);
  held.deletes = {kRows - 1};
  ASSERT_OK(node.Publish(2, 1, {{"t", held}}));
  for (uint64_t step = 0, base = 1; step < kSteps; base = 3 + step++) {
    Change change = Fill(TableAction::kPatch, 3, kReplaced / kSteps, kRowBytes, step, kSteps);
    change.deletes = {kRows - 2 - step};
    ASSERT_OK(node.Publish(3 + step, base, {{"t", change}}));
    node.Drop(base);
  }
  EXPECT_THAT(node.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

TEST(Loader, ACopyThatComesBackNeedsRoomOnlyForWhatItsRelativeLacks) {
  const TestMemoryLimit container(24);
  Node node({.memory_limit_bytes = 24 << 20});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  for (const uint64_t version : {2, 3}) ASSERT_OK(node.Publish(version, 1, {{"t", Delta(version)}}));
  for (const uint64_t version : {1, 2, 3}) {
    node.store->Unload(Key(version));
    EXPECT_THAT(node.store->Reload(std::array{Key(version)}), testing::SizeIs(1)) << version;
    ASSERT_TRUE(node.ServesAll());
    if (version == 1) node.Drop(1);
  }
}

// Open: journal/bugs/reload-takes-more-memory.md.
TEST(Loader, KnownGapOlderVersionsThatComeBackTakeNoMoreMemoryThanBefore) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
  std::vector<CopyKey> older;
  for (uint64_t version = 1; version < 10; ++version) {
    const Change delta = Fill(TableAction::kPatch, version + 1, kRows / 20, kRowBytes, version * kRows / 20);
    ASSERT_OK(node.Publish(version + 1, version, {{"t", delta}}));
    older.push_back(Key(version));
  }
  const uint64_t before = node.store->usage().memory_bytes;
  for (const CopyKey& key : older) node.store->Unload(key);
  ASSERT_THAT(node.store->Reload(older), testing::SizeIs(older.size()));
  ASSERT_TRUE(node.ServesAll());
  const uint64_t after = node.store->usage().memory_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(after, before * 11 / 10), "after");
}

TEST(Loader, TakesALargeTableWithRepeatedRowsAndNoticesDamageInIt) {
  Node node;
  const Changes changes = {{"t", Fill(TableAction::kReplace, 1, 5000, kRowBytes)}};
  const std::vector<RecordBatch> twice(2, Batch("t", changes.at("t")));
  node.models[1] = Apply({}, changes);
  ASSERT_OK(node.store->BeginDraft(Key(1), 0));
  ASSERT_OK(node.store->Append(Key(1), "w", 0, twice));
  ASSERT_OK(
      node.store->Seal({Key(1), 1, {}, Key(1), SealTables(node.models[1], changes), {Tally("w", twice)}}));
  EXPECT_THAT(node.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(node.ServesAll());
  node.env.Corrupt("segment-1", 1'000'000);
  EXPECT_THAT(node.Restart().lost, testing::ElementsAre(Key(1)));
}

TEST(Loader, ServesTheFirstCopyBeforeItReadsAnUnrelatedOne) {
  Node node;
  for (const uint64_t version : {1, 2})
    ASSERT_OK(node.Publish(version, 0, {{"t", Fill(TableAction::kReplace, version, 1000, kRowBytes)}}));
  ASSERT_OK(node.Publish(3, 2, {{"t", Delta(3)}}));
  node.Restart();
  const uint64_t memory_bytes = node.store->usage().memory_bytes;
  node.store.reset();

  node.env.FailReadsOf("segment-1", true);
  node.store = *ShardStore::OpenFirst(node.env, node.options, std::array{Key(3)});
  EXPECT_TRUE(Matches(node.store->Find(Key(3)), node.models[3]));
  node.env.FailReadsOf("segment-1", false);
  node.env.FailReadsOf("segment-2", true);  // It is not read twice.
  EXPECT_THAT(node.store->LoadRest().findings, testing::IsEmpty());
  EXPECT_EQ(node.store->Find(Key(1)), nullptr);
  node.store->ShowRest();
  EXPECT_TRUE(node.ServesAll());
  EXPECT_EQ(node.store->usage().memory_bytes, memory_bytes);
}

}  // namespace
}  // namespace sheaf::store_test
