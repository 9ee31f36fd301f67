#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

std::vector<std::string> Witnesses(TestCluster& cluster) { return cluster.GetStatus().recovery.witnesses; }

void Found(TestCluster& cluster) {
  cluster.Run(1s);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  cluster.Run(1s);
}

TEST(Witnesses, AreTheLargestOddNumberUpToNineWithSparesInTheMinority) {
  struct Case {
    uint32_t shards, replicas, spares;
    size_t witnesses;
  };
  for (const Case& shape : {Case{1, 1, 0, 1}, Case{1, 1, 2, 1}, Case{1, 2, 0, 2}, Case{1, 2, 1, 3},
                            Case{1, 3, 1, 3}, Case{1, 3, 6, 5}, Case{2, 3, 0, 5}, Case{6, 3, 0, 9}}) {
    TestCluster cluster(shape.shards, shape.replicas);
    for (uint32_t i = 0; i < shape.spares; ++i) cluster.AddNode(Cat("spare", i));
    Found(cluster);
    EXPECT_THAT(Witnesses(cluster), SizeIs(shape.witnesses))
        << shape.shards << " x " << shape.replicas << " and " << shape.spares;
  }
}

TEST(Witnesses, OutlastAZoneThatHasTheFirstShardsToItself) {
  TestCluster cluster(6);
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = Cat(node.description.wish->shard / 2);
  Found(cluster);
  for (auto& [name, node] : cluster.nodes) node.running = node.description.info.zone != "0";
  cluster.Elect();
  cluster.Run(5s);
  EXPECT_THAT(cluster.GetStatus().recovery.awaited, IsEmpty());
}

TEST(Witnesses, AreSpreadAgainOnceASmallZonesNodeHasReturned) {
  TestCluster cluster(4);
  for (auto& [name, node] : cluster.nodes) {
    const Seat seat = node.description.wish.value_or(Seat());
    node.description.info.zone = Cat(seat.shard < 2 ? seat.replica : 0);
  }
  Found(cluster);
  cluster.nodes["s0r1"].running = false;
  cluster.Run(2 * cluster.options.replace_after);
  cluster.Restart("s0r1");
  cluster.Run(10s);
  for (auto& [name, node] : cluster.nodes) node.running = node.description.info.zone != "0";
  cluster.Run(5s);
  EXPECT_THAT(cluster.GetStatus().recovery.awaited, IsEmpty());
}

TEST(Witnesses, OutlastAnyOfThreeMachinesThatHaveAReplicaAndTwoSpares) {
  for (const std::string dead : {"s0r0", "s0r1", "s0r2"}) {
    TestCluster cluster(1);
    for (int i = 0; i < 6; ++i) cluster.AddNode(Cat("spare", i)).description.machine = Cat("s0r", i / 2);
    Found(cluster);
    EXPECT_THAT(Witnesses(cluster), SizeIs(5));
    for (auto& [name, node] : cluster.nodes) node.running = node.description.machine != dead;
    cluster.Run(5s);
    EXPECT_THAT(cluster.Publish(TestCluster::Replace("two")), IsVersion(2)) << dead;
  }
}

TEST(Witnesses, AreNoFewerOnOneMachine) {
  TestCluster cluster(1);
  for (int i = 0; i < 2; ++i) cluster.AddNode(Cat("spare", i));
  for (auto& [name, node] : cluster.nodes) node.description.machine = "only";
  Found(cluster);
  EXPECT_THAT(Witnesses(cluster), SizeIs(5));
}

TEST(Witnesses, ASilentOneIsReplacedInTimeAndNeverJustDropped) {
  TestCluster cluster(1);
  Found(cluster);
  cluster.nodes["s0r0"].running = false;
  cluster.Run(2 * cluster.options.replace_after);
  EXPECT_THAT(Witnesses(cluster), ElementsAre("s0r0", "s0r1", "s0r2"));
  cluster.AddNode("spare");
  cluster.Run(2s);
  EXPECT_THAT(Witnesses(cluster), ElementsAre("s0r1", "s0r2", "spare"));
}

