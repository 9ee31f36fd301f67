// sheaf lookup, rollback, status, versions and explain
#include "sheaf/lookup.h"
#include "test_cluster.h"

namespace sheaf {
namespace {

TEST(DataCommandsTest, PublishLookUpAndRollBack) {
  TestCluster cluster({.shards = 2, .routers = 1});
  ASSERT_OK(cluster->Up());
  EXPECT_THAT(cluster.Run("status"), Prints(R"({"version": 0, "under_replicated": 0,)"));
  EXPECT_THAT(cluster.Run("lookup", {"t=1"}), FailsWith("published"));

  constexpr uint32_t kRows = 120'000;
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1, kRows)}), Prints(R"({"version": 1})"));
  EXPECT_TRUE(cluster.Serves(1, 0xa1, {"--deadline-ms", "60000"}, kRows));
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xb2, kRows)}), Prints(R"({"version": 2})"));
  EXPECT_THAT(
      cluster.Run("lookup", {"t=7,-1", "t=7"}),
      Prints(R"({"version": 2, "complete": true, "in_doubt": false, )"
             R"("tables": {"t": [{"id": "7", "status": "found", "hex": "b207"}, )"
             R"({"id": "-1", "status": "missing"}, {"id": "7", "status": "found", "hex": "b207"}]}})"));
  EXPECT_TRUE(cluster.Serves(1, 0xa1, {"--version", "1"}));
  EXPECT_TRUE(cluster.Serves(2, 0xb2, {"--direct", "--min-version", "2"}));

  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(cluster.Run("rollback", {"--to", "1", "--key", "once"}), Prints(R"({"version": 3})"));
  }
  EXPECT_TRUE(cluster.Serves(3, 0xa1));
  EXPECT_THAT(cluster.Run("versions"), Prints(R"("kind": "rollback", "content": 1,)"));
  EXPECT_THAT(cluster.Run("explain", {"t=9"}), Prints(R"("status": "found", "hex": "a109")"));

  EXPECT_THAT(cluster.Run("rollback", {"--to", "9"}), FailsWith("9"));
  EXPECT_THAT(cluster.Run("lookup", {"nope=1"}), FailsWith("nope"));
  EXPECT_THAT(cluster.Run("lookup", {"--version", "9", "t=1"}), FailsWith("version 9"));
  std::string too_many;
  for (size_t id = 0; id <= kMaxRequestIds; ++id) too_many += "1,";
  EXPECT_THAT(cluster.Run("lookup", {"t=@-"}, too_many), FailsWith(Cat(kMaxRequestIds)));
  EXPECT_TRUE(cluster.Serves(3, 0xa1));
}

TEST(DataCommandsTest, ReadingAndStatusNeedOnlyOneReplicaOfEachShard) {
  TestCluster cluster({.shards = 2, .routers = 1});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_OK(cluster->Down());
  ASSERT_OK(cluster->Start({"shard-0-2", "shard-1-1", "router-0"}));

  EXPECT_TRUE(cluster.Serves(1, 0xa1));
  EXPECT_TRUE(cluster.Serves(1, 0xa1, {"--direct"}));
  EXPECT_THAT(
      cluster.Run("status"),
      Prints(
          R"({"version": 1, "under_replicated": 2, "unavailable": 0, "shards": 2, "replicas": 3, "leader": null)"));
  EXPECT_THAT(cluster.Run("explain", {"t=9"}), Prints(R"("status": "found", "hex": "a109")"));

  ASSERT_OK(cluster->Kill({"shard-1-1"}));
  const std::string some = "t=0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15";
  EXPECT_THAT(cluster.Run("lookup", {"--deadline-ms", "1000", some}), FailsWith("shard 1"));
  const ProgramOutput partial = cluster.Run("lookup", {"--deadline-ms", "1000", "--allow-partial", some});
  EXPECT_THAT(partial, Prints(R"("complete": false)"));
  EXPECT_THAT(partial, Prints(R"("status": "unavailable"})"));
  EXPECT_THAT(partial, ::testing::Not(Prints("missing")));
}

}  // namespace
}  // namespace sheaf
