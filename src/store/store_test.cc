#include "store/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <set>
#include <thread>

#include "base/file.h"
#include "store/copy_list.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr auto kReplace = TableAction::kReplace;
constexpr auto kPatch = TableAction::kPatch;

// A node with a draft of the table "t", whose rows have two bytes. The parameter is whether it is staged.
class DraftTest : public testing::TestWithParam<bool> {
 protected:
  DraftTest() {
    const ExpectedTable table{.name = "t", .row_bytes = 2, .most_rows = 8};
    SHEAF_CHECK(node_.store->BeginDraft(Key(1), 0, std::span(&table, GetParam() ? 1 : 0)).ok());
  }

  Status Send(const std::string& writer, const Rows& upserts, const std::vector<uint64_t>& deletes = {}) {
    const std::vector<RecordBatch> batches = {Batch("t", {kReplace, 2, upserts, deletes})};
    spec_.writers.push_back(Tally(writer, batches));
    return node_.store->Append(Key(1), writer, 0, batches);
  }
  Result<CopyHandle> Seal() { return node_.store->Seal(spec_, &conflict_); }

  Node node_;
  SealSpec spec_{.key = Key(1), .number = 1, .draft = Key(1), .tables = {{"t", 2, kReplace}}};
  std::optional<Conflict> conflict_;
};

INSTANTIATE_TEST_SUITE_P(Staged, DraftTest, testing::Bool());

TEST_P(DraftTest, AcceptsIdenticalDuplicates) {
  ASSERT_OK(Send("one", {{7, "aa"}, {8, "bb"}}));
  ASSERT_OK(Send("two", {{7, "aa"}}));
  EXPECT_TRUE(Matches(*Seal(), {{"t", {2, {{7, "aa"}, {8, "bb"}}}}}));
}

TEST(StoreTest, ADraftThatIsShortOfMemoryFirstAsksForDroppedCopiesBack) {
  constexpr uint32_t kRows = 10000;
  const uint64_t share = MemoryForRows(kRows, 64);
  CopyHandle lent;
  MemoryEnv env;
  const auto store = *ShardStore::Open(
      env, {.memory_limit_bytes = share * 3 / 2, .make_room = [&] { lent.reset(); }}, nullptr);
  const std::vector<RecordBatch> batches = {Batch("t", Fill(kReplace, 1, kRows, 64))};
  ASSERT_OK(store->BeginDraft(Key(1), share));
  ASSERT_OK(store->Append(Key(1), "w", 0, batches));
  lent = *store->Seal({.key = Key(1),
                       .number = 1,
                       .draft = Key(1),
                       .tables = {{"t", 64, kReplace}},
                       .writers = {Tally("w", batches)}});
  store->CloseDraft(Key(1));
  store->Drop(Key(1));

  ASSERT_OK(store->BeginDraft(Key(2), share / 4));
  EXPECT_NE(lent, nullptr);
  ASSERT_OK(store->BeginDraft(Key(2), share));
  EXPECT_EQ(lent, nullptr);
}

TEST_P(DraftTest, RefusesTwoRowsForOneIdAndLeavesNothingBehind) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  ASSERT_OK(Send("two", {{7, "ab"}}));
  EXPECT_EQ(Seal().status().ToString(),
            "invalid_argument: table 't': ID 7 has two different rows, from writers 'one' and 'two'");
  EXPECT_EQ(conflict_.value_or(Conflict()).fields(), Conflict({"t", 7, "one", "two"}).fields());
  node_.store->CloseDraft(Key(1));
  EXPECT_EQ(node_.store->Find(Key(1)), nullptr);
  EXPECT_EQ(node_.store->usage().memory_bytes + node_.store->usage().reserved_bytes, 0);
  EXPECT_THAT(node_.Segments(), IsEmpty());
}

TEST_P(DraftTest, RefusesAnUpsertAndADeleteOfOneId) {
  ASSERT_OK(Send("one", {}, {7}));
  ASSERT_OK(Send("two", {{7, "aa"}}));
  EXPECT_THAT(Seal().status().message(),
              HasSubstr("ID 7 is both upserted and deleted, from writers 'one' and 'two'"));
}

