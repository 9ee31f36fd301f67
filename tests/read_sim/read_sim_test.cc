#include <gtest/gtest.h>

#include "read_sim/partitions.h"
#include "read_sim/scenario.h"

namespace sheaf::read_sim {
namespace {

// Rankers of 100 lookups a second at the capacity.
Scenario Small(LookupPath path) {
  return {
      .rankers = 50, .path = path, .routers = path == LookupPath::kRouters ? 2U : 1U, .shard_machines = 1};
}

TEST(ReadSimTest, ASeedReplays) {
  Scenario scenario = Small(LookupPath::kAuto);
  scenario.routers = 2;
  scenario.rate = 1000;
  scenario.length = 1s;
  scenario.trouble = Trouble::kGusty;
  scenario.packet_loss = 0.001;
  const Outcome first = Simulate(scenario);
  EXPECT_EQ(first.failure, "");
  EXPECT_GT(first.on_time_share, 0.99);
  EXPECT_EQ(Simulate(scenario).fingerprint, first.fingerprint);
  ++scenario.seed;
  EXPECT_NE(Simulate(scenario).fingerprint, first.fingerprint);
}

TEST(PartitionsTest, SeedsReplayAndReachStaleServers) {
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const sim::RunResult result = SimulatePartitions(seed);
    EXPECT_EQ(result.failure, "") << seed;
    for (const auto& [what, count] : result.counts) counts[what] += count;
  }
  EXPECT_GT(counts["events: commands that outwaited a lease"], 0);
  EXPECT_GT(counts["lookups: marked, and stale"], 0);
  EXPECT_GT(counts["lookups: held to their best"], 0);
  EXPECT_EQ(SimulatePartitions(1).fingerprint, SimulatePartitions(1).fingerprint);
}

TEST(ReadSimTest, SecondOpinionsDoNotSwampAClusterThatIsAllInDoubt) {
  const Outcome outcome = Simulate({.rankers = 20,
                                    .rate = 2000,
                                    .length = 1s,
                                    .path = LookupPath::kDirect,
                                    .routers = 1,
                                    .shard_machines = 1,
                                    .trouble = Trouble::kDoubt});
  EXPECT_EQ(outcome.failure, "");
  EXPECT_EQ(outcome.refused, 0);
  EXPECT_GT(outcome.on_time_share, 0.99);
}

TEST(ReadSimTest, ASilentShardCostsOnlyTheLookupsThatNeedIt) {
  for (const LookupPath path : {LookupPath::kAuto, LookupPath::kDirect}) {
    Scenario scenario = Small(path);
    scenario.rate = 1000;
    scenario.trouble = Trouble::kSilentShard;
    const Outcome outcome = Simulate(scenario);
    EXPECT_EQ(outcome.failure, "");
    EXPECT_EQ(outcome.refused, 0);
    EXPECT_GT(outcome.on_time_share, 0.88);  // 13% need it, and it is out of reach for 3 s of 4
  }
}

}  // namespace
}  // namespace sheaf::read_sim
