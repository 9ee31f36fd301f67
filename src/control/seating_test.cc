#include "control/test_cluster.h"
#include "model/caller_messages.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kMebibyte = 1 << 20;

BeginDraft Replace(const std::string& key) { return TestCluster::Replace(key); }

Result<Empty> Drain(TestCluster& cluster, const std::string& name) {
  return cluster.Call<Empty>(kChangeNode, ChangeNode{name, NodeAction::kDrain});
}

void PublishTenMebibytes(TestCluster& cluster) {
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (auto& [name, node] : cluster.nodes) {
    node.memory_bytes = 10 * kMebibyte;
    node.memory_limit_bytes = 40 * kMebibyte;
  }
}

TEST(Seating, ASpareThatIsTooSmallGetsNoSeatAndOneAsLargeAsTheReplicasComesFirst) {
  TestCluster cluster(1);
  PublishTenMebibytes(cluster);
  cluster.AddNode("a-small").memory_limit_bytes = 9 * kMebibyte;
  cluster.nodes["a-small"].short_of_memory_for[cluster.Saved().Current()->manifest.identity];
  cluster.Run(2s);
  EXPECT_THAT(Drain(cluster, "s0r0"), FailsWith(Code::kConflict, "no spare"));
  cluster.nodes["s0r0"].running = false;
  cluster.Run(65s);
  EXPECT_THAT(cluster.Saved().replicas[0], Contains("s0r0"));

  cluster.Restart("s0r0");
  cluster.AddNode("b-tight").memory_limit_bytes = 11 * kMebibyte;
  cluster.AddNode("c-large").memory_limit_bytes = 40 * kMebibyte;
  cluster.nodes["c-large"].stalled = true;
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  ASSERT_TRUE(Drain(cluster, "s0r1").ok());
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("c-large", "b-tight", "s0r2"));
}

TEST(Seating, AReplicaThatReturnsTooSmallGivesWayToASpareWithRoom) {
  TestCluster cluster(1);
  PublishTenMebibytes(cluster);
  cluster.AddNode("spare").memory_limit_bytes = 40 * kMebibyte;
  cluster.nodes["s0r1"].stalled = true;
  cluster.nodes["s0r1"].memory_bytes = 0;
  cluster.nodes["s0r1"].memory_limit_bytes = 9 * kMebibyte;
  cluster.Wipe("s0r1");
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("s0r0", "spare", "s0r2"));
}

// Its readiness is all that keeps a rollout from erasing the next replica.
TEST(Seating, AReplicaThatReturnsTooSmallStaysAHolderUntilItsSuccessorIsFull) {
  TestCluster cluster(1);
  PublishTenMebibytes(cluster);
  cluster.AddNode("spare").stalled = cluster.nodes["s0r1"].stalled = true;
  cluster.nodes["s0r1"].memory_bytes = 0;
  cluster.nodes["s0r1"].memory_limit_bytes = 9 * kMebibyte;
  cluster.nodes["s0r1"].short_of_memory_for[cluster.Saved().Current()->manifest.identity];
  cluster.Wipe("s0r1");
  cluster.Run(10s);
  ASSERT_THAT(cluster.Saved().replicas[0], Contains("spare"));
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Contains("s0r1"));
  cluster.nodes["spare"].stalled = false;
  cluster.Run(20s);
  EXPECT_EQ(cluster.Saved().Current()->holders[0], cluster.Saved().replicas[0]);
}

TEST(Seating, AShardWhoseReplicasAreAllGoneGetsSparesAndAHolderFirst) {
  TestCluster cluster(4);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("z-parking");
  cluster.nodes["s3r0"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  ASSERT_TRUE(cluster.Holds("z-parking", 2, 3));
  for (const char* name : {"a", "b", "c"}) cluster.AddNode(name);
  cluster.nodes["s3r1"].running = cluster.nodes["s3r2"].running = false;
  cluster.Run(70s);
  EXPECT_THAT(cluster.Saved().replicas[3], UnorderedElementsAre("z-parking", "a", "b"));
  EXPECT_THAT(cluster.Publish(Replace("three")), IsVersion(3));
}

TEST(Seating, ADrainDoesNotWaitForAVersionThatItsNodeLacks) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  cluster.AddNode("spare");
  for (auto& [name, node] : cluster.nodes) node.lost = {cluster.Saved().FindVersion(1)->manifest.identity};
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(3s);
  for (const VersionRecord& version : cluster.Saved().versions)
    EXPECT_THAT(version.holders[0], ElementsAre("spare", "s0r1", "s0r2"));
}