TEST_P(DraftTest, RefusesToSealUntilALateBatchHasArrived) {
  const std::vector<RecordBatch> batches = {Batch("t", {kReplace, 2, {{7, "aa"}}})};
  spec_.writers = {Tally("slow", batches)};
  EXPECT_THAT(Seal().status().ToString(),
              AllOf(HasSubstr("corrupt"), HasSubstr("writer 'slow' sent 1 rows")));
  ASSERT_OK(node_.store->Append(Key(1), "slow", 0, batches));
  ASSERT_OK(Seal());
  EXPECT_TRUE(node_.store->Append(Key(1), "slow", 0, batches).ok());
  EXPECT_EQ(node_.store->Append(Key(1), "slow", 1, batches).code(), Code::kConflict);
}

TEST_P(DraftTest, NoticesRowsThatChangedPlacesOnTheWay) {
  ASSERT_OK(Send("one", {{7, "aa"}, {8, "bb"}}));
  spec_.writers = {Tally("one", std::vector{Batch("t", {kReplace, 2, {{7, "bb"}, {8, "aa"}}})})};
  EXPECT_EQ(Seal().status().code(), Code::kCorrupt);
}

TEST_P(DraftTest, RefusesATallyWhenThereIsNoDraft) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  spec_.draft.reset();
  EXPECT_EQ(Seal().status().code(), Code::kCorrupt);
}

TEST_P(DraftTest, RefusesAnUnexpectedDigest) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  spec_.tables[0].expected = Digest{1, 12345};
  EXPECT_EQ(Seal().status().code(), Code::kCorrupt);
  EXPECT_THAT(node_.store->List(), IsEmpty());
}

TEST_P(DraftTest, RefusesRecordsThatDoNotFitTheSpec) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  spec_.tables = {{"t", 4, kReplace}};
  EXPECT_THAT(Seal().status().message(), HasSubstr("rows of 2 bytes for table 't', whose rows have 4"));
  spec_.tables = {{"u", 2, kReplace}};
  EXPECT_THAT(Seal().status().message(), HasSubstr("neither replaces nor patches"));
}

TEST_P(DraftTest, AMalformedBatchChangesNothing) {
  RecordBatch batch = Batch("t", {kReplace, 2, {{7, "aaa"}}});
  EXPECT_EQ(node_.store->Append(Key(1), "one", 0, std::span(&batch, 1)).code(), Code::kInvalidArgument);
  ASSERT_OK(Send("one", {{7, "aa"}}));
  ASSERT_OK(Seal());
}

TEST_P(DraftTest, DoesNotSurviveARestart) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  node_.Restart();
  EXPECT_EQ(Seal().status().code(), Code::kNotFound);
  EXPECT_THAT(node_.Segments(), IsEmpty());
}

TEST_P(DraftTest, StaysFailedAfterAFailedSync) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  node_.env.FailSyncs(true);
  EXPECT_EQ(Seal().status().code(), Code::kIoError);
  node_.env.FailSyncs(false);
  EXPECT_EQ(Seal().status().code(), Code::kIoError);
  EXPECT_THAT(node_.Segments(), IsEmpty());
}

// Another publisher changed "u" after the draft was first sealed.
TEST_P(DraftTest, SealsAgainOnANewerBaseWithoutASecondCopyOfItsRows) {
  ASSERT_OK(Send("one", {{7, "aa"}}));
  const CopyHandle first = *Seal();
  ASSERT_OK(node_.Publish(2, 0, {{"u", Fill(kReplace, 1, 10, 8)}}));
  spec_.key = Key(3);
  spec_.base = Key(2);
  spec_.tables.push_back({"u", 8, TableAction::kCarry});
  EXPECT_EQ((*Seal())->Find(0, 7), first->Find(0, 7));

  node_.models[3] = Apply(node_.models[2], {{"t", {kReplace, 2, {{7, "aa"}}}}});
  node_.Drop(1);
  node_.Drop(2);
  node_.Crash(0);
  EXPECT_TRUE(node_.ServesAll());
}

