#include "control/placement.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

BeginDraft Replace(const std::string& key) { return TestCluster::Replace(key); }

Catalog Machines(uint32_t shards, int machines, int nodes_each, int zones) {
  Catalog catalog;
  catalog.replica_count = 3;
  catalog.replicas.assign(shards, std::vector<std::string>(3));
  for (int machine = 0; machine < machines; ++machine) {
    for (int i = 0; i < nodes_each; ++i) {
      const std::string name = Cat('m', machine, '-', i);
      catalog.members[name].node = {{name, name, Cat(machine % zones)}, Cat(machine), std::nullopt};
    }
  }
  return catalog;
}

bool Any(const std::string&) { return true; }

TEST(Placement, UsesEveryNodeWithoutSharingAMachineOrAZone) {
  for (const auto& [machines, zones] : {std::pair(3, 3), {4, 1}, {6, 3}, {12, 3}, {12, 4}, {9, 1}}) {
    Catalog catalog = Machines(12, machines, 36 / machines, zones);
    ASSERT_EQ(FillVacancies(catalog, Any), 0U) << machines;
    for (const auto& names : catalog.replicas) {
      std::set<std::string> on_machines;
      std::set<std::string> in_zones;
      for (const std::string& name : names) {
        on_machines.insert(catalog.members[name].node.machine);
        in_zones.insert(catalog.members[name].node.info.zone);
      }
      EXPECT_THAT(on_machines, SizeIs(3));
      EXPECT_THAT(in_zones, SizeIs(std::min(zones, 3)));
    }
  }
}

TEST(Placement, LeavesASeatVacantRatherThanShareAMachine) {
  Catalog catalog = Machines(2, 2, 5, 1);
  EXPECT_EQ(FillVacancies(catalog, Any), 2U);
}

TEST(Membership, AnIdleClusterWritesNothing) {
  TestCluster cluster;
  cluster.router_version = 1;
  cluster.Run(1s);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const int writes = cluster.writes;
  const uint64_t heartbeats = cluster.nodes["s0r0"].sequence;
  cluster.Run(60s);
  EXPECT_EQ(cluster.writes, writes);
  EXPECT_LE(cluster.nodes["s0r0"].sequence - heartbeats, 61U);
}

TEST(Membership, ANodeMayChangeAddressButTwoMayNotShareAName) {
  TestCluster cluster;
  ASSERT_TRUE(cluster.CallOnce(kInit, Init{.from_one = true}).ok());
  FakeNode& twin = cluster.AddNode("twin");
  twin.description.info.name = "s0r0";
  cluster.Run(5s);
  EXPECT_EQ(cluster.Saved().members["s0r0"].node.info.address, "s0r0:1");
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre(::testing::HasSubstr("at s0r0:1 and twin:1")));
  cluster.nodes["s0r0"].running = false;
  cluster.Run(3s);
  EXPECT_EQ(cluster.Saved().members["s0r0"].node.info.address, "s0r0:1") << "it may still have a lease";
  cluster.Run(kHeartbeatHold + kNodeLease - 3s);
  EXPECT_EQ(cluster.Saved().members["s0r0"].node.info.address, "twin:1");
}

TEST(Membership, ASpareReplacesADeadReplicaAfterTheDelay) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("neighbour").description.machine = "s0r0";
  cluster.AddNode("spare");
  cluster.nodes["s0r1"].running = false;
  cluster.Run(55s);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 1U);
  cluster.Run(10s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("s0r0", "spare", "s0r2"));
  EXPECT_EQ(cluster.GetStatus().under_replicated, 0U);
  cluster.Restart("s0r1");
  cluster.Run(1s);
  EXPECT_THAT(cluster.nodes["s0r1"].copies, IsEmpty());
}

TEST(Membership, AReleasedNodeThatStillHasItsCopyIsListedAgainWhenAReplicaLacksIt) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare");
  cluster.nodes["s0r1"].running = false;
  cluster.nodes["s0r1"].deletes = false;
  cluster.Run(65s);
  cluster.Restart("s0r1");
  cluster.Run(2s);
  ASSERT_THAT(cluster.Saved().Current()->released[0], ElementsAre("s0r1"));
  cluster.nodes["spare"].running = false;
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("s0r0", "spare", "s0r2", "s0r1"));
  EXPECT_THAT(cluster.Saved().Current()->released[0], IsEmpty());
}

