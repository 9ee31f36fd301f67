#include "control/levels.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::SizeIs;

struct Levelled {
  uint32_t format = 0;
  uint32_t level = 0;
  SHEAF_FIELDS(format, level)
};

class Levels : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  Levels() : TestCluster(1) {
    AddNode("spare");
    EXPECT_TRUE(Publish(Replace("one")).ok());
  }

  // As if a release of that level had stored everything, and only the controllers had been upgraded since.
  void GoBackToLevel(uint32_t level) {
    Run(2s);
    Catalog catalog = Saved();
    catalog.level = level;
    for (auto& [name, node] : nodes) {
      node.level = kLowestLevel;
      node.known.level = node.stored.level = node.witnessed.level = level;
    }
    etcd.Restore({});
    CatalogStore older = *CatalogStore::Campaign(etcd, "older");
    ASSERT_TRUE(older.Save({catalog.stamp.revision.epoch, std::make_shared<const Catalog>(catalog)}).ok());
    older.Resign();
    Elect();
    Run(5s);
  }

  void UpgradeNodes() {
    for (auto& [name, node] : nodes) node.level = kHighestLevel;
    Run(5s);
  }

  // A controller of a lower level stays out of elections.
  uint32_t LevelInEtcd() { return Decode<Levelled>(AsBytes((*etcd.Get("/sheaf/catalog"))->value))->level; }

  void ExpectHeldBack(const std::string& advice) {
    EXPECT_EQ(Saved().level, kLowestLevel);
    EXPECT_EQ(LevelInEtcd(), kLowestLevel);
    EXPECT_THAT(GetStatus().warnings, Contains(EndsWith(advice)));
  }

  void ExpectUpgraded() {
    Run(1s);
    EXPECT_EQ(Saved().level, kHighestLevel);
    EXPECT_EQ(LevelInEtcd(), kHighestLevel);
    EXPECT_THAT(GetStatus().warnings, Not(Contains(HasSubstr("upgrade"))));
  }
};

TEST_F(Levels, ANewClusterIsAtTheHighestAndRefusesAnOlderNode) {
  EXPECT_EQ(Saved().level, kHighestLevel);
  AddNode("late").level = kLowestLevel;
  Run(1s);
  EXPECT_THAT(GetStatus().recovery.foreign, SizeIs(1));
  EXPECT_FALSE(Saved().members.contains("late"));
}

TEST_F(Levels, TheCatalogWaitsForEveryNodeEvenIfItIsAway) {
  GoBackToLevel(kLowestLevel);
  ExpectHeldBack("upgrade s0r0, s0r1, s0r2, spare");
  nodes["spare"].running = false;
  UpgradeNodes();
  ExpectHeldBack("start or forget spare");
  Restart("spare");
  ExpectUpgraded();
}

TEST_F(Levels, ItWaitsForEveryRouter) {
  GoBackToLevel(kLowestLevel);
  const auto beat = [&](uint32_t level) {
    const RouterHeartbeat heartbeat{.router = {"router", "router:1", ""}, .level = level};
    leader().Handle(kRouterHeartbeat, Encode(heartbeat), now, [](const Result<Bytes>&) {});
  };
  beat(kLowestLevel);
  UpgradeNodes();
  ExpectHeldBack("start or forget router");
  beat(kLowestLevel);
  Run(1s);
  ExpectHeldBack("upgrade router");
  beat(kHighestLevel);
  ExpectUpgraded();
}

TEST_F(Levels, ItWaitsForEveryRunningController) {
  GoBackToLevel(kLowestLevel);
  leader().OnControllers({{.name = "standby", .level = kLowestLevel}});
  UpgradeNodes();
  ExpectHeldBack("upgrade standby");
  leader().OnControllers({{.name = "standby", .level = kHighestLevel}});
  ExpectUpgraded();
}

TEST_F(Levels, ACommandThatNeedsTheLevelNamesWhoHoldsItBack) {
  Term term{.random = Random(1), .fleet = Fleet(1, now), .controllers = {{.name = "standby"}}};
  EXPECT_EQ(CheckUpgraded(term, "this").ToString(),
            "conflict: this must wait until every server runs this release; upgrade standby");
  term.catalog.level = kHighestLevel;
  EXPECT_TRUE(CheckUpgraded(term, "this").ok());
  EXPECT_EQ(DescribeLaggards(term), "the upgrade is not finished; upgrade standby");
}

TEST_F(Levels, ACatalogOfALevelThatIsNotAdmittedRisesToTheLowestAtOnce) {
  GoBackToLevel(2);
  EXPECT_EQ(Saved().level, kLowestLevel);
  EXPECT_EQ(LevelInEtcd(), kLowestLevel);
}

TEST_F(Levels, ACancelStillStopsALateRequestIfEtcdIsLostDuringAnUpgrade) {
  GoBackToLevel(kLowestLevel);
  BeginDraft late = Replace("two");
  late.attempt = {7, 7};
  const DraftRef draft = *Write(late);
  ASSERT_TRUE(CallOnce(kCancelDraft, CancelDraft{.draft = draft, .attempt = late.attempt}).ok());
  Run(2s);
  etcd.Restore({});
  Elect();
  Run(5s);
  ASSERT_TRUE(Publish(Replace("other", {"b"})).ok());
  ASSERT_FALSE(Saved().IsUpgraded());
  EXPECT_EQ(Publish(late).status().code(), Code::kCancelled);
}

TEST_F(Levels, ACatalogOfLevel2GainsTheGuardOnDeltasOfItsLastRestore) {
  const uint64_t restored = Saved().stamp.published;
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.next_version = restored + 1000}).ok());
  Catalog catalog = Saved();
  catalog.level = 2;
  catalog.resumed_at = 0;
  UpgradeStored(catalog);
  EXPECT_GT(catalog.resumed_at, restored);
}

}  // namespace
}  // namespace sheaf