TEST(Store, RemovesAListThatTheLastProcessDidNotFinish) {
  Node node;
  ASSERT_OK(StageCheckedFile(node.env, kCopyListFileName, "unfinished"));
  node.Restart();
  EXPECT_THAT(*node.env.List(), testing::ElementsAre(kCopyListFileName));
}

TEST(Store, RefusesAPatchThatDoesNotFitItsBase) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 10, 8)}}));
  const auto seal = [&](uint64_t base, const SealTable& table) {
    return node.store->Seal({.key = Key(2), .base = Key(base), .tables = {table}}).status();
  };
  EXPECT_EQ(seal(9, {"t", 8, kPatch}).code(), Code::kNotFound);
  EXPECT_EQ(seal(1, {"t", 4, kPatch}).message(), "table 't': its rows have 8 bytes, not 4");
  EXPECT_EQ(seal(1, {"u", 8, kPatch}).message(), "table 'u': the base has no such table");
}

TEST(Store, AnEmptyTableHasNoId) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", {kReplace, 8}}}));
  const std::vector<uint64_t> probes = {0, 1, 2, ~uint64_t{0}};
  EXPECT_TRUE(Matches(node.store->Find(Key(1)), node.models[1], probes));
}

TEST(Store, ATableIsReplacedByOneOfTheSameSize) {
  for (const size_t rows : {0, 1, 2, 3, 500}) {
    Node node;
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, rows, 8)}}));
    ASSERT_OK(node.Publish(2, 0, {{"t", Fill(kReplace, 2, rows, 24)}}));
    for (uint64_t number = 3; number < 12; ++number) {
      ASSERT_OK(node.Publish(number, 0, {{"t", Fill(kReplace, number, rows, 8, number - 2)}}));
    }
    EXPECT_TRUE(node.ServesAll()) << rows;
  }
}

// Under a hash that everyone knows, these would all meet in one place of any index.
TEST(Store, TakesIdsThatWereChosenToCollide) {
  constexpr uint64_t kInverse = 0xcfee444d8b59a89b;  // Of the multiplier in Mix.
  const auto unmix = [](uint64_t x) {
    for (int round = 0; round < 2; ++round) x = (x ^ (x >> 32)) * kInverse;
    return x ^ (x >> 32);
  };
  ASSERT_EQ(Mix(unmix(12345)), 12345);
  for (const uint64_t salt : {uint64_t{0}, uint64_t{0x5bd1e9955bd1e995}}) {
    Node node;
    for (uint64_t number = 1; number <= 3; ++number) {
      Change change{number == 1 ? kReplace : kPatch, 8};
      for (uint64_t i = number * 3000; i < (number + 1) * 3000; ++i) {
        change.upserts[unmix(i << 32) ^ salt] = change.upserts[unmix(i) ^ salt] = "12345678";
      }
      ASSERT_OK(node.Publish(number, number - 1, {{"t", change}}));
      ASSERT_OK(node.Settle());
    }
    node.Restart();
    EXPECT_TRUE(node.ServesAll());
  }
}

TEST(Store, ARollbackTakesNoMemoryAndNoSegment) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 100, 8)}}));
  const StoreUsage before = node.store->usage();
  ASSERT_OK(node.store->Seal({Key(2), 2, Key(1), {}, SealTables(node.models[1], {})}));
  EXPECT_EQ(node.store->usage().memory_bytes, before.memory_bytes);
  EXPECT_EQ(node.Segments().size(), 1);
}

TEST(Store, AReaderKeepsADroppedCopyAndNeverFreesIt) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 100, 8)}}));
  CopyHandle copy = node.store->Find(Key(1));
  node.store->Drop(Key(1));
  ASSERT_OK(node.Settle());
  EXPECT_TRUE(Matches(copy, node.models[1]));
  const std::weak_ptr<const Copy> watch = copy;
  copy.reset();
  EXPECT_FALSE(watch.expired());
  ASSERT_OK(node.Settle());
  EXPECT_TRUE(watch.expired());
  EXPECT_EQ(node.store->usage().memory_bytes, 0);
}