TEST(Membership, AShardMovesBackIntoAZoneThatReturns) {
  TestCluster cluster(1);
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = name;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare", "s0r0");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(65s);
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("s0r0", "s0r1", "spare"));
  cluster.Restart("s0r2");
  cluster.Run(2s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("s0r0", "s0r1", "s0r2"));
}

TEST(Membership, ADrainedNodeKeepsItsCopiesUntilTheSpareHasThem) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const auto change = [&](NodeAction action) {
    return cluster.Call<Empty>(kChangeNode, ChangeNode{"s1r0", action});
  };
  EXPECT_THAT(change(NodeAction::kDrain), FailsWith(Code::kConflict, "no spare"));
  cluster.AddNode("spare").stalled = true;
  cluster.Run(1s);
  ASSERT_TRUE(change(NodeAction::kDrain).ok());
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_TRUE(cluster.Holds("s1r0", 1, 1));
  EXPECT_TRUE(cluster.Holds("s1r0", 2, 1));
  cluster.nodes["spare"].stalled = false;
  cluster.Run(1s);
  EXPECT_THAT(cluster.nodes["s1r0"].copies, IsEmpty());
  EXPECT_THAT(change(NodeAction::kForget), FailsWith(Code::kConflict, "is running"));
  cluster.nodes["s1r0"].running = false;
  cluster.Run(3s);
  ASSERT_TRUE(change(NodeAction::kForget).ok());
  EXPECT_THAT(cluster.GetStatus().nodes, SizeIs(6));
}

TEST(Membership, StoppingIsSafeOnlyIfTwoUpToDateReplicasRemain) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const auto safe = [&](std::vector<std::string> names) {
    return cluster.Call<StopVerdict>(kCheckStop, CheckStop{std::move(names)})->safe;
  };
  EXPECT_TRUE(safe({"s0r0", "s1r1"}));
  EXPECT_FALSE(safe({"s0r0", "s0r1"}));
  cluster.nodes["s0r1"].stalled = true;
  cluster.Wipe("s0r1");
  cluster.Run(1s);
  EXPECT_FALSE(safe({"s0r0"}));
  EXPECT_TRUE(safe({"s0r1"}));
  cluster.nodes["s1r0"].running = false;
  EXPECT_FALSE(safe({"s1r1"})) << "asked while the dead node's heartbeat is still held";
}

// The spares have the current version, and cannot get the older one yet.
void MoveToSparesThatLackVersionOne(TestCluster& cluster) {
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  for (const char* name : {"x", "y", "z"})
    cluster.AddNode(name).lost = {cluster.Saved().FindVersion(1)->manifest.identity};
  cluster.Run(1s);
  for (const char* name : {"s0r0", "s0r1", "s0r2"})
    ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{name, NodeAction::kDrain}).ok());
  cluster.Run(1s);
}

TEST(Membership, StoppingIsNeverSafeForSilentNodesThatMayHaveAVersionsLastCopies) {
  TestCluster cluster(1);
  MoveToSparesThatLackVersionOne(cluster);
  const std::vector<std::string> old = {"s0r0", "s0r1", "s0r2"};
  for (const std::string& name : old) cluster.nodes[name].running = false;
  cluster.Run(4s);
  EXPECT_FALSE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{old})->safe);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 1U);
  cluster.Run(2min);
  EXPECT_FALSE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{old})->safe);
  EXPECT_TRUE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"x"}})->safe) << "it has nothing of version 1";
}

TEST(Membership, AReplicaWhoseDiskFailsIsNoReasonToStopAnother) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.nodes["s0r1"].refusal = Status(Code::kIoError, "Input/output error");
  cluster.Run(2s);
  EXPECT_FALSE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0"}})->safe);
  EXPECT_TRUE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"s0r1"}})->safe);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 1U);
}

TEST(Membership, AHostThatRebootsIsStillOneMachineBeforeAllItsNodesAreBack) {
  TestCluster cluster(1);
  cluster.nodes["s0r0"].description.boot = "before";
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("spare").description.boot = "before";
  cluster.nodes["s0r2"].running = false;
  cluster.Run(70s);
  cluster.nodes["s0r0"].running = cluster.nodes["spare"].running = false;
  cluster.Run(5s);
  cluster.nodes["spare"].description.boot = "after";
  cluster.Restart("spare");
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("s0r0", "s0r1", "s0r2"));
}