NodeStatus StatusOf(TestCluster& cluster, const std::string& name) {
  const std::vector<NodeStatus> nodes = cluster.GetStatus().nodes;
  return *std::ranges::find(nodes, name, [](const NodeStatus& node) { return node.node.info.name; });
}

TEST(Seating, TheDrainOfADeadNodeDoesNotWaitForACurrentVersionThatIsLost) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.nodes["s0r0"].running = false;
  cluster.AddNode("spare");
  for (auto& [name, node] : cluster.nodes) node.lost = {cluster.Saved().FindVersion(1)->manifest.identity};
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(cluster.options.replace_after + 10s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").copies, 1U);
  EXPECT_EQ(StatusOf(cluster, "s0r0").missing_copies, 0U);
  EXPECT_THAT(cluster.GetStatus().warnings,
              testing::Contains(testing::HasSubstr("version 1 cannot be read")));
}

TEST(Seating, ANodeIsNotDrainedWhileItHoldsADraft) {
  TestCluster cluster(1);
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.AddNode("spare");
  cluster.Run(1s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  EXPECT_GT(StatusOf(cluster, "s0r0").copies, 0U);
  ASSERT_THAT(cluster.Commit(draft), IsVersion(1));
  cluster.Run(3s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").copies, 0U);
}

TEST(Seating, StatusNamesTheDeadReplicaThatADrainWaitsFor) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(3s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "");
  cluster.Run(65s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "s0r2");
}

TEST(Seating, StatusNamesTheSpareWhoseFullDiskADrainWaitsFor) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare");
  cluster.nodes["spare"].stalled = true;
  cluster.Run(3s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(3s);
  cluster.nodes["spare"].refusal = {Code::kNoSpace, "the disk is full", Reason::kDiskFull};
  cluster.Run(3s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "");
  cluster.nodes["spare"].disk_failing_for = 1h;
  cluster.Run(3s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "spare");
}

TEST(Seating, StatusNamesTheSpareThatKeepsFindingNoRoomForAnOldVersion) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  std::optional<Duration>& short_for =
      cluster.AddNode("spare").short_of_memory_for[cluster.Saved().versions[0].manifest.identity];
  cluster.Run(3s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  short_for = 3s;
  cluster.Run(3s);
  EXPECT_THAT(cluster.GetStatus().warnings, Contains("spare: no room for a copy of version 1"));
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "");
  short_for = 1h;
  cluster.Run(3s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").held_up_by, "spare");
}

TEST(Seating, AnOldCatalogDoesNotShowThatASilentNodeIsSafeToStop) {
  TestCluster cluster(1);
  cluster.AddNode("spare");
  cluster.Run(1s);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.Run(2s);
  const auto backup = cluster.etcd.Backup();
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(3s);
  for (auto& [name, node] : cluster.nodes) node.running = false;
  cluster.etcd.Restore(backup);
  cluster.Elect();
  cluster.Run(5s);
  EXPECT_THAT(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"spare"}})->reasons,
              Contains(testing::HasSubstr("no proof")));
}

TEST(Seating, AStandInIsDrainedOnlyIfAnotherSpareCanTakeTheSilentSeat) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("parking");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_THAT(Drain(cluster, "parking"), FailsWith(Code::kConflict, "no spare"));
  cluster.AddNode("spare");
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "parking").ok());
  cluster.Run(65s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Not(Contains("parking")));
}

TEST(Seating, ANewClusterCannotDrainANodeThatItsSeatsWillNeed) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.CallOnce(kInit, Init{.from_one = true}).ok());
  cluster.nodes["s0r2"].running = false;
  cluster.Run(15s);
  EXPECT_THAT(Drain(cluster, "s0r2"), FailsWith(Code::kConflict, "no spare"));
  cluster.Restart("s0r2");
  cluster.Run(2s);
  EXPECT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
}

TEST(Seating, ALeaderThatHasLostItsCatalogConfirmsNoUndrain) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare");
  cluster.Run(1s);
  ASSERT_TRUE(Drain(cluster, "spare").ok());
  for (auto& [name, node] : cluster.nodes) node.running = false;
  cluster.Wipe("spare");
  cluster.etcd.Restore({});
  cluster.Elect();
  cluster.Run(5s);
  EXPECT_THAT(cluster.Call<Empty>(kChangeNode, ChangeNode{"spare", NodeAction::kUndrain}),
              FailsWith(Code::kConflict, "no catalog"));
}

