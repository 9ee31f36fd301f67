#include "control/reach.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr uint64_t kReal = 1;
constexpr uint64_t kClone = 2;

class ReachTest : public ::testing::Test {
 protected:
  // A process named "node" gets a session, and reports.
  Status Speak(uint64_t process) {
    Heartbeat heartbeat;
    heartbeat.node.info = {"node", "node:1", ""};
    heartbeat.incarnation = {process, process};
    heartbeat.process = process;
    SHEAF_TRY(fleet_.OnHeartbeat(heartbeat));
    heartbeat.session = fleet_.nodes().at("node").session;
    heartbeat.sequence = ++sequence_;
    return fleet_.OnHeartbeat(heartbeat).status();
  }

  AddressCheck NextCheck() {
    fleet_.Advance(fleet_.now() + 1min);
    const std::vector<AddressCheck> checks = reach_.TakeDue(fleet_);
    EXPECT_THAT(checks, SizeIs(1));
    return checks.empty() ? AddressCheck() : checks[0];
  }

  void Answer(const Result<ProcessToken>& answer) { reach_.OnChecked(NextCheck(), answer, fleet_); }

  Fleet fleet_{1, Time()};
  Reach reach_;
  uint64_t sequence_ = 0;
};

TEST_F(ReachTest, ACloneThatHoldsTheNameLosesItToTheProcessAtTheAddress) {
  for (const uint64_t process : {kClone, kReal, kClone}) ASSERT_TRUE(Speak(process).ok());
  ASSERT_FALSE(Speak(kReal).ok());
  Answer(ProcessToken{"node", kReal});
  EXPECT_FALSE(fleet_.IsUp("node"));
  EXPECT_TRUE(Speak(kReal).ok());
  EXPECT_EQ(Speak(kClone).code(), Code::kConflict);
  EXPECT_EQ(fleet_.LiveReport("node")->process, kReal);
}

TEST_F(ReachTest, ACloneIsHeardAgainOnlyOnceTheAddressLeadsToIt) {
  ASSERT_TRUE(Speak(kClone).ok());
  Answer(ProcessToken{"node", kReal});
  Answer(Status(Code::kUnavailable, "refused"));
  EXPECT_FALSE(Speak(kClone).ok());
  Answer(ProcessToken{"node", kClone});
  EXPECT_TRUE(Speak(kClone).ok());
}

TEST_F(ReachTest, AnAnswerFromBeforeARestartDisownsNobody) {
  ASSERT_TRUE(Speak(1).ok());
  const AddressCheck check = NextCheck();
  ASSERT_TRUE(Speak(2).ok());
  reach_.OnChecked(check, ProcessToken{"node", 1}, fleet_);
  EXPECT_TRUE(fleet_.IsUp("node"));
  EXPECT_EQ(reach_.TakeDue(fleet_).at(0).process, 2U);
}

TEST_F(ReachTest, ALiveNodeIsNamedAfterThreeMissesUntilItAnswers) {
  ASSERT_TRUE(Speak(kReal).ok());
  Answer(Status(Code::kUnavailable, "refused"));
  Answer(ProcessToken{"another", 7});
  EXPECT_THAT(reach_.DescribeUnreached(fleet_), IsEmpty());
  Answer(Status(Code::kDeadlineExceeded, "silent"));
  EXPECT_THAT(reach_.DescribeUnreached(fleet_), HasSubstr("node at node:1"));
  Answer(ProcessToken{"node", kReal});
  EXPECT_THAT(reach_.DescribeUnreached(fleet_), IsEmpty());
}

TEST_F(ReachTest, SoIsARouterButNotOnceItHasStopped) {
  fleet_.OnRouterHeartbeat({.router = {"router", "router:1", ""}});
  for (int call = 0; call < 3; ++call) reach_.OnRouterCalled("router", false);
  EXPECT_THAT(reach_.DescribeUnreached(fleet_), HasSubstr("router at router:1"));
  fleet_.Advance(fleet_.now() + 1min);
  EXPECT_THAT(reach_.DescribeUnreached(fleet_), IsEmpty());
}

class UnreachedNode : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  UnreachedNode() : TestCluster(1) {
    checks_addresses = true;
    AddNode("spare");
    for (const auto& [name, node] : nodes) Restart(name);
    Run(2s);
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
  }

  void RestartBehindFirewall(const std::string& name) {
    nodes[name].takes_calls = false;
    Restart(name);
    Run(1s);
  }

  bool MayStop(const std::string& name) { return Call<StopVerdict>(kCheckStop, CheckStop{{name}})->safe; }

  Result<Empty> Drain(const std::string& name) {
    return Call<Empty>(kChangeNode, ChangeNode{.node = name, .action = NodeAction::kDrain});
  }
};