TEST(Membership, ReplicasThatShareAMachineMoveApartOnceASpareIsElsewhere) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.nodes["s0r2"].description.machine = "s0r0";
  cluster.nodes["s0r2"].description.wish.reset();
  cluster.AddNode("neighbour").description.machine = "s0r1";
  cluster.Run(3s);
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("s0r0", "s0r1", "s0r2"));
  cluster.AddNode("spare");
  cluster.Run(3s);
  EXPECT_THAT(cluster.Saved().replicas[0], ElementsAre("s0r0", "s0r1", "spare"));
}

TEST(Membership, ACloneWithALiveNodesNameAndAddressLosesOnceThatNodeSpeaksAgain) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.AddNode("clone").description = cluster.nodes["s0r0"].description;
  cluster.nodes["clone"].stalled = true;
  cluster.Run(3s);
  const int writes = cluster.writes;
  for (int look = 0; look < 50; ++look) {
    cluster.Run(100ms);
    ASSERT_EQ(cluster.GetStatus().under_replicated, 0U);
  }
  EXPECT_EQ(cluster.writes, writes);
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre(::testing::HasSubstr("two running nodes")));
}

TEST(Rebalance, GrowsOntoSparesAndFreesThemWhenTheLastVersionOnThemRetires) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  EXPECT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 3)),
              FailsWith(Code::kConflict, "3 more spare nodes"));
  for (const char* name : {"x", "y", "z"}) cluster.AddNode(name);
  cluster.Run(1s);
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 3)), IsVersion(2));
  EXPECT_TRUE(cluster.Holds("y", 2, 2));
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("shrink", 1)), IsVersion(3));
  EXPECT_THAT(cluster.Saved().replicas, SizeIs(3));
  cluster.Run(11s);
  EXPECT_THAT(cluster.Saved().replicas, SizeIs(1));
  EXPECT_THAT(cluster.nodes["y"].copies, IsEmpty());
}

TEST(Rebalance, ExcludesOtherDraftsAndOutlivesItsSender) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.nodes["s0r0"].stalled = true;
  const DraftRef rebalance = *cluster.Write(TestCluster::Rebalance("move"));
  EXPECT_THAT(cluster.Write(Replace("two")), FailsWith(Code::kUnavailable, "rebalance with key move"));
  cluster.Run(1s);
  ASSERT_EQ(cluster.Saved().drafts[0].senders[0], "s0r0");
  cluster.nodes["s0r0"].running = false;
  EXPECT_THAT(cluster.Commit(rebalance), IsVersion(2));
}

TEST(Rebalance, TriesEveryHolderBeforeItReturnsToOneThatFailed) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (auto& [name, node] : cluster.nodes) node.stalled = true;
  ASSERT_TRUE(cluster.Write(TestCluster::Rebalance("move")).ok());
  cluster.Run(1s);
  for (const char* sender : {"s0r0", "s0r1", "s0r2", "s0r0"}) {
    ASSERT_EQ(cluster.Saved().drafts[0].senders[0], sender);
    cluster.nodes[sender].send_failure = Status(Code::kUnavailable, "cut off");
    cluster.Run(1s);
    cluster.nodes[sender].send_failure = {};
    cluster.Run(1s);
  }
}

TEST(Rebalance, NeedsItsOwnMessageWhichHasTheAdminRight) {
  TestCluster cluster;
  EXPECT_THAT(cluster.Call<DraftStatus>(kBeginDraft, TestCluster::Rebalance("move")),
              FailsWith(Code::kPermissionDenied, "admin"));
}