TEST(Seating, WithoutProofASpareCopiesAShardThatOnlyAnOlderVersionUses) {
  TestCluster cluster(2);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("shrink", 1)), IsVersion(3));
  for (const char* name : {"s0r1", "s0r2", "s1r0", "s1r1"}) cluster.nodes[name].running = false;
  cluster.Run(5s);
  for (const char* name : {"a", "b", "c", "d"}) cluster.AddNode(name);
  cluster.Run(70s);
  const ClusterStatus status = cluster.GetStatus();
  ASSERT_FALSE(status.recovery.awaited.empty());
  for (const VersionStatus& version : status.versions) EXPECT_EQ(version.fewest_copies, 3U);
}

TEST(Seating, SeatsThatOnlyADroppedModelUsedAreFreed) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (const char* name : {"x", "y", "z"}) cluster.AddNode(name);
  for (BeginDraft request : {Replace("two"), TestCluster::Rebalance("grow", 2)}) {
    request.model = "trial";
    ASSERT_TRUE(cluster.Publish(request).ok());
  }
  ASSERT_TRUE(cluster.Call<Empty>(kDropModel, DropModel{.model = "trial", .force = true}).ok());
  cluster.Run(15s);
  EXPECT_THAT(cluster.Saved().replicas, SizeIs(1));
}

TEST(Seating, AModelKeepsTheSeatsThatItsNextRebuildWillUse) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("default")), IsVersion(1));
  for (const char* name : {"x", "y", "z"}) cluster.AddNode(name);
  for (BeginDraft request :
       {TestCluster::Replace("good", {"a", "b"}), Replace("bad"), TestCluster::Rebalance("grow", 2),
        TestCluster::Rollback("back", 2), Replace("part")}) {
    request.model = "trial";
    ASSERT_TRUE(cluster.Publish(request).ok());
  }
  ASSERT_TRUE(cluster.Publish(TestCluster::Rebalance("other", 1)).ok());
  cluster.Run(15s);
  for (const VersionRecord& version : cluster.Saved().versions) ASSERT_EQ(version.manifest.plan.shards, 1U);
  EXPECT_THAT(cluster.Saved().replicas, SizeIs(2));
}

TEST(Drain, NamesASuccessorThatHasTurnedOutTooSmall) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  FakeNode& spare = cluster.AddNode("spare");
  spare.stalled = true;
  spare.memory_limit_bytes = 1'000'000;
  cluster.Run(2s);
  ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"s0r0"}).ok());
  for (const char* name : {"s0r1", "s0r2"}) cluster.nodes[name].memory_bytes = 2'000'000;
  cluster.Run(2s);
  EXPECT_EQ(cluster.GetStatus().nodes.back().held_up_by, "spare");
}

TEST(WholeShard, KeepsItsOldHoldersUntilReadersHavePolledForTheNew) {
  TestCluster cluster(1);
  for (const char* name : {"a", "b", "c"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  for (const char* name : {"s0r0", "s0r1", "s0r2"})
    ASSERT_TRUE(
        cluster.Call<Empty>(kChangeNode, ChangeNode{.node = name, .action = NodeAction::kDrain}).ok());
  cluster.Run(kCallerWindow + 1s);
  EXPECT_TRUE(cluster.Holds("s0r2", 1, 0));
  cluster.Run(5s);
  EXPECT_FALSE(cluster.Holds("s0r2", 1, 0));
}

TEST(WholeShard, ANewLeaderKeepsThemToo) {
  TestCluster cluster(1);
  for (const char* name : {"a", "b", "c"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  for (const char* name : {"s0r0", "s0r1", "s0r2"})
    ASSERT_TRUE(
        cluster.Call<Empty>(kChangeNode, ChangeNode{.node = name, .action = NodeAction::kDrain}).ok());
  cluster.Elect();
  cluster.Run(kCallerWindow + 1s);
  EXPECT_TRUE(cluster.Holds("s0r2", 1, 0));
  cluster.Run(5s);
  EXPECT_FALSE(cluster.Holds("s0r2", 1, 0));
}

TEST(NewShards, TakeEveryLargeSpareThoughThoseAreTooFew) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  for (const char* name : {"a", "b"}) cluster.AddNode(name).memory_limit_bytes = 1;
  for (const char* name : {"c", "d"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 2)), IsVersion(2));
  EXPECT_THAT(cluster.Saved().replicas[1], ::testing::IsSupersetOf({"c", "d"}));
}

TEST(NewShards, GoFirstToSparesWithRoomToRebuild) {
  TestCluster cluster(1);
  cluster.rows_in_next_table = 10'000'000;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  const Manifest whole = cluster.Saved().versions[0].manifest;
  for (const char* name : {"a", "b"})
    cluster.AddNode(name).memory_limit_bytes = ShardMemory(whole.plan, whole.tables, 0);
  for (const char* name : {"c", "d", "e"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 2)), IsVersion(2));
  EXPECT_THAT(cluster.Saved().replicas[1], ::testing::UnorderedElementsAre("c", "d", "e"));
}

// Were the large ones all given to one shard, the other would be left with a single machine.
TEST(NewShards, AreFilledWhereLargeSparesFirstWouldLeaveASeatVacant) {
  TestCluster cluster(1, 2);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  for (const char* name : {"a", "b"}) {
    cluster.AddNode(name).memory_limit_bytes = 1;
    cluster.nodes[name].description.machine = "shared";
  }
  for (const char* name : {"c", "d"}) cluster.AddNode(name);
  cluster.Run(2s);
  EXPECT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 3)), IsVersion(2));
}

