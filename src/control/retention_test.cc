#include "control/retention.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

TEST(Retention, TimeWithoutProofUsesUpNoGrace) {
  TestCluster cluster(1);
  for (const char* key : {"one", "two", "three"})
    ASSERT_TRUE(cluster.Publish(TestCluster::Replace(key)).ok());
  cluster.Run(500ms);
  for (auto& [name, node] : cluster.nodes) node.running = false;
  cluster.Run(20s);
  for (const auto& [name, node] : cluster.nodes) cluster.Restart(name);
  cluster.Run(9s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 2, 3));
  cluster.Run(2s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(2, 3));
}

TEST(Retention, APublishThatChangesNoRowLeavesTheWayBack) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("good")), IsVersion(1));
  cluster.checksum_of_next_table = 7;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("bad")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("bad again")), IsVersion(3));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 3));

  // The same bytes under another type are other rows.
  BeginDraft retyped = TestCluster::Replace("retyped");
  retyped.tables[0].shape = {8, ElementType::kFloat16};
  retyped.allow_reshape = true;
  ASSERT_THAT(cluster.Publish(retyped), IsVersion(4));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(3, 4));
}

TEST(Retention, AnOpenDraftKeepsItsBase) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  const DraftRef open =
      *cluster.Write({.key = "open", .tables = {{.name = "a", .change = ChangeKind::kPatch}}});
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("2", {"b"})), IsVersion(2));
  ASSERT_TRUE(cluster.Write(TestCluster::Replace("builds on nothing", {"c"})).ok());
  for (int i = 3; i <= 4; ++i)
    ASSERT_THAT(cluster.Publish(TestCluster::Replace(Cat(i), {"b"})), IsVersion(i));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 3, 4));
  ASSERT_THAT(cluster.Commit(open), IsVersion(5));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(4, 5));
}

TEST(Retention, GraceCountsFromTheSaveThatDisplacedAVersion) {
  Term term{.random = Random(1), .fleet = Fleet(1, Time())};
  for (uint64_t number = 1; number <= 3; ++number) {
    term.saved = std::make_shared<const Catalog>(term.catalog);
    term.catalog.versions.push_back({.manifest = {.number = number}, .content = number});
  }
  Retention retention;
  const auto retained_after = [&](Duration wait) {
    retention.Tick(term);
    term.fleet.Advance(term.now() + wait);
    retention.Tick(term);
    return term.catalog.versions.size();
  };
  EXPECT_EQ(retained_after(12s), 3);
  term.saved = std::make_shared<const Catalog>(term.catalog);
  EXPECT_EQ(retained_after(9s), 3);
  EXPECT_EQ(retained_after(2s), 2);
}

TEST(Retention, OnlyAnAdministratorLowersTheCount) {
  TestCluster cluster;
  cluster.options.keep_contents = 4;
  cluster.Elect();
  for (int version = 1; version <= 5; ++version)
    ASSERT_THAT(cluster.Publish(TestCluster::Replace(Cat(version))), IsVersion(version));
  EXPECT_THAT(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{3}),
              FailsWith(Code::kConflict, "keep_versions = 4"));

  cluster.options.keep_contents = 2;
  cluster.Elect();
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions())->count, 4);

  ASSERT_TRUE(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{3}).ok());
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(3, 4, 5));
}

// Version 2 has the rows of version 1 on one more shard, which is lost.
struct LostNewShard : testing::Test, TestCluster {
  LostNewShard() : TestCluster(2) {
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
    for (const char* name : {"x", "y", "z"}) AddNode(name);
    TestCluster::Run(2s);
    EXPECT_THAT(Publish(Rebalance("grow", 3)), IsVersion(2));
    for (const char* name : {"x", "y", "z"}) nodes[name].lost = {Saved().FindVersion(2)->manifest.identity};
    TestCluster::Run(3min);
  }
};

TEST_F(LostNewShard, TheLastWholeVersionStaysUntilALaterOneIsWhole) {
  EXPECT_THAT(Retained(), ElementsAre(1, 2));
  Elect();
  TestCluster::Run(20s);
  EXPECT_THAT(Retained(), ElementsAre(1, 2));
  nodes["x"].lost.clear();
  TestCluster::Run(1s);
  EXPECT_THAT(Retained(), ElementsAre(2));
}

TEST_F(LostNewShard, AVersionThatEveryHolderLacksIsNotKeptForIt) {
  ASSERT_THAT(Retained(), ElementsAre(1, 2));
  for (const char* name : {"s0r0", "s0r1"}) nodes[name].lost = {Saved().FindVersion(1)->manifest.identity};
  nodes["s0r2"].running = false;
  TestCluster::Run(3min);
  EXPECT_THAT(Retained(), ElementsAre(1, 2));
  nodes["s0r2"].lost = nodes["s0r0"].lost;
  Restart("s0r2");
  TestCluster::Run(2s);
  EXPECT_THAT(Retained(), ElementsAre(2));
}

TEST_F(LostNewShard, OnlyAVersionThatCannotBeReadMakesRoomForARebuild) {
  ASSERT_THAT(Retained(), ElementsAre(1, 2));
  for (const char* name : {"s1r0", "s1r1"}) nodes[name].refusal = {Code::kNoSpace, "full"};
  ASSERT_THAT(Publish(Replace("cure")), FailsWith(Code::kNoSpace, "full"));
  TestCluster::Run(2s);
  ASSERT_THAT(Retained(), ElementsAre(1, 2));
  for (const char* name : {"s0r0", "s0r1"}) nodes[name].lost = {Saved().FindVersion(1)->manifest.identity};
  nodes["s0r2"].running = false;
  TestCluster::Run(4s);
  EXPECT_THAT(Retained(), ElementsAre(2));
}

}  // namespace
}  // namespace sheaf
