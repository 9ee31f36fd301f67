#include "control/history.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

std::vector<std::string> HistoryOf(TestCluster& cluster) {
  std::vector<std::string> lines;
  const Result<EventList> history = cluster.Call<EventList>(kGetHistory, Empty());
  for (const Event& event : history->events)
    lines.push_back(Cat(event.action, ' ', event.version, ": ", event.detail));
  return lines;
}

std::vector<RouterStatus> RoutersOf(TestCluster& cluster) {
  return cluster.Call<ClusterStatus>(kGetStatus, Empty())->routers;
}

TEST(History, ARepeatedRequestIsRecordedOnceAndANewLeaderKeepsItAll) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one", {"a", "b", "c", "d", "e", "f"})), IsVersion(1));
  cluster.AddNode("spare");
  cluster.Run(1s);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(2));
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"s0r1", NodeAction::kDrain}).ok());
    ASSERT_TRUE(cluster.Call<Empty>(kLimitCaller, LimitCaller{"ranker", 5}).ok());
  }
  cluster.Elect();
  EXPECT_THAT(
      HistoryOf(cluster),
      ElementsAre("init 0: the first version is 1", "publish 1: replaced a, b, c, d and 2 more",
                  "rollback 2: to version 1", "move 0: spare takes over shard 0 from s0r1, which is draining",
                  "drain 0: s0r1", "limit 0: ranker may ask each server for 5 IDs a second"));
}

TEST(History, IsBoundedAndNeitherKindOfEventFlushesTheOther) {
  Term term{.random = Random(1), .fleet = Fleet(1, Time())};
  Catalog& catalog = term.catalog;
  RecordEvent(term, catalog, {.action = "drain"});
  for (int i = 0; i < 1000; ++i)
    RecordEvent(term, catalog, {.action = "publish", .detail = std::string(5000, 'x')});
  ASSERT_THAT(catalog.events, SizeIs(kEventsOfAKind + 1));
  EXPECT_EQ(catalog.events.front().action, "drain");
  EXPECT_THAT(catalog.events.back().detail, SizeIs(kMaxEventTextBytes));
  for (int i = 0; i < 1000; ++i) RecordEvent(term, catalog, {.action = "move"});
  EXPECT_EQ(std::ranges::count(catalog.events, "publish", &Event::action), kEventsOfAKind);
  EXPECT_THAT(catalog.events, SizeIs(2 * kEventsOfAKind));
}

TEST(Routers, OneThatIsGoneIsForgottenSoonOnlyIfAnotherServes) {
  TestCluster cluster;
  cluster.router_version = 1;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  cluster.Send(kRouterHeartbeat, RouterHeartbeat{.router = {"brief", "brief:1", ""}});
  cluster.Send(kRouterHeartbeat, RouterHeartbeat{.router = {"old name", "router:1", ""}});
  cluster.Run(10s);
  EXPECT_THAT(RoutersOf(cluster), SizeIs(2));
  cluster.Run(1min);
  EXPECT_THAT(RoutersOf(cluster), SizeIs(1));

  const ChangeNode forget{"router", NodeAction::kForget};
  EXPECT_EQ(cluster.Call<Empty>(kChangeNode, forget).status().code(), Code::kConflict);
  cluster.router_version.reset();
  cluster.Run(2min);
  EXPECT_THAT(RoutersOf(cluster), SizeIs(1));
  EXPECT_TRUE(cluster.Call<Empty>(kChangeNode, forget).ok());
  EXPECT_THAT(RoutersOf(cluster), IsEmpty());
}

}  // namespace
}  // namespace sheaf