TEST(Witnesses, TheSparesOfACancelledGrowthCanBeStopped) {
  TestCluster cluster(1);
  for (int i = 0; i < 6; ++i) cluster.AddNode(Cat("spare", i));
  Found(cluster);
  const DraftRef growth = *cluster.Write(TestCluster::Rebalance("grow", 3));
  cluster.Run(5s);
  ASSERT_TRUE(cluster.Call<DraftStatus>(kCancelDraft, CancelDraft{growth}).ok());
  cluster.Run(5s);
  EXPECT_THAT(Witnesses(cluster), SizeIs(5));
  for (auto& [name, node] : cluster.nodes) node.running = name.starts_with("s0");
  cluster.Run(5s);
  EXPECT_TRUE(cluster.Publish(TestCluster::Replace("two")).ok());
}

TEST(Witnesses, TheSparesThatAShrinkLeavesAreAMinorityAndCanBeStopped) {
  TestCluster cluster(3);
  Found(cluster);
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("shrink", 1)), IsVersion(2));
  cluster.Run(2 * cluster.options.retire_after);
  EXPECT_THAT(Witnesses(cluster), SizeIs(5));
  for (auto& [name, node] : cluster.nodes) node.running = name.starts_with("s0");
  cluster.Run(2 * cluster.options.replace_after);
  EXPECT_THAT(Witnesses(cluster), ElementsAre("s0r0", "s0r1", "s0r2"));
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("two")), IsVersion(3));
}

TEST(Witnesses, ADrainedOneIsReplacedAtOnce) {
  TestCluster cluster(1);
  cluster.AddNode("spare");
  Found(cluster);
  ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"s0r0", NodeAction::kDrain}).ok());
  cluster.Run(1s);
  EXPECT_THAT(Witnesses(cluster), Not(Contains("s0r0")));
}

TEST(Witnesses, StoppingAMajorityIsUnsafeThoughEveryShardKeepsTwoReplicas) {
  TestCluster cluster(1);
  cluster.AddNode("spare0");
  cluster.AddNode("spare1");
  Found(cluster);
  EXPECT_TRUE(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0", "spare0"}})->safe);
  EXPECT_THAT(cluster.Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0", "spare0", "spare1"}})->reasons,
              ElementsAre(HasSubstr("witnesses")));
}

TEST(Witnesses, ACatalogOfFormatOneNeedsEverySeatedNode) {
  TestCluster cluster;
  Found(cluster);
  Catalog old = cluster.Saved();
  old.stamp.unwitnessed = true;
  old.witnesses.clear();
  old.lineage = {};
  for (auto& [name, node] : cluster.nodes) {
    cluster.Wipe(name);
    node.known = node.stored = old;
  }
  cluster.nodes["s1r2"].running = false;
  cluster.etcd.Restore({});
  cluster.Elect();
  cluster.Run(2 * cluster.options.replace_after);
  EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s1r2"));
  cluster.Restart("s1r2");
  cluster.Run(1s);
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1)) << "the retry key survives";
  cluster.Run(1s);
  EXPECT_THAT(Witnesses(cluster), SizeIs(5));
}

TEST(TwoReplicas, KeepASpareAsWitnessWhileOneCannotReadItsRecord) {
  TestCluster cluster(1, 2);
  cluster.AddNode("spare");
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  cluster.Run(2s);
  cluster.nodes["s0r1"].witness = {};
  cluster.Run(3s);
  EXPECT_THAT(cluster.GetStatus().recovery.witnesses, ::testing::ElementsAre("s0r0", "spare"));
}

TEST(FirstWitnesses, AreAtLeastTwo) {
  TestCluster cluster(1);
  for (const char* name : {"s0r0", "s0r1"}) cluster.nodes[name].syncs_witness = false;
  cluster.Elect();
  cluster.Run(5s);
  cluster.Send(kInit, Init());
  cluster.Run(5s);
  EXPECT_TRUE(cluster.nodes["s0r2"].witness.stored.cluster.empty());
  cluster.nodes["s0r1"].syncs_witness = true;
  cluster.Run(5s);
  EXPECT_EQ(cluster.Saved().witnesses.size(), 2U);
}

}  // namespace
}  // namespace sheaf