TEST_F(UnreachedNode, IsNoCopyAndInTheEndLosesItsSeat) {
  RestartBehindFirewall("s0r0");
  EXPECT_FALSE(MayStop("s0r1"));
  Run(6s);
  EXPECT_EQ(GetStatus().under_replicated, 1U);
  EXPECT_EQ(Saved().replicas[0][0], "s0r0");
  Run(options.replace_after);
  EXPECT_EQ(Saved().replicas[0][0], "spare");
  EXPECT_TRUE(MayStop("s0r1"));
}

TEST_F(UnreachedNode, IsNoSuccessor) {
  RestartBehindFirewall("spare");
  Run(6s);
  EXPECT_THAT(Drain("s0r0"), FailsWith(Code::kConflict, "no spare"));
}

TEST_F(UnreachedNode, ThatHasJustTakenASeatReleasesNoCopy) {
  RestartBehindFirewall("spare");
  ASSERT_TRUE(Drain("s0r0").ok());
  Run(options.replace_after + 20s);
  EXPECT_TRUE(Holds("s0r0", 1, 0));
  EXPECT_EQ(GetStatus().nodes.back().held_up_by, "spare");
}

TEST_F(UnreachedNode, IsNotBlamedForATimeInWhichTheLeaderReachedNobody) {
  const Holders seats = Saved().replicas;
  for (auto& [name, node] : nodes) node.takes_calls = false;
  Run(options.replace_after + 1min);
  nodes["spare"].takes_calls = true;
  Run(3s);
  EXPECT_EQ(Saved().replicas, seats);
}

TEST_F(UnreachedNode, IsNoCopyThoughNoOtherAnswersEither) {
  for (auto& [name, node] : nodes) node.takes_calls = false;
  Run(40s);
  EXPECT_EQ(GetStatus().unavailable, 1U);
  EXPECT_EQ(GetStatus().under_replicated, 1U);
  for (auto& [name, node] : nodes) node.takes_calls = true;
  Run(3s);
  EXPECT_EQ(GetStatus().unavailable, 0U);
  EXPECT_EQ(GetStatus().under_replicated, 0U);
}

TEST_F(UnreachedNode, IsNoCopyToANewLeaderThatReachesNobody) {
  const Holders seats = Saved().replicas;
  for (auto& [name, node] : nodes) {
    node.takes_calls = false;
    node.misses_are_faults = true;
  }
  Elect();
  Run(options.replace_after + 1min);
  EXPECT_EQ(GetStatus().unavailable, 1U);
  EXPECT_EQ(GetStatus().under_replicated, 1U);
  EXPECT_FALSE(MayStop("s0r1"));
  EXPECT_EQ(Saved().replicas, seats);
  for (auto& [name, node] : nodes) node.takes_calls = true;
  Run(3s);
  EXPECT_EQ(GetStatus().under_replicated, 0U);
  EXPECT_TRUE(MayStop("s0r1"));
}

TEST_F(UnreachedNode, IsNoCopyIfOnlyRoutersMissItButKeepsItsSeat) {
  router_version = 1;
  nodes["s0r0"].takes_routers_calls = false;
  Run(options.replace_after + 1min);
  EXPECT_EQ(GetStatus().under_replicated, 1U);
  EXPECT_THAT(GetStatus().warnings, ::testing::Contains(HasSubstr("but no router: s0r0 at s0r0:1")));
  EXPECT_FALSE(MayStop("s0r1"));
  EXPECT_EQ(Saved().replicas[0][0], "s0r0");
  nodes["s0r0"].takes_routers_calls = true;
  Run(3s);
  EXPECT_THAT(GetStatus().warnings, IsEmpty());
  EXPECT_TRUE(MayStop("s0r1"));
}

// Open, since no seat moves on the routers' word: journal/bugs/hidden-spare-takes-seat.md.
TEST_F(UnreachedNode, KnownGapThatOnlyRoutersMissInTheEndLeavesItsSeatToASpare) {
  router_version = 1;
  Run(3s);
  nodes["s0r0"].takes_routers_calls = false;
  Run(3 * options.replace_after + 1min);
  const uint32_t under_replicated = GetStatus().under_replicated;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(under_replicated, 0U), "under_replicated");

  // The spare was fit all along.
  ASSERT_TRUE(Drain("s0r0").ok());
  Run(30s);
  EXPECT_EQ(Saved().replicas[0][0], "spare");
  EXPECT_EQ(GetStatus().under_replicated, 0U);
}

class HiddenSpare : public UnreachedNode {
 protected:
  HiddenSpare() {
    router_version = 1;
    nodes["spare"].takes_routers_calls = false;
    Run(30s);
  }

  // Its name alone would make it the second choice.
  void AddSoundSpare() {
    AddNode("z");
    Run(3s);
  }
};

TEST_F(HiddenSpare, ComesLastForADrainedSeat) {
  AddSoundSpare();
  ASSERT_TRUE(Drain("s0r0").ok());
  EXPECT_EQ(Saved().replicas[0][0], "z");
}

