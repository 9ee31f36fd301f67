#include "control/fleet.h"

#include <gtest/gtest.h>

#include "model/version_news.h"

namespace sheaf {
namespace {

constexpr Uid kVersion{5, 1};

// Gets a session, and returns the first heartbeat that is believed.
Heartbeat Join(Fleet& fleet, Uid incarnation, CopyState state) {
  Heartbeat heartbeat;
  heartbeat.node.info = {"node", "node:1", ""};
  heartbeat.incarnation = incarnation;
  heartbeat.copies = {{kVersion, 0, state, {}, {}}};
  EXPECT_FALSE(*fleet.OnHeartbeat(heartbeat));
  heartbeat.session = fleet.nodes().at("node").session;
  heartbeat.sequence = 5;
  EXPECT_TRUE(*fleet.OnHeartbeat(heartbeat));
  return heartbeat;
}

TEST(Fleet, ALateReportFromBeforeARestartAcknowledgesNothing) {
  Fleet fleet(1, Time());
  const Heartbeat before = Join(fleet, {1, 1}, CopyState::kHeld);
  ASSERT_TRUE(fleet.Holds("node", kVersion, 0));
  Join(fleet, {2, 2}, CopyState::kLacking);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_FALSE(*fleet.OnHeartbeat(before));
    EXPECT_FALSE(fleet.Holds("node", kVersion, 0));
  }
}

TEST(Fleet, ARouterThatCannotBeCalledIsAwaitedUntilItsLeaseEnds) {
  Fleet fleet(1, Time());
  fleet.OnRouterHeartbeat({.router = {.name = "router"}, .version = 1});
  fleet.OnRouterState("router", std::nullopt);
  EXPECT_TRUE(fleet.RouterLags("router", 2));
  fleet.Advance(Time() + kRouterLease);
  EXPECT_FALSE(fleet.RouterLags("router", 2));
}

TEST(Fleet, ARouterLearnsTheAgeOfItsYoungestLivePeer) {
  Fleet fleet(1, Time());
  fleet.OnRouterHeartbeat({.router = {.name = "dead"}, .vitals = {.uptime = 1s}});
  EXPECT_FALSE(fleet.AgeOfYoungestRouterBut("dead"));
  fleet.Advance(Time() + kRouterSilence);
  fleet.OnRouterHeartbeat({.router = {.name = "new"}, .vitals = {.uptime = 5s}});
  fleet.OnRouterHeartbeat({.router = {.name = "old"}, .vitals = {.uptime = 1h}});
  fleet.OnRouterHeartbeat({.router = {.name = "oldest"}, .vitals = {.uptime = 2h}});
  EXPECT_EQ(fleet.AgeOfYoungestRouterBut("old"), 5s);
  EXPECT_EQ(fleet.AgeOfYoungestRouterBut("new"), 1h);
}

TEST(Fleet, ARoutersNamesakeDoesNotSpeakForIt) {
  Fleet fleet(1, Time());
  fleet.OnRouterHeartbeat({.router = {.name = "router"}, .version = 1, .process = 1});
  fleet.OnRouterHeartbeat({.router = {.name = "router"}, .version = 2, .process = 2});
  fleet.OnRouterHeartbeat({.router = {.name = "router"}, .version = 2, .process = 3});
  EXPECT_TRUE(fleet.RouterLags("router", 2));
  fleet.Advance(Time() + kRouterLease);
  EXPECT_FALSE(fleet.RouterLags("router", 2));
}

TEST(Fleet, NorDoesAnotherRouterAtItsAddress) {
  Fleet fleet(1, Time());
  fleet.OnRouterHeartbeat({.router = {.name = "router"}, .version = 1, .process = 1});
  fleet.OnRouterState("router", RouterState{.version = 2, .process = 2});
  EXPECT_TRUE(fleet.RouterLags("router", 2));
  fleet.OnRouterState("router", RouterState{.version = 2, .process = 1});
  EXPECT_FALSE(fleet.RouterLags("router", 2));
}

TEST(Fleet, AnOlderReportDoesNotReplaceANewerOne) {
  Fleet fleet(1, Time());
  Heartbeat older = Join(fleet, {1, 1}, CopyState::kLacking);
  --older.sequence;
  older.copies[0].state = CopyState::kHeld;
  EXPECT_FALSE(*fleet.OnHeartbeat(older));
  EXPECT_FALSE(fleet.Holds("node", kVersion, 0));
}

TEST(Fleet, SilenceCountsFromTheAnswer) {
  Fleet fleet(1, Time());
  Join(fleet, {1, 1}, CopyState::kHeld);
  fleet.Advance(Time() + 10s);
  EXPECT_TRUE(fleet.IsUp("node"));
  fleet.OnAnswered("node");
  fleet.Advance(Time() + 10s + kSilenceGrace);
  EXPECT_FALSE(fleet.Holds("node", kVersion, 0));
}

}  // namespace
}  // namespace sheaf
