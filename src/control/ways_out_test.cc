// What must still work when something is full or sick.
#include "base/test_memory_limit.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

BeginDraft Drop(const std::string& key, const std::string& table) {
  return {.key = key, .tables = {{.name = table, .change = ChangeKind::kDrop}}, .parts = 0};
}

TEST(WaysOut, ARollbackAndADropPassAFullListOfDrafts) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1", {"a", "b"})), IsVersion(1));
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("2")), IsVersion(2));
  int abandoned = 0;
  while (cluster.Write(TestCluster::Replace(Cat("try ", abandoned), {"other"})).ok()) ++abandoned;
  EXPECT_EQ(abandoned, 64);
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
  EXPECT_THAT(cluster.Publish(Drop("drop", "b")), IsVersion(4));
}

TEST(WaysOut, RollbacksAndDropsPassAFullCatalog) {
  TestCluster cluster(1);
  cluster.options.keep_contents = kMostKeptContents;
  cluster.options.max_catalog_bytes = size_t{1100} * 1024;
  cluster.Elect();
  std::vector<std::string> names;
  while (names.size() < 600) names.push_back(Cat(std::string(190, 'x'), names.size()));
  Result<uint64_t> version = cluster.Publish(TestCluster::Replace("all", names));
  uint64_t newest = 0;
  for (; version.ok() && *version < kMostKeptContents;
       version = cluster.Publish(TestCluster::Replace(Cat(newest))))
    newest = *version;
  ASSERT_THAT(version, FailsWith(Code::kTooLarge, "catalog"));

  ASSERT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(newest + 1));
  EXPECT_EQ(cluster.Retained().size(), newest + 1);
  for (uint64_t i = 0; i < 3; ++i)
    EXPECT_THAT(cluster.Publish(Drop(names[i], names[i])), IsVersion(newest + 2 + i));
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("again", newest)), IsVersion(newest + 5));
}

// With 2.4 MB of catalog.
void PublishManyTables(TestCluster& cluster) {
  cluster.options.keep_contents = kMostKeptContents;
  cluster.Elect();
  std::vector<std::string> names;
  while (names.size() < 2000) names.push_back(Cat(std::string(190, 'x'), names.size()));
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("all", names)), IsVersion(1));
  for (int i = 2; i <= 4; ++i) ASSERT_THAT(cluster.Publish(TestCluster::Replace(Cat(i))), IsVersion(i));
}

TEST(WaysOut, OnlyTheyPassACatalogThatWouldFillAController) {
  TestCluster cluster(1);
  PublishManyTables(cluster);
  const TestMemoryLimit limit(32);
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("more")),
              FailsWith(Code::kTooLarge, "give the controllers more memory"));
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(5));
  EXPECT_THAT(cluster.Retained(), testing::ElementsAre(1, 2, 3, 4, 5));
  TestMemoryLimit::Set(256);
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("again")), IsVersion(6));
}

TEST(WaysOut, OnlyTheyPassACatalogThatWouldFillARouter) {
  TestCluster cluster(1);
  PublishManyTables(cluster);
  cluster.router_version = 100;
  cluster.router_memory = 32 << 20;
  cluster.Run(1s);
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("more")),
              FailsWith(Code::kTooLarge, "give router more memory"));
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(5));
  cluster.router_version.reset();
  cluster.Run(cluster.options.replace_after + 1s);
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("again")), IsVersion(6));
}

TEST(WaysOut, APublishIsQueuedBehindARebalanceButNotARebalanceBehindAWriter) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  const DraftRef writer = *cluster.Write(TestCluster::Replace("2"));
  EXPECT_FALSE(cluster.Call<DraftStatus>(kBeginRebalance, TestCluster::Rebalance("move"))->queued);
  ASSERT_THAT(cluster.Commit(writer), IsVersion(2));
  ASSERT_TRUE(cluster.Write(TestCluster::Rebalance("move")).ok());
  EXPECT_TRUE(cluster.Call<DraftStatus>(kBeginDraft, TestCluster::Replace("3"))->queued);
}

TEST(WaysOut, OneSickDiskIsLeftBehindNamedAndReplacedButTwoAreAnError) {
  TestCluster cluster(1);
  cluster.AddNode("spare");
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  const Status full(Code::kNoSpace, "the disk is full", Reason::kDiskFull);
  cluster.nodes["s0r1"].refusal = full;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("2")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
  EXPECT_THAT(cluster.GetStatus().warnings, testing::Contains("s0r1: the disk is full"));

  cluster.nodes["s0r2"].refusal = {Code::kIoError, "read-only"};
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("4")), FailsWith(Code::kIoError, "s0r2"));
  cluster.nodes["s0r2"].refusal = {};
  cluster.nodes["s0r1"].disk_failing_for = 1h;
  cluster.Run(1s);
  EXPECT_THAT(cluster.Saved().replicas[0], testing::ElementsAre("s0r0", "spare", "s0r2"));
}

TEST(WaysOut, OnePublishOfEveryTableMakesALostShardWhole) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  for (auto& [name, node] : cluster.nodes) node.lost.insert(cluster.Saved().Current()->manifest.identity);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 1U);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("2")), IsVersion(2));
  EXPECT_EQ(cluster.GetStatus().under_replicated, 0U);
  EXPECT_THAT(cluster.GetStatus().warnings,
              testing::Contains(testing::HasSubstr("version 1 cannot be read")));
}

}  // namespace
}  // namespace sheaf