TEST_F(HiddenSpare, ComesLastForADeadReplicasSeat) {
  AddSoundSpare();
  nodes["s0r0"].running = false;
  Run(options.replace_after + 20s);
  EXPECT_EQ(Saved().replicas[0][0], "z");
  EXPECT_EQ(GetStatus().under_replicated, 0U);
}

TEST_F(HiddenSpare, ComesLastForTheSeatsOfANewShard) {
  for (const char* name : {"x", "y"}) AddNode(name);
  AddSoundSpare();
  router_version = 2;
  ASSERT_THAT(Publish(Rebalance("grow", 2)), IsVersion(2));
  EXPECT_THAT(Saved().replicas[1], ::testing::UnorderedElementsAre("x", "y", "z"));
}

TEST_F(HiddenSpare, StillMakesTheThirdCopyIfItIsTheOnlyOne) {
  nodes["s0r0"].running = false;
  Run(options.replace_after + 20s);
  EXPECT_TRUE(Holds("spare", 1, 0));
}

TEST_F(HiddenSpare, IsNamedByADrainThatWaitsForIt) {
  ASSERT_TRUE(Drain("s0r0").ok());
  Run(options.replace_after + 20s);
  EXPECT_TRUE(Holds("s0r0", 1, 0));
  EXPECT_EQ(GetStatus().nodes.back().held_up_by, "spare");
}

TEST_F(UnreachedNode, LetsNoOtherStopBeforeARouterHasReachedItsProcessUnderThisLeader) {
  const auto ever_may_stop = [&] {
    bool may_stop = false;
    for (const Time end = now + 15s; now < end; Run(100ms)) may_stop |= MayStop("s0r1");
    return may_stop;
  };
  router_version = 1;
  Run(2s);
  ASSERT_TRUE(MayStop("s0r1"));
  nodes["s0r0"].takes_routers_calls = false;
  Restart("s0r0");
  Run(100ms);
  EXPECT_FALSE(ever_may_stop());
  router_version.reset();  // It takes a moment to find the new leader.
  Elect();
  Run(1s);
  EXPECT_FALSE(MayStop("s0r1"));
  router_version = 1;
  EXPECT_FALSE(ever_may_stop());
  nodes["s0r0"].takes_routers_calls = true;
  EXPECT_TRUE(ever_may_stop());
}

TEST_F(UnreachedNode, CountsIfTheRoutersReachNoneButTheLeaderDoes) {
  router_version = 1;
  for (auto& [name, node] : nodes) node.takes_routers_calls = false;
  Run(1min);
  EXPECT_THAT(GetStatus().warnings, ::testing::Contains(HasSubstr("4 running nodes answer the leader but")));
  EXPECT_TRUE(MayStop("s0r1"));
}

TEST_F(UnreachedNode, IsNoCopyToANewLeaderIfNeitherItNorARouterReachesAny) {
  router_version = 1;
  for (auto& [name, node] : nodes) {
    node.takes_routers_calls = false;
    RestartBehindFirewall(name);
  }
  Elect();
  Run(1min);
  EXPECT_EQ(GetStatus().unavailable, 1U);
}

// Each reaches itself, no leader has called its process, and there is no router. It fails once the bug is
// fixed.
TEST_F(UnreachedNode, KnownGapIsACopyAgainToANewLeaderIfAllStartedBehindAFirewall) {
  for (const auto& [name, node] : nodes) RestartBehindFirewall(name);
  Run(40s);
  ASSERT_EQ(GetStatus().unavailable, 1U);
  Elect();
  Run(1min);
  const uint32_t unavailable = GetStatus().unavailable;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unavailable, 1U), "unavailable");
  EXPECT_THAT(GetStatus().warnings, ::testing::Contains(HasSubstr("do not answer the leader")));
}

TEST_F(UnreachedNode, ComesLastForTheSeatsOfANewShard) {
  for (const char* name : {"a", "b"}) AddNode(name).takes_calls = false;
  AddNode("c");
  Run(10s);
  ASSERT_THAT(Publish(Rebalance("grow", 2)), IsVersion(2));
  EXPECT_THAT(Saved().replicas[1], ::testing::IsSupersetOf({"c", "spare"}));
}

TEST(NewCluster, SeatsNoUnreachedNodeWhileAnotherIsFree) {
  TestCluster cluster(1);
  cluster.checks_addresses = true;
  cluster.nodes["s0r0"].running = false;
  cluster.AddNode("a").takes_calls = false;
  cluster.AddNode("b");
  cluster.Run(20s);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  EXPECT_EQ(cluster.Saved().replicas[0][0], "b");
}

TEST_F(UnreachedNode, CountsIfTheLeaderMayCallNone) {
  for (auto& [name, node] : nodes) node.takes_calls = false;
  Elect();
  Run(10s);
  EXPECT_EQ(GetStatus().under_replicated, 0U);
  EXPECT_TRUE(MayStop("s0r1"));
  EXPECT_TRUE(Drain("s0r0").ok());
}

}  // namespace
}  // namespace sheaf