TEST(Store, ADeltaWithANewIdMovesNoRowAndCopiesOnePage) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 20'000, 64)}}));
  const std::byte* place = node.store->Find(Key(1))->Find(0, 7);
  const uint64_t before = node.store->usage().memory_bytes;
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, 1, 64, 1'000'000)}}));
  ASSERT_OK(node.Settle());
  EXPECT_EQ(node.store->Find(Key(1))->Find(0, 7), place);
  EXPECT_EQ(node.store->Find(Key(2))->Find(0, 7), place);
  EXPECT_LT(node.store->usage().memory_bytes - before, 50'000);  // At worst the page splits too.
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, RowsThatAReaderStillHoldsAreNotReused) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 4000, 64)}}));
  const CopyHandle held = node.store->Find(Key(1));
  const Model first = node.models[1];
  for (uint64_t number = 2; number < 6; ++number) {
    ASSERT_OK(node.Publish(number, number - 1, {{"t", Fill(kPatch, number, 400, 64)}}));
    node.Drop(number - 1);
    ASSERT_OK(node.Settle());
  }
  EXPECT_TRUE(Matches(held, first));
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, ADeltasReservationCoversItsCopiesOfPages) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 20'000, 8)}}));
  const Changes delta = {{"t", Fill(kPatch, 2, 200, 8)}};
  ASSERT_OK(node.store->BeginDraft(Key(2), MemoryForRows(200, 8), Announce(delta, Key(1))));
  const StoreUsage before = node.store->usage();
  ASSERT_OK(node.Publish(2, 1, delta));
  EXPECT_LE(node.store->usage().memory_bytes, before.memory_bytes + before.reserved_bytes);
}

TEST(Store, ADeltasReservationIgnoresANewerTableOfTheSameName) {
  for (const auto& [own_rows, other_rows] : {std::pair(100, 20'000), std::pair(20'000, 100)}) {
    Node node;
    const auto expected = Announce({{"t", Fill(kPatch, 3, 100, 8)}}, Key(1));
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, own_rows, 8)}}));
    ASSERT_OK(node.store->BeginDraft(Key(3), 0, expected));
    const uint64_t alone = node.store->usage().reserved_bytes;
    node.store->CloseDraft(Key(3));
    ASSERT_OK(node.Publish(2, 0, {{"t", Fill(kReplace, 2, other_rows, 8)}}));
    ASSERT_OK(node.store->BeginDraft(Key(4), 0, expected));
    EXPECT_EQ(node.store->usage().reserved_bytes, alone);
  }
}

TEST(Store, ATableThatLosesMostOfItsRowsGivesTheirMemoryBack) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 10'000, 64)}}));
  Change purge{kPatch, 64};
  for (uint64_t id = 1000; id < 10'000; ++id) purge.deletes.push_back(id);
  ASSERT_OK(node.Publish(2, 1, {{"t", purge}}));
  ASSERT_OK(node.Publish(3, 2, {{"t", Fill(kPatch, 3, 10, 64)}}));
  node.Drop(1);
  ASSERT_OK(node.Settle());
  EXPECT_LT(node.store->usage().memory_bytes, MemoryForRows(1300, 64));
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, WithRoomForOneAndAHalfCopiesTakesADeltaAndRefusesARebuild) {
  const uint64_t copy_bytes = MemoryForRows(4000, 64);
  Node node({.memory_limit_bytes = copy_bytes * 3 / 2});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 4000, 64)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, 200, 64)}}));
  ASSERT_OK(node.Settle());
  EXPECT_THAT(node.store->BeginDraft(Key(3), copy_bytes).ToString(),
              HasSubstr("no_space: short of memory by"));
  EXPECT_THAT(node.store->ListDrafts(), IsEmpty());
  // One that does not say how large it is fails when it gets there.
  EXPECT_EQ(node.Publish(3, 2, {{"t", Fill(kReplace, 3, 4000, 64)}}).code(), Code::kNoSpace);
  EXPECT_EQ(node.store->usage().reserved_bytes, 0);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, TwoDraftsCannotReserveTheSameMemory) {
  Node node({.memory_limit_bytes = 1000});
  ASSERT_OK(node.store->BeginDraft(Key(1), 600));
  EXPECT_EQ(node.store->BeginDraft(Key(2), 600).code(), Code::kNoSpace);
  node.store->CloseDraft(Key(1));
  ASSERT_OK(node.store->BeginDraft(Key(2), 600));
}

