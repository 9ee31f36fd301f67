// Versions that are kept by their age or for a reader, and rollbacks of single tables.
#include "control/readings.h"
#include "control/test_cluster.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr int64_t kHalfHourS = 1800;

class WayBack : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  WayBack() : TestCluster(1) {}
  void SetUp() override { ASSERT_THAT(Publish(Replace("whole", {"a", "b"})), IsVersion(1)); }

  BeginDraft Delta(const std::string& table = "a") {
    return {.key = Cat("key ", ++keys_), .tables = {{table, ChangeKind::kPatch}}};
  }
  void SendDeltas(int count, int64_t apart_s = 0) {
    for (int i = 0; i < count; ++i, unix_s += apart_s) ASSERT_TRUE(Publish(Delta()).ok());
  }
  BeginDraft RollbackOf(const std::string& table, uint64_t to) {
    BeginDraft request = Rollback(Cat("key ", ++keys_), to);
    request.restored = {table};
    return request;
  }
  Result<KeepVersions> Keep(int64_t every_s, int64_t for_s, const std::string& model = kDefaultModelName) {
    return Call<KeepVersions>(kKeepVersions, KeepVersions{.model = model, .by_age = {{every_s, for_s}}});
  }
  std::vector<uint64_t> Settled() {
    Run(options.retire_after + 2s);
    return Retained();
  }
  Digest Served(size_t table) { return Saved().Current()->tables[table].digest; }

  int keys_ = 0;
};

TEST_F(WayBack, OneVersionOfEachPeriodStaysUntilItsTimeIsUp) {
  ASSERT_TRUE(Keep(kHalfHourS, 3 * kHalfHourS).ok());
  SendDeltas(8, kHalfHourS / 3);
  Elect();
  EXPECT_THAT(Settled(), ElementsAre(1, 4, 7, 8, 9));
  unix_s = 3 * kHalfHourS;
  EXPECT_THAT(Settled(), ElementsAre(4, 7, 8, 9));
  EXPECT_EQ(GetStatus().versions[0].kept_until_unix_s, 4 * kHalfHourS);
  EXPECT_THAT(Publish(Rollback("back", 4)), IsVersion(10));
  ASSERT_TRUE(Keep(0, 0).ok());
  EXPECT_THAT(Settled(), ElementsAre(9, 10));
}

TEST_F(WayBack, TheLastVersionBeforeALongPauseIsKeptFromWhenItIsReplaced) {
  ASSERT_TRUE(Keep(kHalfHourS, 2 * kHalfHourS).ok());
  SendDeltas(3);
  unix_s += 100 * kHalfHourS;
  Settled();
  const int writes_before = writes;
  unix_s += 100 * kHalfHourS;
  Run(2s);
  EXPECT_EQ(writes, writes_before);
  SendDeltas(3);
  EXPECT_THAT(Settled(), ElementsAre(4, 6, 7));
}

TEST_F(WayBack, EachModelHasItsOwnRuleWithinLimits) {
  BeginDraft other = Replace("other");
  other.model = "ctr";
  ASSERT_THAT(Publish(other), IsVersion(2));
  ASSERT_TRUE(Keep(kHalfHourS, kHalfHourS, "ctr").ok());
  SendDeltas(3);
  EXPECT_THAT(Settled(), ElementsAre(2, 4, 5));
  EXPECT_THAT(Keep(1, kMostKeptByAge + 1), FailsWith(Code::kInvalidArgument, "at most 64"));
  for (const auto& [every_s, for_s] :
       {std::pair<int64_t, int64_t>(0, 1), {2, 1}, {-1, -1}, {INT64_MAX, INT64_MAX}})
    EXPECT_EQ(Keep(every_s, for_s).status().code(), Code::kInvalidArgument);
  EXPECT_FALSE(Keep(1, 1, "absent").ok());
}

TEST_F(WayBack, ANewModelHasItsPredecessorsRule) {
  ASSERT_TRUE(Keep(kHalfHourS, kHalfHourS).ok());
  BeginDraft next = Replace("next");
  next.model = "ctr";
  next.like = kDefaultModelName;
  ASSERT_THAT(Publish(next), IsVersion(2));
  EXPECT_EQ(Saved().Model("ctr").by_age.for_s, kHalfHourS);
}

