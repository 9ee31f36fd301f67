#include "engine/detour.h"

#include <gtest/gtest.h>

#include <vector>

namespace sheaf {
namespace {

constexpr Detour::Outcome kPrompt{.allowed = 12ms, .latency = 4ms};
constexpr Detour::Outcome kSlow{.allowed = 12ms, .latency = 12ms};
constexpr Detour::Outcome kQueued{.allowed = 12ms, .latency = 12ms, .node_wait = 5ms};

// One that makes 100 lookups a second.
struct Ranker {
  // Returns the share of them that went through routers.
  double Run(Duration length, const Detour::Outcome& routed, const Detour::Outcome& direct) {
    double through_routers = 0;
    for (const Time end = now + length; now < end; now += 10ms) {
      through_routers += on_detour() ? 0 : 1;
      on_detour() ? detour.OnDetoured(direct, now) : detour.OnRouted(routed, now);
    }
    return through_routers / static_cast<double>(length / 10ms);
  }
  bool on_detour() const { return detour.IsTaken(now); }

  Detour detour;
  Time now = Time() + 1h;
};

TEST(DetourTest, AFleetLeavesSlowRoutersAFewAtATime) {
  std::vector<int> left_by_step(8);
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Ranker ranker{Detour(seed)};
    ranker.Run(1s, kPrompt, kPrompt);
    for (int& left : left_by_step) {
      ranker.Run(200ms, kSlow, kPrompt);
      left += ranker.on_detour() ? 1 : 0;
    }
  }
  EXPECT_EQ(left_by_step.front(), 0);
  for (size_t step = 1; step < left_by_step.size(); ++step)
    EXPECT_LT(left_by_step[step] - left_by_step[step - 1], 250);
  EXPECT_EQ(left_by_step.back(), 1000);
}

TEST(DetourTest, StallsAndQueuesInNodesAreNoReasonToLeave) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Ranker ranker{Detour(seed)};
    for (int stall = 0; stall < 30; ++stall) {
      ranker.Run(1900ms, kPrompt, kPrompt);
      ranker.Run(100ms, kSlow, kPrompt);
    }
    EXPECT_EQ(ranker.Run(60s, kQueued, kPrompt), 1);
    EXPECT_FALSE(ranker.detour.NeedsShards(ranker.now));
  }
}

TEST(DetourTest, SparseTablesLeaveRoutersOnlyWhenMostLookupsFail) {
  constexpr Detour::Outcome kNearlyLate{.allowed = 12ms, .latency = 11ms, .routed_only_sparse = true};
  constexpr Detour::Outcome kLate{.allowed = 12ms, .latency = 12ms, .routed_only_sparse = true};
  Ranker ranker{Detour(1)};
  for (int round = 0; round < 100; ++round) {
    EXPECT_EQ(ranker.Run(200ms, kNearlyLate, kPrompt), 1);
    EXPECT_EQ(ranker.Run(100ms, kLate, kPrompt), 1);
  }
  ranker.Run(3s, kLate, kPrompt);
  EXPECT_TRUE(ranker.on_detour());
}

TEST(DetourTest, OneThatIsNoBetterEndsAndIsTriedEverMoreRarely) {
  for (const Detour::Outcome& direct : {kSlow, kQueued}) {
    Ranker ranker{Detour(1)};
    ranker.Run(10s, kSlow, direct);
    EXPECT_GT(ranker.Run(300s, kSlow, direct), 0.9);
  }
}

TEST(DetourTest, RoutersGetTheirReadersBackOnceTheyRecoverAndCostLittleUntilThen) {
  Ranker ranker{Detour(1)};
  ranker.Run(2s, kSlow, kPrompt);
  EXPECT_LT(ranker.Run(1000s, kSlow, kPrompt), 0.0005);
  ranker.Run(800s, kPrompt, kPrompt);
  EXPECT_FALSE(ranker.detour.NeedsShards(ranker.now));
}

}  // namespace
}  // namespace sheaf