TEST(NewShards, GoFirstToSparesWithTheMemory) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  for (const char* name : {"a", "b"}) cluster.AddNode(name).memory_limit_bytes = 1;
  for (const char* name : {"c", "d", "e"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 2)), IsVersion(2));
  EXPECT_THAT(cluster.Saved().replicas[1], ::testing::UnorderedElementsAre("c", "d", "e"));
}

// One shard, whose replicas have room for a hundred versions.
class SpareSizes : public testing::Test, public TestCluster {
 protected:
  SpareSizes() : TestCluster(1) {}

  void SetUp() override {
    rows_in_next_table = 10'000'000;
    ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
    const Manifest whole = Saved().versions[0].manifest;
    share_ = ShardMemory(whole.plan, whole.tables, 0);
    for (auto& [name, node] : nodes) node.memory_limit_bytes = 100 * share_;
  }

  void AddSpare(const std::string& name, uint64_t bytes) {
    AddNode(name).memory_limit_bytes = bytes;
    TestCluster::Run(2s);
  }

  uint64_t share_ = 0;
};

TEST_F(SpareSizes, SuccessorsWithRoomToRebuildComeFirstAndThenThoseWithRoomForTwoVersions) {
  AddSpare("a", share_);
  AddSpare("b", 2 * share_);
  AddSpare("c", 3 * share_);
  AddSpare("d", 100 * share_ - 4096);
  for (const char* name : {"s0r0", "s0r1", "s0r2"}) ASSERT_TRUE(Drain(*this, name).ok());
  EXPECT_THAT(Saved().replicas[0], ElementsAre("d", "c", "b"));
}

TEST_F(SpareSizes, OneSmallReplicaDoesNotLetInAnother) {
  nodes["s0r2"].memory_limit_bytes = 2 * share_;
  AddSpare("a", 2 * share_);
  AddSpare("b", 3 * share_);
  ASSERT_TRUE(Drain(*this, "s0r0").ok());
  EXPECT_EQ(Saved().replicas[0][0], "b");
}

TEST_F(SpareSizes, ReplicasOnOneMachineMoveApartToAnySpareThatCanRebuild) {
  nodes["s0r0"].description.wish.reset();
  nodes["s0r0"].description.machine = "s0r1";
  AddSpare("a", 2 * share_);
  EXPECT_EQ(Saved().replicas[0][0], "s0r0");
  AddSpare("b", 3 * share_);
  EXPECT_EQ(Saved().replicas[0][0], "b");
}

TEST_F(SpareSizes, AZoneComesBeforeMemoryThatTheShardDoesNotNeed) {
  for (auto& [name, node] : nodes) node.description.info.zone = name;
  AddNode("large", "s0r0").memory_limit_bytes = 100 * share_;
  AddNode("smaller", "s0r1").memory_limit_bytes = 90 * share_;
  TestCluster::Run(2s);
  ASSERT_TRUE(Drain(*this, "s0r1").ok());
  EXPECT_EQ(Saved().replicas[0][1], "smaller");
}

