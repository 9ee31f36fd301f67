#include "control/fitness.h"

#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kToday = 1'800'000'000;

TEST(Fitness, StatusNamesTheNodeWhoseClockDiffersFromMost) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.CallOnce(kInit, Init{.from_one = true}).ok());
  for (auto& [name, node] : cluster.nodes) node.vitals.unix_s = kToday;
  cluster.nodes["s0r2"].vitals.unix_s -= 3600;
  EXPECT_THAT(cluster.GetStatus().warnings, ElementsAre(HasSubstr("s0r2: its clock is 3600 s behind")));
}

TEST(Fitness, ALeaderMakesWayOnlyIfItCannotPublishAndAnotherHearsMore) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  cluster.leader().OnControllers({{.name = "other", .strays = {"s0r0"}}});
  cluster.nodes["s0r0"].running = false;
  cluster.Run(10s);
  EXPECT_FALSE(cluster.leader().WhyMakeWay());
  cluster.nodes["s0r1"].running = false;
  cluster.Run(10s);
  EXPECT_TRUE(cluster.leader().WhyMakeWay());
  cluster.leader().OnControllers({{.name = "other"}});
  EXPECT_FALSE(cluster.leader().WhyMakeWay());
}

TEST(Fitness, ALeaderMakesWayIfItsSavesDoNotReachWitnessesThatReport) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  cluster.leader().OnControllers({{.name = "other"}});
  for (const uint32_t deaf : {1, 2}) {
    cluster.nodes[Cat("s0r", deaf)].gets_saves = false;
    cluster.Send(kBeginDraft, TestCluster::Replace(Cat("key", deaf), {Cat("table", deaf)}));
    cluster.Run(10s);
    EXPECT_EQ(cluster.leader().WhyMakeWay().has_value(), deaf == 2);
  }
}

// Open: journal/bugs/zone-behind-mtu-hole-stops-publishing.md.
TEST(Fitness, KnownGapANodeThatReportsButGetsNoCatalogDelaysNoPublish) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  cluster.AddNode("spare");
  cluster.Run(5s);
  const auto is_quick = [&](uint64_t number) {
    const Time began = cluster.now;
    EXPECT_THAT(cluster.Publish(TestCluster::Replace(Cat(number))), IsVersion(number));
    return cluster.now - began < 10s;
  };
  ASSERT_TRUE(is_quick(2));
  cluster.nodes["spare"].gets_saves = false;
  cluster.Run(1min);
  const bool was_quick = is_quick(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_quick), "was_quick");
}

TEST(Fitness, ALeaderDoesNotMakeWayForNodesThatWereLeftOutOfARestore) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  cluster.nodes["s0r0"].running = cluster.nodes["s0r1"].running = false;
  cluster.Run(10s);
  for (const bool is_own : {true, false}) {
    SelfCheck standby;
    for (const Time at : {cluster.now - 10s, cluster.now})
      standby.OnStray("s0r0", is_own ? cluster.leader().founding() : Uid{7, 7}, at);
    ControllerNote note{.name = "other"};
    standby.Describe({kToday}, cluster.now, note);
    cluster.leader().OnControllers({note});
    EXPECT_EQ(cluster.leader().WhyMakeWay().has_value(), is_own);
  }
}

TEST(Fitness, ALeaderWhoseClockJumpsMakesWayOnlyForASoundController) {
  TestCluster cluster(1);
  cluster.Run(10s);
  SelfCheck check;
  ControllerNote own{.name = cluster.options.name};
  check.Describe({kToday}, cluster.now, own);
  EXPECT_FALSE(own.unfit);
  check.Describe({kToday - 3600}, cluster.now + 1s, own);
  cluster.leader().OnControllers({own, {.name = "other", .unfit = true}});
  EXPECT_FALSE(cluster.leader().WhyMakeWay());
  cluster.leader().OnControllers({own, {.name = "other"}});
  EXPECT_TRUE(cluster.leader().WhyMakeWay());
  check.Describe({kToday + 2}, cluster.now + 2s, own);
  EXPECT_FALSE(own.unfit);
}

TEST(ControllerRoll, FollowsAMoveAndForgetsAControllerThatIsGone) {
  FakeKvStore etcd;
  ControllerRoll watcher(etcd);
  ASSERT_TRUE(ControllerRoll(etcd).Exchange({.name = "b", .address = "old"}).ok());
  ASSERT_TRUE(ControllerRoll(etcd).Exchange({.name = "b", .address = "new"}).ok());
  EXPECT_EQ(watcher.Exchange({.name = "a"})->at(1).address, "new");
  etcd.AdvanceTime(1min);
  EXPECT_EQ(watcher.Exchange({.name = "a"})->size(), 1U);
}

}  // namespace
}  // namespace sheaf