TEST(LongGrace, ADraftThatLacksRoomDoesNotWaitForIt) {
  TestCluster cluster(1);
  cluster.options.retire_after = 1h;
  cluster.Elect();
  for (const char* key : {"one", "two", "three"})
    ASSERT_TRUE(cluster.Publish(TestCluster::Replace(key)).ok());
  for (auto& [name, node] : cluster.nodes) node.refusal = {Code::kNoSpace, "short of memory"};
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("four")), FailsWith(Code::kNoSpace, "--retire-early"));
}

TEST_F(WayBack, AClockThatIsSetBackKeepsNoMoreThanTheLimit) {
  unix_s = 1'000'000;
  ASSERT_TRUE(Keep(1, 2).ok());
  SendDeltas(2 * kMostKeptByAge, -1);
  EXPECT_LE(std::ssize(Settled()), kMostKeptByAge + 2);
}

TEST_F(WayBack, TheOldestGivesWayOnANodeThatIsNearlyFull) {
  ASSERT_TRUE(Keep(kHalfHourS, 10 * kHalfHourS).ok());
  SendDeltas(4, kHalfHourS);
  FakeNode& node = nodes["s0r1"];
  node.memory_limit_bytes = 1'000'000;
  node.memory_bytes = 960'000;
  RunUntil([&] { return Retained().front() != 1; });
  node.memory_bytes = 940'000;
  EXPECT_THAT(Settled(), ElementsAre(2, 3, 4, 5));
  node.memory_bytes = 960'000;
  EXPECT_THAT(Settled(), ElementsAre(4, 5));
}

TEST_F(WayBack, ADraftThatLacksRoomRetiresThemOneAtATimeAndNoMoreThanItNeeds) {
  ASSERT_TRUE(Keep(kHalfHourS, 10 * kHalfHourS).ok());
  SendDeltas(4, kHalfHourS);
  for (auto& [name, node] : nodes) node.refusal = {Code::kNoSpace, "short of memory"};
  const BeginDraft request = Delta();
  Send(kBeginDraft, request);
  RunUntil([&] { return Retained().front() == 3; });
  for (auto& [name, node] : nodes) node.refusal = {};
  EXPECT_THAT(Publish(request), IsVersion(6));
  EXPECT_THAT(Settled(), ElementsAre(3, 4, 5, 6));
}

TEST_F(WayBack, ADraftWaitsForTheRoomOfAVersionThatHasJustRetired) {
  SendDeltas(2);
  RunUntil([&] { return Retained().front() != 1; });
  for (auto& [name, node] : nodes) node.refusal = {Code::kNoSpace, "short of memory"};
  const BeginDraft request = Delta();
  Send(kBeginDraft, request);
  Run(700ms);
  for (auto& [name, node] : nodes) node.refusal = {};
  EXPECT_TRUE(Saved().history.back().error.ok());
  EXPECT_THAT(Publish(request), IsVersion(4));
}

TEST_F(WayBack, AllThatHaveAnEarlierRebuildsRowsGoAtOnceIfThoseAreInTheWay) {
  ASSERT_TRUE(Keep(kHalfHourS, 10 * kHalfHourS).ok());
  SendDeltas(3, kHalfHourS);
  ASSERT_THAT(Publish(Replace("second", {"a", "b"})), IsVersion(5));
  unix_s += kHalfHourS;
  SendDeltas(2, kHalfHourS);
  const Manifest served = Saved().Current()->manifest;
  for (auto& [name, node] : nodes) {
    node.memory_limit_bytes = 5 * ShardMemory(served.plan, served.tables, 0) / 2;
    node.refusal = {Code::kNoSpace, "short of memory"};
  }
  ASSERT_THAT(Settled(), Contains(1));
  BeginDraft request = Replace("third", {"a", "b"});
  for (TableChange& table : request.tables) table.upserts = rows_in_next_table;
  Send(kBeginDraft, request);
  RunUntil([&] { return Retained().front() != 1; });
  EXPECT_THAT(Retained(), ElementsAre(5, 6, 7));
}

TEST_F(WayBack, RetiringEarlySparesTheCurrentAndPinnedVersions) {
  SendDeltas(2);
  ASSERT_TRUE(Call<Empty>(kChangeVersion, ChangeVersion{1, VersionAction::kPin}).ok());
  for (auto& [name, node] : nodes) node.refusal = {Code::kNoSpace, "short of memory"};
  BeginDraft request = Replace("rebuild");
  EXPECT_THAT(Publish(request), FailsWith(Code::kNoSpace, "--retire-early"));
  EXPECT_THAT(Retained(), ElementsAre(1, 2, 3));
  request.retire_early = true;
  Send(kBeginDraft, request);
  EXPECT_THAT(Settled(), ElementsAre(1, 3));
  EXPECT_THAT(Saved().history.back().error.message(), Not(HasSubstr("--retire-early")));
}