TEST_F(SpareSizes, ASmallDiskDisplacesNoReplicaAndComesLastForASeat) {
  nodes["s0r0"].description.wish.reset();
  nodes["s0r0"].description.machine = "s0r1";
  AddNode("a").free_disk_bytes = share_ / 2;
  TestCluster::Run(2s);
  EXPECT_EQ(Saved().replicas[0][0], "s0r0");
  AddSpare("b", 2 * share_);
  ASSERT_TRUE(Drain(*this, "s0r0").ok());
  EXPECT_EQ(Saved().replicas[0][0], "b");
}

TEST_F(SpareSizes, ReplicasDoNotMoveApartAtThePriceOfRebuilds) {
  for (auto& [name, node] : nodes) node.memory_limit_bytes = 3 * share_;
  nodes["s0r0"].description.wish.reset();
  nodes["s0r0"].description.machine = "s0r1";
  AddSpare("a", 3 * share_ - 4096);
  EXPECT_EQ(Saved().replicas[0][0], "s0r0");
}

TEST_F(SpareSizes, NewSeatsLeaveRoomForTheModelsThatHaveYetToMove) {
  rows_in_next_table = 100;
  for (const char* name : {"a", "b"}) AddSpare(name, share_ / 4);
  for (const char* name : {"c", "d", "e"}) AddSpare(name, 2 * share_);
  for (BeginDraft request : {Replace("two"), Rebalance("grow", 2)}) {
    request.model = "tiny";
    ASSERT_TRUE(Publish(request).ok());
  }
  EXPECT_THAT(Saved().replicas[1], UnorderedElementsAre("c", "d", "e"));
}

TEST_F(SpareSizes, SuccessorsLeaveRoomForThemToo) {
  rows_in_next_table = 100;
  for (const char* name : {"a", "b", "c"}) AddSpare(name, share_ / 4);
  for (BeginDraft request : {Replace("two"), Rebalance("grow", 2)}) {
    request.model = "tiny";
    ASSERT_TRUE(Publish(request).ok());
  }
  AddSpare("d", share_ / 4);
  AddSpare("e", 2 * share_);
  ASSERT_TRUE(Drain(*this, "a").ok());
  EXPECT_THAT(Saved().replicas[1], UnorderedElementsAre("b", "c", "e"));
}

TEST(Drain, WaitsUntilTheSuccessorHasStoredItsSeat) {
  TestCluster cluster(1);
  cluster.AddNode("spare");
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  cluster.Run(2s);
  FakeNode& spare = cluster.nodes["spare"];
  spare.stores_catalog = false;
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(5s);
  ASSERT_TRUE(cluster.Holds("spare", 1, 0));
  EXPECT_TRUE(cluster.Holds("s0r0", 1, 0));

  spare.refusal = {Code::kNoSpace, "the disk is full", Reason::kDiskFull};
  spare.disk_failing_for = 1h;
  cluster.Run(3s);
  EXPECT_THAT(cluster.GetStatus().nodes, Contains(testing::Field(&NodeStatus::held_up_by, "spare")));

  spare.stores_catalog = true;
  cluster.Run(3s);
  EXPECT_FALSE(cluster.Holds("s0r0", 1, 0));
}

TEST(Drain, ANewLeaderWaitsForThatToo) {
  TestCluster cluster(1);
  FakeNode& spare = cluster.AddNode("spare");
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.Run(2s);
  spare.stores_catalog = false;
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.nodes["s0r1"].stores_catalog = false;
  cluster.Elect();
  cluster.Run(5s);
  ASSERT_TRUE(cluster.Holds("spare", 1, 0));
  EXPECT_TRUE(cluster.Holds("s0r0", 1, 0));

  spare.stores_catalog = true;
  cluster.Run(3s);
  EXPECT_FALSE(cluster.Holds("s0r0", 1, 0)) << "an old replica's disk holds nothing up";
}

Result<Empty> Reserve(TestCluster& cluster, const std::vector<std::string>& names) {
  return cluster.Call<Empty>(kReserveStop, ReserveStop{.holder = "job", .nodes = names, .lasts = 10min});
}

