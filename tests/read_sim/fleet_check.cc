// What a fleet of quiet rankers is promised at and beyond its peak. These runs are too long for the
// sanitizers.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "read_sim/scenario.h"

namespace sheaf::read_sim {
namespace {

// One lane of five shards, whose nodes have slow machines to themselves. Its rankers make about 100 lookups a
// second each at its capacity.
Scenario Lane(LookupPath path = LookupPath::kDirect) {
  return {.rankers = 110,
          .path = path,
          .plan = {.shards = 5},
          .shard_machines = 15,
          .wake_work = 30us,
          .call_work = 220us};
}

Scenario SharedCores() {
  return {.rankers = 100, .routers = 2, .shard_machines = 8, .wake_work = 40us, .call_work = 30us};
}
constexpr double kSharedCoresPeak = 9700;

struct Fleet {
  const char* name;
  // About the most that is on time in a second, at any load. It is fixed, so that a worse policy cannot lower
  // it.
  double peak;
  Scenario scenario;
};

std::vector<Fleet> Fleets() {
  Scenario quieter = Lane();
  quieter.rankers = 750;
  quieter.deadline = 100ms;
  Scenario full_links = Lane();
  full_links.call_work = 100us;
  full_links.link_bytes_per_s = 2e8;
  Scenario hot_shard = Lane();
  hot_shard.rankers = 70;
  hot_shard.call_work = 100us;
  hot_shard.hot_shard = 4;
  return {{"OwnMachines", 11100, Lane()},     {"WithRouters", 11100, Lane(LookupPath::kAuto)},
          {"QuieterRankers", 11500, quieter}, {"FullLinks", 10600, full_links},
          {"HotShard", 6500, hot_shard},      {"SharedCores", kSharedCoresPeak, SharedCores()}};
}

Outcome RunAt(Scenario scenario, double rate, Duration length, Trouble trouble = Trouble::kNone) {
  scenario.rate = rate;
  scenario.length = length;
  scenario.trouble = trouble;
  const Outcome outcome = Simulate(scenario);
  EXPECT_EQ(outcome.failure, "");
  return outcome;
}

class FleetTest : public testing::TestWithParam<Fleet> {};

TEST_P(FleetTest, HoldsUpToItsPeakAndKeepsMostOfThatThroughSpikes) {
  Scenario scenario = GetParam().scenario;
  scenario.ramp = 800ms;
  const double peak = GetParam().peak;
  const double nearly_full = RunAt(scenario, 0.95 * peak, 1500ms).on_time_share;
  const double in_pauses = RunAt(scenario, 0.6 * peak, 2s, Trouble::kPauses).on_time_share;
  const double without_a_zone = RunAt(scenario, 0.6 * peak, 4s, Trouble::kLostZone).on_time_share;
  std::printf("peak %.0f: on time at 95%% %.2f, in pauses %.2f, without a zone %.2f\n", peak,
              100 * nearly_full, 100 * in_pauses, 100 * without_a_zone);
  if (scenario.hot_shard > 1) {  // a known gap
    EXPECT_GE(nearly_full, 0.95);
    EXPECT_NONFATAL_FAILURE(EXPECT_GE(nearly_full, 0.99), "nearly_full");
  } else {
    EXPECT_GE(nearly_full, 0.99);
  }
  EXPECT_GE(in_pauses, 0.99);
  EXPECT_GE(without_a_zone, 0.99);
  for (const auto& [times, goodput] : {std::pair(2, 0.9), std::pair(4, 0.8)}) {
    scenario.surge = 2 * times;
    const Outcome outcome = RunAt(scenario, peak / 2, 12s, Trouble::kSurge);
    std::printf("%d times: goodput %.0f%%, back after %.1f s\n", times,
                100 * outcome.middle_on_time_rate / peak, outcome.recovery_s);
    EXPECT_GE(outcome.middle_on_time_rate, goodput * peak) << times;
    EXPECT_LE(outcome.recovery_s, 1) << times;
  }
}

INSTANTIATE_TEST_SUITE_P(Fleets, FleetTest, testing::ValuesIn(Fleets()),
                         [](const auto& fleet) { return fleet.param.name; });

TEST(PatientLookupsTest, NoneIsRefusedBecauseHastierOnesAreLate) {
  Scenario scenario = Lane();
  scenario.patient = true;
  const Outcome outcome = RunAt(scenario, 5500, 3s, Trouble::kSurge);
  EXPECT_GT(outcome.refused, outcome.offered / 4);
  EXPECT_EQ(outcome.patient_on_time_share, 1);
}

// The queues stand for longer than a pause would explain, but lookups still get through them in time.
TEST(ChoresTest, NearThePeakOtherWorkOnTheNodesCoresRefusesNothing) {
  Scenario scenario = SharedCores();
  scenario.ramp = 800ms;
  const Outcome outcome = RunAt(scenario, 0.85 * kSharedCoresPeak, 3s, Trouble::kChores);
  EXPECT_EQ(outcome.refused, 0);
  EXPECT_GE(outcome.on_time_share, 0.99);
}

TEST(WeakNodeTest, ItsSiblingsTakeWhatItCannot) {
  Scenario scenario = Lane();
  scenario.deadline = 100ms;
  scenario.weak_node = 3;
  EXPECT_GE(RunAt(scenario, 6600, 3s).on_time_share, 0.99);
}

}  // namespace
}  // namespace sheaf::read_sim
