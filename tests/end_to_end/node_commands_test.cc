// Changing a live cluster: drain, safe-to-stop, rebalance and a new etcd.
#include "test_cluster.h"

namespace sheaf {
namespace {

TEST(NodeCommandsTest, ADrainedNodesRowsAreOnTheSpare) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  EXPECT_THAT(cluster.Run("safe-to-stop", {"--wait-s", "60", "shard-0-0"}), Prints(R"("safe": true)"));
  EXPECT_THAT(cluster.Run("safe-to-stop", {"shard-0-0", "shard-0-1"}), FailsWith("shard 0"));
  // What a node reported before it died no longer counts, however soon the question comes.
  ASSERT_OK(cluster->Kill({"shard-0-2"}));
  EXPECT_THAT(cluster.Run("safe-to-stop", {"shard-0-0"}), FailsWith("shard 0"));
  ASSERT_OK(cluster->Up());
  EXPECT_THAT(cluster.Run("safe-to-stop", {"nobody"}), FailsWith("nobody"));
  EXPECT_THAT(cluster.Run("drain", {"shard-0-0"}), FailsWith("spare"));

  ASSERT_THAT(cluster.Control("add", {"--spares", "1"}), Succeeds());
  ASSERT_THAT(cluster.Run("drain", {"shard-0-0"}), Prints(R"("state": "drained")"));
  EXPECT_THAT(cluster.Run("forget", {"shard-0-1"}), FailsWith("shard-0-1"));
  ASSERT_OK(cluster->Kill({"shard-0-0"}));
  EXPECT_TRUE(Eventually([&] { return cluster.Run("forget", {"shard-0-0"}).exit_code == 0; }));
  EXPECT_THAT(cluster.Run("status"), Prints(R"("under_replicated": 0,)"));

  ASSERT_OK(cluster->Kill({"shard-0-1", "shard-0-2"}));
  EXPECT_TRUE(cluster.Serves(1, 0xa1));
}

TEST(NodeCommandsTest, TheShardCountGrowsOntoNewNodes) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_THAT(cluster.Control("add", {"--spares", "3"}), Succeeds());
  ASSERT_THAT(cluster.Run("rebalance", {"--shards", "2"}), Prints(R"({"version": 2})"));
  EXPECT_TRUE(cluster.Serves(2, 0xa1));
  EXPECT_THAT(cluster.Run("status"), Prints(R"("shards": 2, "replicas": 3,)"));
}

TEST(NodeCommandsTest, PublishingResumesWithTheNextNumberAfterEtcdIsLost) {
  TestCluster cluster({.shards = 2, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  const std::string second = cluster.WriteVersion(0xb2);
  cluster.Wipe(cluster.Names(ProcessRole::kEtcd));
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {second}), Prints(R"({"version": 2})"));
  EXPECT_TRUE(cluster.Serves(2, 0xb2));
  EXPECT_TRUE(cluster.Serves(1, 0xa1, {"--version", "1"}));
}

}  // namespace
}  // namespace sheaf