TEST(Store, ADeltaOfUnknownSizeReservesNoRoomForRowsThatMayNeverCome) {
  Node node({.memory_limit_bytes = 2 * MemoryForRows(5000, 64)});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 5000, 64)}}));
  const ExpectedTable unknown{.name = "t", .row_bytes = 64, .patched = true, .base = Key(1)};
  ASSERT_OK(node.store->BeginDraft(Key(2), 0, {&unknown, 1}));
}

TEST(Store, ASmallPatchOfUnknownSizeNeedsNoRoomForAWholeIndex) {
  constexpr size_t kRows = 200'000;
  const Changes whole = {{"t", Fill(kReplace, 1, kRows, 4)}};
  Node roomy;
  ASSERT_OK(roomy.Publish(1, 0, whole));
  Node node({.memory_limit_bytes = roomy.store->usage().memory_bytes + (kRows * 6)});
  ASSERT_OK(node.Publish(1, 0, whole));
  const ExpectedTable unknown{.name = "t", .row_bytes = 4, .patched = true, .base = Key(1)};
  ASSERT_OK(node.store->BeginDraft(Key(2), 0, {&unknown, 1}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, 5, 4)}}));
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, TheEstimateCoversATableOfAnySize) {
  for (const size_t rows : {0, 1, 5, 75, 1000, 2560, 20'000, 164'000}) {
    Node node;
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, rows, 64)}}));
    EXPECT_LE(node.store->usage().memory_bytes, MemoryForRows(rows, 64)) << rows;
  }
}

TEST(Store, DroppingAVersionMakesRoomOnAFullDisk) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 500, 64)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kReplace, 2, 500, 64)}}));
  node.env.SetCapacity(node.env.TotalBytes());
  const Changes delta = {{"t", Fill(kPatch, 3, 10, 64)}};
  EXPECT_EQ(node.Publish(3, 2, delta).code(), Code::kNoSpace);
  node.Drop(1);
  ASSERT_OK(node.Publish(3, 2, delta));
  EXPECT_THAT(node.Crash(0).findings, IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, MemoryAndDiskStayLevelOverManyDeltas) {
  constexpr size_t kRows = 6000;
  constexpr double kRowBytes = kRows * 64;
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, 64)}}));
  const StoreUsage fresh = node.store->usage();
  EXPECT_LT(fresh.memory_bytes, kRows * (8 + 64 + 4 + 8));
  // Two versions are retained while a third is made. Each has an index, and a twentieth of the rows to
  // itself.
  const double slot_bytes = kRows * (8 + 64 + 4);
  const double level_bytes = 1.11 * slot_bytes + 3 * (static_cast<double>(fresh.memory_bytes) - slot_bytes);
  EXPECT_LT(level_bytes, 1.67 * kRowBytes) << "docs/internals/shard-node.md tells users what to allow";
  for (uint64_t number = 2; number <= 25; ++number) {
    ASSERT_OK(
        node.Publish(number, number - 1, {{"t", Fill(kPatch, number, kRows / 20, 64, number % 20, 20)}}));
    node.Drop(number - 2);
    ASSERT_OK(node.Settle());
    EXPECT_LT(node.store->usage().memory_bytes, level_bytes);
    EXPECT_LT(node.env.TotalBytes(), 1.4 * fresh.disk_bytes);
  }
  node.Restart();
  EXPECT_LT(node.store->usage().memory_bytes, level_bytes);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, TinyDeltasDoNotPileUpFiles) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 300, 8)}}));
  for (uint64_t number = 2; number <= 100; ++number) {
    ASSERT_OK(node.Publish(number, number - 1, {{"t", Fill(kPatch, number, 1, 8, number)}}));
    node.Drop(number - 2);
    ASSERT_OK(node.Settle());
    ASSERT_LE(node.Segments().size(), 33);
  }
  node.Crash(0);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, TinyDeltasLeaveALargeSegmentAlone) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 3000, 64)}}));
  for (uint64_t number = 2; number <= 80; ++number) {
    Change change = Fill(kPatch, number, 1, 64, 5000 + number);
    change.deletes = {number};
    ASSERT_OK(node.Publish(number, number - 1, {{"t", change}}));
    node.Drop(number - 2);
    ASSERT_OK(node.Settle());
  }
  EXPECT_THAT(node.Segments(), Contains("segment-1"));
  node.Crash(0);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, ADiskOfLittleMoreThanTwoCopiesTakesDeltasForEverAndRecoversWhenFull) {
  constexpr uint32_t kRows = 6000;
  for (const uint32_t changing_rows : {kRows / 20, kRows / 5, kRows}) {
    SCOPED_TRACE(changing_rows);
    Node node;
    Random random(changing_rows);
    node.env.SetCapacity(kRows * (8 + 64) * 23 / 10);
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, 64)}}));
    uint64_t newest = 1;
    const auto publish_delta = [&] {
      Change change{kPatch, 64};
      while (change.upserts.size() < kRows / 20)
        change.upserts[random.Below(changing_rows)] = RandomRow(random, 64);
      SHEAF_TRY(node.Publish(newest + 1, newest, {{"t", change}}));
      node.Drop(++newest - 3);
      return Status();
    };
    while (newest < 40) {
      ASSERT_OK(publish_delta());
      ASSERT_OK(node.Settle());
    }
    // Compaction falls behind. Its first tries may then find no room.
    while (publish_delta().ok()) {
    }
    for (int tries = 0; tries < 100 && !node.Settle().ok();) ++tries;
    ASSERT_OK(node.Publish(newest + 1, 0, {{"t", Fill(kReplace, 2, kRows, 64)}}));
    node.Crash(0);
    EXPECT_TRUE(node.ServesAll());
  }
}

