// A few seeds, quick enough for the sanitizers. The `simulation` test runs hundreds.
#include <gtest/gtest.h>

#include "sim/simulation.h"
#include "sim/world.h"

namespace sheaf::sim {
namespace {

// Returns what happened in them, and how often.
std::map<std::string, uint64_t> ExpectToPass(uint64_t first_seed, uint64_t seeds) {
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    const RunResult result = Simulate(seed);
    EXPECT_EQ(result.failure, "") << "sheaf-sim --replay " << seed;
    for (const auto& [what, count] : result.counts) counts[what] += count;
  }
  return counts;
}

TEST(Simulation, KeepsEveryPromise) {
  auto counts = ExpectToPass(1, 50);
  for (const char* what :
       {"versions: publish", "versions: rollback", "versions: rebalance", "versions with parked copies",
        "versions with lanes", "split plans: publish", "reads checked", "blackouts", "changes of witnesses",
        "repair notes taken", "released copies deleted", "retired copies deleted", "last copies: released",
        "last copies: retired", "memory compared"}) {
    EXPECT_GT(counts[what], 0) << what;
  }
}

TEST(Simulation, KeepsEveryPromiseThroughRollouts) {
  auto counts = ExpectToPass(kFirstRolloutSeed, 15);
  for (const char* what : {"held versions", "versions: promote", "pins", "discards", "models dropped",
                           "commands refused", "bases checked"})
    EXPECT_GT(counts[what], 0) << what;
}

TEST(Simulation, KeepsErasedRowsOut) {
  auto counts = ExpectToPass(kFirstErasureSeed, 21);
  for (const char* what : {"erasures", "erasures beside rows", "lifts", "erased rows left out: publish",
                           "erased rows left out: rollback", "rows left out: told"})
    EXPECT_GT(counts[what], 0) << what;
}

TEST(Simulation, GivesNoNumberTwiceThroughRestores) {
  auto counts = ExpectToPass(kFirstRestoreSeed, 15);
  for (const char* what : {"cold starts", "restores of all disks", "restores of some disks, mixed",
                           "clocks set back", "losses accepted", "stamped restores", "reads checked"})
    EXPECT_GT(counts[what], 0) << what;
}

TEST(Simulation, KeepsToOneHistoryBesideAnother) {
  auto counts = ExpectToPass(kFirstCloneSeed, 5);
  counts.merge(ExpectToPass(kFirstLeftOutSeed, 5));
  for (const char* what :
       {"clones beside a leader", "clones beside outages", "restores that left most nodes out"})
    EXPECT_GT(counts[what], 0) << what;
}

// A drain seats a node again while the save that releases its copy is under way.
TEST(Simulation, NoCopyIsReleasedOnTheWordOfOneThatIsBeingReleased) { EXPECT_EQ(Simulate(8056).failure, ""); }

TEST(Simulation, OneSaveMayPublishAVersionAndDropItsModel) { EXPECT_EQ(Simulate(3000275).failure, ""); }

TEST(Simulation, ABlackoutSparesTheLastRecordOfASave) { EXPECT_EQ(Simulate(2000869).failure, ""); }

TEST(Simulation, SeedsThatOnceFailedPass) {
  for (const uint64_t seed : {1001012, 2000192, 5000812, 5000893, 5001385, 5001483, 9000060})
    ExpectToPass(seed, 1);
}

TEST(Simulation, TakesNoStatusFromAPausedController) {
  World world(1, /*print=*/false);
  ASSERT_TRUE(world.simulator.RunUntil(1min, [&] { return world.GetStatus().ok(); }));
  for (const auto& controller : world.controllers)
    controller->life().paused_until = world.simulator.now() + 1min;
  EXPECT_FALSE(world.GetStatus().ok());
}

TEST(Simulation, ReplaysFromItsSeed) {
  EXPECT_EQ(Simulate(7).fingerprint, Simulate(7).fingerprint);
  EXPECT_NE(Simulate(7).fingerprint, Simulate(8).fingerprint);
}

}  // namespace
}  // namespace sheaf::sim
