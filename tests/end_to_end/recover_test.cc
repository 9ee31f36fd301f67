// `sheaf recover` and `status` on real clusters that have lost disks, or been given the wrong ones.
#include <filesystem>

#include "test_cluster.h"

namespace sheaf {
namespace {

using testing::Value;

std::string DataDir(TestCluster& cluster, const std::string& name) {
  return Cat(cluster.dir(), "/data/", name);
}

void CopyFolder(const std::string& from, const std::string& to) {
  std::filesystem::remove_all(to);
  std::filesystem::copy(from, to, std::filesystem::copy_options::recursive);
}

bool EventuallyPrints(TestCluster& cluster, const std::string& command, const std::string& text) {
  return Eventually([&] { return Value(cluster.Run(command), Prints(text)); });
}

uint64_t Publish(TestCluster& cluster, const std::string& folder) {
  const ProgramOutput output = cluster.Run("publish", {folder});
  EXPECT_THAT(output, Succeeds());
  return std::strtoull(output.out.c_str() + (output.out.find(' ') + 1), nullptr, 10);
}

uint64_t UnixMs() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

TEST(RecoverTest, PublishesAwaitLostWitnessesUntilTheLossIsAccepted) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  EXPECT_THAT(cluster.Run("recover"), Prints(R"("awaited": [])"));

  const uint64_t before_loss = UnixMs();
  cluster.Wipe({"shard-0-0", "shard-0-1"});
  ASSERT_THAT(cluster.Control("start", {"shard-0-0", "shard-0-1"}), Succeeds());
  EXPECT_TRUE(EventuallyPrints(cluster, "recover", R"("awaited": ["shard-0-0", "shard-0-1"])"));
  EXPECT_TRUE(EventuallyPrints(cluster, "status", R"("under_replicated": 0,)"));
  const std::string second = cluster.WriteVersion(0xb2);
  EXPECT_THAT(cluster.Run("publish", {second}), FailsWith("shard-0-0, shard-0-1"));
  EXPECT_TRUE(cluster.Serves(1, 0xa1));

  EXPECT_THAT(cluster.Run("recover", {"--accept-loss", "shard-0-0"}), FailsWith("also awaits shard-0-1"));
  ASSERT_THAT(cluster.Run("recover", {"--accept-loss", "shard-0-0", "shard-0-1"}),
              Prints(R"("awaited": [])"));
  const uint64_t resumed = Publish(cluster, second);
  EXPECT_GT(resumed, before_loss);
  EXPECT_TRUE(cluster.Serves(resumed, 0xb2));
}

TEST(RecoverTest, AClusterRestoredFromASnapshotGoesOnFromTheGivenNumberUnderItsOldRouter) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  std::vector<std::string> stateful;
  for (const ProcessRole role : {ProcessRole::kController, ProcessRole::kEtcd, ProcessRole::kShard})
    std::ranges::copy(cluster.Names(role), std::back_inserter(stateful));
  const std::string data = Cat(cluster.dir(), "/data");
  const std::string snapshot = Cat(cluster.dir(), "/snapshot");

  ASSERT_OK(cluster->Kill(stateful));
  CopyFolder(data, snapshot);
  ASSERT_OK(cluster->Up());
  const uint64_t lost = Publish(cluster, cluster.WriteVersion(0xb2));
  ASSERT_TRUE(cluster.Serves(lost, 0xb2, {"--routed"}));

  ASSERT_OK(cluster->Kill(stateful));
  CopyFolder(snapshot, data);
  ASSERT_THAT(cluster.Control("start", stateful), Succeeds());
  const uint64_t next = 2 * lost;
  ASSERT_THAT(cluster.Run("recover", {"--next-version", Cat(next)}),
              Prints(Cat(R"("next_version": )", next)));
  EXPECT_THAT(cluster.Run("recover", {"--next-version", Cat(next - 1)}), FailsWith("can only rise"));
  ASSERT_EQ(Publish(cluster, cluster.WriteVersion(0xc3)), next);
  EXPECT_TRUE(cluster.Serves(next, 0xc3, {"--routed"}));
}

TEST(RecoverTest, StatusNamesANodeOnAnotherClustersDisk) {
  TestCluster other({.shards = 1, .routers = 0});
  ASSERT_OK(other->Up());
  ASSERT_THAT(other.Run("publish", {other.WriteVersion(0xee)}), Succeeds());
  ASSERT_OK(other->Kill({"shard-0-0"}));

  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_OK(cluster->Kill({"shard-0-0"}));
  CopyFolder(DataDir(other, "shard-0-0"), DataDir(cluster, "shard-0-0"));
  ASSERT_OK(cluster->Start({"shard-0-0"}));
  EXPECT_TRUE(EventuallyPrints(cluster, "status", R"("foreign": [{"name": "shard-0-0")"));
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xb2)}), Prints(R"({"version": 2})"));
  EXPECT_TRUE(cluster.Serves(2, 0xb2, {"--direct"}));

  ASSERT_OK(cluster->Kill({"shard-0-0"}));
  ASSERT_OK(other->Kill({"shard-0-1", "shard-0-2"}));
  CopyFolder(DataDir(cluster, "shard-0-0"), DataDir(other, "shard-0-0"));
  ASSERT_OK(other->Start({"shard-0-0"}));
  EXPECT_TRUE(Eventually([&] { return static_cast<bool>(other.Serves(1, 0xee, {"--direct"})); }));
}

}  // namespace
}  // namespace sheaf