// Version 4 and version 5 have branched, and both have changed row 3.
TEST(Store, APurgeRemovesFromTheDiskExactlyTheRowsThatNoCopyHas) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 500, 16)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(kPatch, 2, 2, 16)}}));
  ASSERT_OK(node.Publish(3, 2, {{"t", {kPatch, 16, {}, {1, 2}}}}));
  ASSERT_OK(node.Publish(4, 3, {{"t", Fill(kPatch, 4, 2, 16, 3)}}));
  ASSERT_OK(node.Publish(5, 3, {{"t", Fill(kPatch, 5, 1, 16, 3)}}));
  std::set<std::string> rows;
  for (const auto& [number, model] : node.models) {
    for (const auto& [id, row] : model.at("t").rows) rows.insert(row);
  }
  for (const uint64_t number : {1, 2, 3}) node.Drop(number);
  node.store->Purge();
  ASSERT_OK(node.Settle());

  std::string disk;
  for (const std::string& name : node.Segments()) {
    const std::unique_ptr<ReadableFile> file = *node.env.Open(name);
    std::string content(*file->Size(), '\0');
    ASSERT_OK(file->Read(0, content.size(), content.data()));
    disk += content;
  }
  std::set<std::string> kept;
  for (const auto& [number, model] : node.models) {
    for (const auto& [id, row] : model.at("t").rows) kept.insert(row);
  }
  EXPECT_EQ(rows.size() - kept.size(), 5);
  for (const std::string& row : rows) EXPECT_EQ(disk.find(row) != std::string::npos, kept.contains(row));
  EXPECT_LT(disk.size(), 600 * (8 + 16)) << "the branches still share their rows";
  node.Crash(0);
  EXPECT_TRUE(node.ServesAll());
}

TEST(Store, ASmallCarriedTableDoesNotPinALargeSegment) {
  Node node;
  ASSERT_OK(
      node.Publish(1, 0, {{"large", Fill(kReplace, 1, 3000, 64)}, {"small", Fill(kReplace, 2, 10, 64)}}));
  const uint64_t fresh_bytes = node.env.TotalBytes();
  ASSERT_OK(node.Publish(2, 1, {{"large", Fill(kReplace, 3, 3000, 64)}}));
  node.Drop(1);
  ASSERT_OK(node.Settle());
  EXPECT_LT(node.env.TotalBytes(), 1.1 * fresh_bytes);
}

