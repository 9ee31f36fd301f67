#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Absence, AWipedNodeIsToldToWaitNoLongerOnceItsPeerWouldLoseItsSeat) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.Publish(TestCluster::Replace("one")).ok());
  FakeNode& wiped = cluster.nodes["s0r0"];
  wiped.lost = {cluster.Saved().Current()->manifest.identity};
  cluster.Wipe("s0r0");
  cluster.nodes["s0r1"].running = false;
  cluster.Run(cluster.options.replace_after - 5s);
  EXPECT_THAT(wiped.last_reply.absent_peers, IsEmpty());
  EXPECT_FALSE(wiped.last_reply.witnesses_lost);
  cluster.Run(10s);
  EXPECT_THAT(wiped.last_reply.absent_peers, ElementsAre("s0r1"));
  EXPECT_FALSE(wiped.last_reply.witnesses_lost) << "the other two are a majority, if s0r1 returns";
  EXPECT_THAT(cluster.nodes["s0r2"].last_reply.absent_peers, IsEmpty()) << "it awaits nothing";
  cluster.Wipe("s0r2");
  cluster.Run(5s);
  EXPECT_TRUE(wiped.last_reply.witnesses_lost);
}

// No draft ends without proof, and no witness is replaced.
TEST(Absence, AColdStartWithADeadWitnessLeavesNoNodeWaitingForIt) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.Publish(TestCluster::Replace("one")).ok());
  const DraftRef draft = *cluster.Write(TestCluster::Replace("two"));
  for (auto& [name, node] : cluster.nodes) node.stalled = true;
  cluster.Send(kCommitDraft, CommitDraft{draft, true});
  cluster.Run(1s);
  ASSERT_TRUE(cluster.Saved().FindDraft(draft.id)->candidate);
  for (const auto& [name, node] : cluster.nodes) cluster.Restart(name);
  cluster.nodes["s0r1"].running = false;
  cluster.Elect();
  const HeartbeatReply& reply = cluster.nodes["s0r0"].last_reply;
  cluster.Run(cluster.options.replace_after - 5s);
  EXPECT_THAT(reply.absent_peers, IsEmpty());
  EXPECT_FALSE(reply.witnesses_lost);
  cluster.Run(10s);
  EXPECT_THAT(reply.absent_peers, ElementsAre("s0r1"));
  EXPECT_TRUE(reply.witnesses_lost);
}

}  // namespace
}  // namespace sheaf
