#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::Not;

// One shard, with versions 1 and 2.
struct Cluster : TestCluster {
  Cluster() : TestCluster(1) {
    EXPECT_THAT(Publish(Replace("one", {"a", "b"})), IsVersion(1));
    EXPECT_THAT(Publish(Replace("two")), IsVersion(2));
  }

  static BeginDraft Delta() {
    return {.key = "delta", .tables = {{.name = "b", .change = ChangeKind::kPatch}}};
  }

  FakeNode& AddSlowSpare(const std::string& name, const std::string& zone = "") {
    FakeNode& spare = AddNode(name, zone);
    spare.stalled = spare.repairing = true;
    return spare;
  }

  void DrainAndUndrain(const std::vector<std::string>& names) {
    Run(1s);
    for (const NodeAction action : {NodeAction::kDrain, NodeAction::kUndrain}) {
      for (const std::string& name : names)
        EXPECT_TRUE(Call<Empty>(kChangeNode, ChangeNode{name, action}).ok());
    }
  }

  void UnseatTwo() {
    AddSlowSpare("after-s0r0");
    AddSlowSpare("after-s0r1");
    DrainAndUndrain({"s0r0", "s0r1"});
  }

  DraftRef CommitFor(const BeginDraft& request, Duration time) {
    const DraftRef draft = *Write(request);
    Send(kCommitDraft, CommitDraft{draft});
    Run(time);
    return draft;
  }
};

TEST(Durability, UndrainedReplicasCountAndKeepTheVersionUntilEverySuccessorHasIt) {
  for (const BeginDraft& request : {Cluster::Delta(), Cluster::Rollback("back", 1)}) {
    Cluster cluster;
    cluster.UnseatTwo();
    ASSERT_THAT(cluster.Publish(request), IsVersion(3));
    for (const char* successor : {"after-s0r0", "after-s0r1"}) {
      EXPECT_TRUE(cluster.Holds("s0r0", 3, 0) && cluster.Holds("s0r1", 3, 0));
      cluster.nodes[successor].stalled = false;
      cluster.Run(10s);
    }
    EXPECT_FALSE(cluster.Holds("s0r0", 3, 0) || cluster.Holds("s0r1", 3, 0));
  }
}

TEST(Durability, AReplicaCountsWhileTheLeaderMovesItsSeatToAnotherZone) {
  Cluster cluster;
  for (auto& [name, node] : cluster.nodes) {
    node.description.info.zone = name == "s0r2" ? "b" : "a";
    node.description.wish.reset();
  }
  cluster.Run(3s);
  cluster.AddSlowSpare("spare", "c");
  cluster.RunUntil([&] { return Lists(cluster.Saved().replicas[0], "spare"); });
  cluster.Run(1s);
  cluster.nodes[Lists(cluster.Saved().replicas[0], "s0r1") ? "s0r1" : "s0r0"].running = false;
  cluster.Run(3s);
  cluster.CommitFor(Cluster::Rollback("back", 1), 9s);
  EXPECT_THAT(cluster.Retained(), Contains(3));
}

TEST(Durability, TwoOutgoingReplicasOnOneMachineCountOnce) {
  Cluster cluster;
  cluster.UnseatTwo();
  cluster.nodes["s0r1"].description.machine = "s0r0";
  cluster.nodes["s0r2"].stalled = true;
  cluster.Run(3s);
  cluster.CommitFor(Cluster::Rollback("back", 1), 60s);
  EXPECT_THAT(cluster.Retained(), Not(Contains(3)));
}

TEST(Durability, ACopyThatIsParkedOnAReleasedReplicaIsNotOneOfTheTwo) {
  Cluster cluster;
  cluster.AddNode("spare");
  cluster.DrainAndUndrain({"s0r0"});
  cluster.RunUntil([&] { return cluster.nodes["s0r0"].copies.empty(); });
  cluster.nodes["s0r1"].running = false;
  cluster.nodes["s0r2"].stalled = true;
  cluster.Run(3s);
  const DraftRef draft = cluster.CommitFor(Cluster::Replace("three"), 20s);
  ASSERT_THAT(cluster.Retained(), Not(Contains(3)));
  EXPECT_THAT(cluster.Saved().FindDraft(draft.id)->candidate->holders[0], Contains("s0r0"));
}

TEST(Durability, ADeltaWhoseSecondReplicaIsInALongRepairFailsAndLetsARebuildBegin) {
  Cluster cluster;
  FakeNode& repairer = cluster.nodes["s0r1"];
  repairer.stalled = repairer.repairing = true;
  cluster.nodes["s0r2"].running = false;
  const DraftRef draft = cluster.CommitFor(Cluster::Delta(), 1s);
  repairer.lost = {cluster.Saved().FindDraft(draft.id)->candidate->manifest.identity};
  cluster.Run(40s);
  EXPECT_THAT(cluster.Retained(), Not(Contains(3)));
  repairer.stalled = false;
  EXPECT_THAT(cluster.Publish(Cluster::Replace("whole", {"b"})), IsVersion(3));
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnavailable, "still being repaired"));
}

TEST(Durability, ASecondSealAwaitsAThirdCopyUnlessTheFirstDidSoInVain) {
  for (const bool in_vain : {true, false}) {
    Cluster cluster;
    FakeNode& spare = cluster.AddSlowSpare("spare");
    cluster.nodes["s0r2"].running = false;
    cluster.Run(5s);
    const DraftRef whole = cluster.CommitFor(Cluster::Replace("whole"), 20s);
    ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
    spare.stalled = in_vain;
    cluster.RunUntil([&] { return cluster.Saved().FindDraft(whole.id)->state == DraftState::kProposed; });
    spare.stalled = true;
    cluster.Run(in_vain ? 5s : 20s);
    EXPECT_EQ(cluster.Retained().back(), in_vain ? 4 : 3);
  }
}

TEST(KnownGap, ANewLeaderCountsOutgoingReplicasThatAreNotDraining) {
  Cluster cluster;
  cluster.UnseatTwo();
  cluster.Elect();
  cluster.CommitFor(Cluster::Rollback("back", 1), 20s);
  // Open, so this is expected to fail: journal/bugs/undrain-stops-rollbacks.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(cluster.Retained(), Contains(3)), "Retained");
}

}  // namespace
}  // namespace sheaf