TEST(Rebalance, ChosenLanesLastThroughDeltasAndRebuilds) {
  TestCluster cluster(4);
  BeginDraft full = TestCluster::Replace("one", {"a", "b"});
  for (TableChange& table : full.tables) table.upserts = cluster.rows_in_next_table = 1'000'000;
  ASSERT_THAT(cluster.Publish(full), IsVersion(1));
  BeginDraft rebalance = TestCluster::Rebalance("lanes");
  rebalance.lanes = 2;
  rebalance.traffic = {10, {{"a", 1000}}};
  ASSERT_THAT(cluster.Publish(rebalance), IsVersion(2));
  ASSERT_THAT(cluster.Publish(Replace("only a")), IsVersion(3));
  full.key = "again";
  ASSERT_THAT(cluster.Publish(full), IsVersion(4));
  for (const uint64_t number : {2, 3, 4}) {
    const Manifest manifest = cluster.Saved().FindVersion(number)->manifest;
    EXPECT_EQ(manifest.plan, (Plan{4, 2}));
    EXPECT_TRUE(manifest.tables[0].laned);
    EXPECT_EQ(manifest.tables[0].rows, cluster.rows_in_next_table);
  }
}

TEST(Rebalance, ATableAddedLaterJoinsLanesThatAreWiderThanTheWideShards) {
  TestCluster cluster(13);
  BeginDraft rebalance = TestCluster::Rebalance("lanes");
  rebalance.traffic.requests = 1;
  std::vector<std::string> names;
  while (names.size() < 20) rebalance.traffic.ids[names.emplace_back(Cat("t", names.size()))] = 200;
  cluster.rows_in_next_table = 1'000'000;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one", names)), IsVersion(1));
  ASSERT_THAT(cluster.Publish(rebalance), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("more", {"added"})), IsVersion(3));
  const Manifest manifest = cluster.Saved().Current()->manifest;
  EXPECT_EQ(manifest.plan, (Plan{13, 2, 1}));
  EXPECT_TRUE(manifest.tables[*manifest.FindTable("added")].laned);
}

TEST(Rebalance, StatusAsksForOneThatPaysAndARebuildLeavesThePlanAlone) {
  TestCluster cluster(12);
  BeginDraft full = TestCluster::Replace("", {"a", "b", "c", "d"});
  for (TableChange& table : full.tables) table.upserts = cluster.rows_in_next_table = 1'000'000;
  const auto plan_after = [&](BeginDraft request, const std::string& key) {
    request.key = key;
    cluster.router_version = cluster.Saved().next_number;
    EXPECT_TRUE(cluster.Publish(request).ok());
    return cluster.Saved().Current()->manifest.plan;
  };
  // With no sizes, it gets no lanes on a guess.
  ASSERT_EQ(plan_after(TestCluster::Replace("", {"a", "b", "c", "d"}), "first"), Plan{12});
  cluster.router_traffic = {2000, {{"a", 40'000'000}, {"b", 2000}}};
  EXPECT_EQ(plan_after(full, "second"), Plan{12});
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre(::testing::HasSubstr("run sheaf rebalance")));

  const Plan dense = plan_after(TestCluster::Rebalance(""), "rebalance");
  EXPECT_TRUE(dense.split());
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre());
  cluster.router_traffic = {2000, {{"a", 25'000'000}, {"b", 40'000'000}}};
  EXPECT_EQ(plan_after(full, "third"), dense);
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre(::testing::HasSubstr("run sheaf rebalance")));
}

TEST(Membership, AModelWithNoVersionLeftKeepsNoSeats) {
  for (const char* model : {"default", "trial"}) {
    TestCluster cluster(2);
    const auto publish = [&](BeginDraft request, const char* name, bool hold = false) {
      request.model = name;
      request.hold = hold;
      ASSERT_TRUE(cluster.Publish(request).ok()) << request.key;
    };
    publish(TestCluster::Replace("one"), "ctr");
    publish(TestCluster::Replace("held"), model, /*hold=*/true);
    publish(TestCluster::Rebalance("shrink", 1), "ctr");
    ASSERT_TRUE(cluster.CallOnce(kChangeVersion, ChangeVersion{2, VersionAction::kDiscard}).ok());
    for (const char* key : {"two", "three"}) publish(TestCluster::Replace(key), "ctr");
    cluster.Run(15s);
    EXPECT_THAT(cluster.Saved().replicas, SizeIs(1)) << model;
    publish(TestCluster::Replace("anew"), model);
    EXPECT_EQ(cluster.Saved().Current(model)->manifest.plan.shards, 1U) << model;
  }
}

}  // namespace
}  // namespace sheaf