TEST(ReservedSpares, GetNoSeatAndNoCopy) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (const char* name : {"x", "y", "z"}) cluster.AddNode(name);
  cluster.Run(2s);
  ASSERT_TRUE(Reserve(cluster, {"x", "y", "z"}).ok());
  EXPECT_THAT(Drain(cluster, "s0r0"), FailsWith(Code::kConflict, "no spare"));
  EXPECT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 2)), FailsWith(Code::kConflict, "3 more spare"));
  cluster.nodes["s0r2"].running = false;
  cluster.Run(70s);
  ASSERT_TRUE(cluster.Publish(Replace("two")).ok());
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("s0r0", "s0r1", "s0r2"));
}

TEST(Drain, AReservedSuccessorReleasesNobody) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare").stalled = true;
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.Run(2s);
  ASSERT_TRUE(Reserve(cluster, {"spare"}).ok());
  cluster.nodes["spare"].stalled = false;
  cluster.Run(5s);
  EXPECT_TRUE(cluster.Holds("s0r0", 1, 0));
  ASSERT_TRUE(Reserve(cluster, {}).ok());
  cluster.Run(2s);
  EXPECT_FALSE(cluster.Holds("s0r0", 1, 0));
}

TEST(Seating, ASeatThatWasLostForADiskIsNotGivenBackUntilItsNodeRestarts) {
  TestCluster cluster(1);
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = name;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare", "s0r0");
  FakeNode& full = cluster.nodes["s0r2"];
  full.refusal = {Code::kNoSpace, "the disk is full", Reason::kDiskFull};
  full.disk_failing_for = 1h;
  cluster.Run(3s);
  full.refusal = {};
  cluster.Run(3min);
  EXPECT_EQ(cluster.Saved().replicas[0][2], "spare");
  cluster.Restart("s0r2");
  cluster.Run(3s);
  EXPECT_EQ(cluster.Saved().replicas[0][2], "s0r2");
}

TEST(Seating, ASuccessorKeepsItsSeatOnlyWhileItsRepairAdvances) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& first = cluster.AddNode("first");
  first.stalled = first.advances = true;
  cluster.Run(2s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  cluster.AddNode("second");
  cluster.Run(2min);
  EXPECT_EQ(cluster.Saved().replicas[0][0], "first");
  first.advances = false;
  cluster.Run(65s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("second", "s0r1", "s0r2"));
}

TEST(Seating, ASpareGetsNoSeatThatDoesNotFitBesideWhatItParks) {
  TestCluster cluster(2);
  cluster.rows_in_next_table = 10'000'000;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const Manifest manifest = cluster.Saved().Current()->manifest;
  const uint64_t share = ShardMemory(manifest.plan, manifest.tables, 0);
  for (auto& [name, node] : cluster.nodes) node.memory_bytes = share;
  cluster.AddNode("spare").memory_limit_bytes = 3 * share / 2;
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_THAT(Drain(cluster, "s1r0"), FailsWith(Code::kConflict, "no spare"));
  EXPECT_TRUE(Drain(cluster, "s0r2").ok());
}

TEST(Drain, OfADeadNodeEndsOnlyWhenItsSuccessorHasEverything) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& spare = cluster.AddNode("spare");
  spare.stalled = spare.repairing = spare.advances = true;
  cluster.nodes["s0r0"].running = false;
  cluster.Run(3s);
  ASSERT_TRUE(Drain(cluster, "s0r0").ok());
  ASSERT_THAT(cluster.Publish(TestCluster::Rollback("again", 1)), IsVersion(2));
  cluster.Run(15s);
  ASSERT_THAT(cluster.Retained(), ElementsAre(2));
  EXPECT_EQ(StatusOf(cluster, "s0r0").copies, 1U);
  cluster.Elect();
  cluster.Run(10s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").copies, 1U);
  spare.stalled = false;
  cluster.Run(1s);
  EXPECT_EQ(StatusOf(cluster, "s0r0").copies, 0U);
}

TEST(Seating, ASpareThatIsFullOfParkedShardsTakesTheSeatOfOne) {
  TestCluster cluster(2);
  cluster.rows_in_next_table = 10'000'000;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const Manifest manifest = cluster.Saved().Current()->manifest;
  const uint64_t share = ShardMemory(manifest.plan, manifest.tables, 0);
  FakeNode& spare = cluster.AddNode("spare");
  for (auto& [name, node] : cluster.nodes) node.memory_limit_bytes = node.memory_bytes = 2 * share;
  spare.short_of_memory_for[manifest.identity];
  cluster.nodes["s0r2"].running = cluster.nodes["s1r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_TRUE(Drain(cluster, "s0r2").ok());
}

}  // namespace
}  // namespace sheaf