TEST_F(WayBack, AVersionStaysWhileItIsReadThroughAnElection) {
  const NoteReading first{.number = 1, .job = {1, 1}};
  NoteReading second{.number = 1, .job = {2, 2}};
  for (const NoteReading& note : {first, second}) ASSERT_TRUE(Call<Empty>(kNoteReading, note).ok());
  SendDeltas(12);
  second.ends = true;
  ASSERT_TRUE(Call<Empty>(kNoteReading, second).ok());
  EXPECT_THAT(Settled(), Contains(1));
  Elect();
  for (int i = 0; i < 4; ++i) {
    ASSERT_THAT(Settled(), Contains(1));
    ASSERT_TRUE(Call<Empty>(kNoteReading, first).ok());
  }
  Run(kReadingLasts);
  EXPECT_THAT(Settled(), Not(Contains(1)));
  EXPECT_THAT(Call<Empty>(kNoteReading, first), FailsWith(Code::kNotFound, "retired"));
}

TEST_F(WayBack, ReadersKeepOnlySoManyVersions) {
  for (uint64_t number = 1; number <= Readings::kMostVersions + 1; ++number) {
    EXPECT_EQ(Call<Empty>(kNoteReading, NoteReading{number, {1, 1}}).ok(), number <= Readings::kMostVersions);
    SendDeltas(1);
  }
}

TEST_F(WayBack, OneTableGoesBackAloneAndTheOthersWritersGoOn) {
  const Digest earlier = Served(1);
  ASSERT_THAT(Publish(Delta("b")), IsVersion(2));
  const DraftRef open = *Write(Delta("a"));
  ASSERT_THAT(Publish(Delta("a")), IsVersion(3));
  const Digest later = Served(0);
  ASSERT_THAT(Publish(RollbackOf("b", 1)), IsVersion(4));
  EXPECT_EQ(std::pair(Served(0), Served(1)), std::pair(later, earlier));
  EXPECT_THAT(Commit(open), IsVersion(5));
  EXPECT_THAT(Publish(Delta("a")), IsVersion(6));
  EXPECT_THAT(Publish(Delta("b")).status().message(), HasSubstr("--base"));
}

TEST_F(WayBack, ADeltaThatOvertakesItIsNotUndone) {
  ASSERT_THAT(Publish(Delta("b")), IsVersion(2));
  BeginDraft request = RollbackOf("b", 1);
  request.base = 2;
  const DraftRef rollback = *Write(request);
  ASSERT_THAT(Publish(Delta("a")), IsVersion(3));
  const Digest later = Served(0);
  EXPECT_THAT(Commit(rollback), IsVersion(4));
  EXPECT_EQ(Served(0), later);
  request.key = "again";
  EXPECT_THAT(Publish(request), FailsWith(Code::kConflict, "table b was changed by version 4"));
}

TEST_F(WayBack, ADroppedTableComesBackAndAnUnknownOneIsRefused) {
  ASSERT_THAT(Publish({.key = "drop", .tables = {{"b", ChangeKind::kDrop}}, .parts = 0}), IsVersion(2));
  EXPECT_THAT(Publish(RollbackOf("b", 2)), FailsWith(Code::kUnknownTable, "version 2 has no table b"));
  BeginDraft request = RollbackOf("b", 1);
  ASSERT_THAT(Publish(request), IsVersion(3));
  EXPECT_EQ(Saved().Current()->content, 1);
  request.restored.clear();
  EXPECT_THAT(Publish(request), FailsWith(Code::kConflict, "already made version 3"));
}

TEST_F(WayBack, ATableThatAnotherPlanPlacedIsRefused) {
  for (const char* name : {"x", "y", "z"}) AddNode(name);
  Run(1s);
  ASSERT_THAT(Publish(Delta("b")), IsVersion(2));
  ASSERT_THAT(Publish(Rebalance("wider", 2)), IsVersion(3));
  EXPECT_THAT(Publish(RollbackOf("b", 1)), FailsWith(Code::kConflict, "another plan"));
}

}  // namespace
}  // namespace sheaf