// Each table takes a step to rewrite. In between, a delta lands on both, and the rewritten version goes.
TEST(Store, VersionsComeAndGoDuringACompaction) {
  const auto both = [](const Change& change) { return Changes{{"t", change}, {"u", change}}; };
  Node node;
  ASSERT_OK(node.Publish(1, 0, both(Fill(kReplace, 1, 160, 60'000))));
  ASSERT_OK(node.Publish(2, 1, both(Fill(kPatch, 2, 80, 60'000))));
  node.Drop(1);
  while (node.Segments().size() < 3) ASSERT_TRUE(*node.store->Maintain());
  ASSERT_LT(*(*node.env.Open("segment-3"))->Size(), 2 * 80 * 60'000) << "the compaction is still under way";
  ASSERT_OK(node.Publish(3, 2, both(Fill(kPatch, 3, 2, 60'000))));
  node.Drop(2);
  ASSERT_OK(node.Settle());
  EXPECT_THAT(node.Segments(), ElementsAre("segment-2", "segment-3", "segment-4"));
  EXPECT_LT(node.env.TotalBytes(), 2 * 163 * 60'000);
  node.Crash(0);
  EXPECT_TRUE(node.ServesAll());
}

// Every row of version N is filled with the byte N, so a reader can tell a stale or freed one.
TEST(Store, ReadersSeeWholeVersionsWhileTheyChange) {
  constexpr uint64_t kRows = 200;
  Node node;
  const auto version = [](uint64_t number) {
    Change change{number == 1 ? kReplace : kPatch, 8};
    for (uint64_t id = 0; id < kRows; ++id) change.upserts[id] = std::string(8, static_cast<char>(number));
    return Changes{{"t", change}};
  };
  ASSERT_OK(node.Publish(1, 0, version(1)));
  std::atomic<uint64_t> newest = 1;
  const auto read = [&](const std::stop_token& stop) {
    for (uint64_t id = 0; !stop.stop_requested(); id = (id + 1) % kRows) {
      const uint64_t number = newest - id % 2;
      if (const CopyHandle copy = node.store->Find(Key(number))) {
        ASSERT_EQ(copy->Find(0, id)[7], static_cast<std::byte>(number));
      }
    }
  };
  const std::jthread first(read);
  const std::jthread second(read);
  for (uint64_t number = 2; number < 100; ++number) {
    ASSERT_OK(node.Publish(number, number - 1, version(number)));
    newest = number;
    node.Drop(number - 2);
    ASSERT_OK(node.Settle());
  }
}

TEST(Store, WorksOnARealFolderWhichItLocks) {
  const TempDir folder;
  const std::string path = folder.path() + "/not/yet/there";
  const auto env = OpenDiskEnv(path);
  ASSERT_OK(env);
  EXPECT_THAT(OpenDiskEnv(path).status().message(), HasSubstr("another process is using"));

  Node node;
  node.store = *ShardStore::Open(**env, {}, nullptr);
  Changes changes = {{"large", Fill(kReplace, 1, 4500, 1000)}};
  for (int i = 0; i < 600; ++i)
    changes[Cat("t", i)] = Fill(kReplace, i, 2, 8);  // More than one writev takes.
  ASSERT_OK(node.Publish(1, 0, changes));            // It bypasses the page cache, and a delta does not.
  for (auto& [name, change] : changes)
    change = Fill(kPatch, 1000, change.upserts.size() / 2, change.row_bytes);
  ASSERT_OK(node.Publish(2, 1, changes));
  node.store.reset();
  node.store = *ShardStore::Open(**env, {}, nullptr);
  EXPECT_TRUE(node.ServesAll());
  EXPECT_THAT(node.ScrubPass(1 << 20).findings, IsEmpty());
  node.Drop(1);
  node.Drop(2);
  EXPECT_THAT(*(*env)->List(), ElementsAre("copies"));
  node.store.reset();
}

}  // namespace
}  // namespace sheaf::store_test
