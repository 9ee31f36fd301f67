// What docs/internals/read-policy.md promises. These runs are too long for the sanitizers.
#include <gtest/gtest.h>

#include "base/text.h"
#include "read_sim/scenario.h"

namespace sheaf::read_sim {
namespace {

Scenario Cluster(LookupPath path) {
  return {.rankers = 100, .path = path, .routers = 3, .shard_machines = 2};
}

class TargetsTest : public testing::TestWithParam<LookupPath> {};

TEST_P(TargetsTest, AtHalfTheCapacityTroubleCostsUnderOneLookupInAThousand) {
  for (const Trouble trouble : {Trouble::kPlain, Trouble::kGusty}) {
    Scenario scenario = Cluster(GetParam());
    scenario.trouble = trouble;
    scenario.rate = FindCapacity(scenario) / 2;
    scenario.rankers = static_cast<uint32_t>(scenario.rate / 100);
    for (const bool lossy : {false, true}) {
      SCOPED_TRACE(Cat(trouble == Trouble::kGusty ? "gusty" : "plain", lossy ? ", lossy" : ""));
      scenario.packet_loss = lossy ? 0.001 : 0;
      scenario.round_trip = lossy ? 500us : 100us;
      const Outcome outcome = Simulate(scenario);
      EXPECT_EQ(outcome.failure, "");
      EXPECT_LE(outcome.p999_ms, 12);
      EXPECT_LE(outcome.hedge_share, 0.03);
      EXPECT_EQ(outcome.refused, 0);
    }
  }
}

TEST_P(TargetsTest, AtTwiceTheCapacityMostOfTheCapacityStaysOnTime) {
  for (const double link_bytes_per_s : {0.0, 4e8}) {
    Scenario scenario = Cluster(GetParam());
    scenario.shard_machines = 1;
    scenario.link_bytes_per_s = link_bytes_per_s;
    const double capacity = FindCapacity(scenario);
    scenario.trouble = Trouble::kSurge;
    scenario.rate = capacity / 2;
    scenario.rankers = static_cast<uint32_t>(capacity / 25);
    for (const Duration deadline : {12ms, 100ms, 1000ms}) {
      SCOPED_TRACE(Cat("link ", link_bytes_per_s, ", deadline ", deadline / 1ms, " ms"));
      scenario.deadline = deadline;
      scenario.length = 8s + (8 * deadline);
      const Outcome outcome = Simulate(scenario);
      EXPECT_EQ(outcome.failure, "");
      EXPECT_GE(outcome.settled_on_time_rate, 0.8 * capacity);
      EXPECT_GE(outcome.last_on_time_share, 0.9);
    }
  }
}

TEST(ManyRoutersTest, ClientsLearnFromRoutersThatTheShardsAreOverloaded) {
  Scenario scenario{.rankers = 100, .path = LookupPath::kRouters, .routers = 12, .shard_machines = 1};
  const double capacity = FindCapacity(scenario);
  scenario.trouble = Trouble::kSurge;
  scenario.rate = capacity / 2;
  scenario.length = 8s;
  const Outcome outcome = Simulate(scenario);
  EXPECT_EQ(outcome.failure, "");
  EXPECT_GE(outcome.settled_on_time_rate, 0.8 * capacity);
}

// Each makes under three lookups a second, which is too few to learn from.
TEST(QuietRankersTest, ThousandsKeepMostOfTheCapacityOnTimeUnderOverload) {
  constexpr double kCapacity = 4400;
  const Outcome outcome = Simulate({.rankers = 2500,
                                    .rate = kCapacity / 2,
                                    .deadline = 100ms,
                                    .length = 10s,
                                    .routers = 3,
                                    .shard_machines = 1,
                                    .trouble = Trouble::kSurge,
                                    .surge = 3});
  EXPECT_EQ(outcome.failure, "");
  EXPECT_GE(outcome.settled_on_time_rate, 0.8 * kCapacity);
}

TEST(SlowRoutersTest, ThousandsOfRankersLeaveAnOverloadedRouter) {
  const Outcome outcome = Simulate({.rankers = 2000,
                                    .rate = 20'000,
                                    .length = 8s,
                                    .plain_plan = true,
                                    .routers = 1,
                                    .shard_machines = 16});
  EXPECT_EQ(outcome.failure, "");
  EXPECT_GE(outcome.last_on_time_share, 0.99);
}

TEST(SlowRoutersTest, RankersLeaveRoutersThatAreIdleButFarAway) {
  for (const bool plain_plan : {false, true}) {
    const Outcome outcome =
        Simulate({.rankers = 12, .rate = 1200, .length = 8s, .plain_plan = plain_plan, .router_lag = 6ms});
    EXPECT_EQ(outcome.failure, "");
    EXPECT_GE(outcome.last_on_time_share, 0.99);
  }
}

TEST(SlowRoutersTest, UnderOverloadTheDefaultKeepsUpWithTheBetterPath) {
  for (const uint32_t routers : {1, 12}) {
    const auto on_time = [&](LookupPath path) {
      const Outcome outcome = Simulate({.rankers = 100,
                                        .rate = 8000,
                                        .length = 6s,
                                        .path = path,
                                        .plain_plan = true,
                                        .routers = routers,
                                        .shard_machines = routers == 1 ? 2U : 1U});
      EXPECT_EQ(outcome.failure, "");
      return outcome.settled_on_time_rate;
    };
    EXPECT_GE(on_time(LookupPath::kAuto),
              0.85 * std::max(on_time(LookupPath::kDirect), on_time(LookupPath::kRouters)))
        << routers;
  }
}

Scenario FewLargeNodes(double rate, Trouble trouble) {
  return {.rate = rate,
          .length = 3s,
          .plan = {.shards = 4},
          .routers = 2,
          .shard_machines = 12,
          .wake_work = 20us,
          .trouble = trouble};
}

// The dead replica's two siblings are then 95% busy.
TEST(FewLargeNodesTest, ADeathAtPeakIsNotFelt) {
  Scenario scenario = FewLargeNodes(50'000, Trouble::kDeath);
  for (; scenario.seed <= 3; ++scenario.seed) {
    const Outcome outcome = Simulate(scenario);
    EXPECT_EQ(outcome.failure, "");
    EXPECT_GE(outcome.worst_on_time_share, 0.99);
    EXPECT_EQ(outcome.refused, 0);
  }
}

TEST(FewLargeNodesTest, SmallLookupsDoNotWaitBehindLargeOnes) {
  Scenario scenario = FewLargeNodes(40'000, Trouble::kNone);
  scenario.mixed_sizes = true;
  scenario.large = 20;
  EXPECT_LE(Simulate(scenario).p50_ms, 1.2);
}

TEST(HoldingBackTest, AtHalfTheCapacityStallsGustsAndLargeLookupsRefuseNothing) {
  Scenario scenario = Cluster(LookupPath::kDirect);
  scenario.gusts = scenario.mixed_sizes = true;
  scenario.rate = FindCapacity(scenario) / 2;
  scenario.rankers = static_cast<uint32_t>(scenario.rate / 100);
  scenario.length = 20s;
  scenario.hiccups = true;
  scenario.trouble = Trouble::kStalls;
  for (const Duration stall : {100ms, 300ms, 900ms}) {
    scenario.stall = stall;
    EXPECT_EQ(Simulate(scenario).refused, 0) << stall / 1ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, TargetsTest,
                         testing::Values(LookupPath::kAuto, LookupPath::kRouters, LookupPath::kDirect));

}  // namespace
}  // namespace sheaf::read_sim
