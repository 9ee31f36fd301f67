#include "engine/replica_gathering.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace sheaf {
namespace {

// A thousand readers that each make 100 lookups a second.
class ReplicaGatheringTest : public testing::Test {
 protected:
  ReplicaGatheringTest() {
    for (uint64_t seed = 0; seed < 1000; ++seed) readers_.emplace_back(seed);
    Run(10ms, /*crowded=*/false);
  }

  // Only shard 0 is ever crowded.
  void Run(Duration length, bool crowded) {
    for (const Time end = now_ + length; now_ < end; now_ += 10ms) {
      for (ReplicaGathering& reader : readers_) {
        const bool was_spread = reader.IsSpread(0);
        bool changed = reader.Advance(now_);
        if (crowded) changed |= reader.OnCrowded(0, now_);
        ASSERT_EQ(changed, reader.IsSpread(0) != was_spread);
      }
    }
  }
  int64_t Spread(uint32_t shard) const {
    return std::ranges::count_if(readers_, [&](const auto& reader) { return reader.IsSpread(shard); });
  }

  Time now_ = Time() + 1h;
  std::vector<ReplicaGathering> readers_;
};

TEST_F(ReplicaGatheringTest, ReadersSpreadGraduallyStayWhileThereIsACrowdAndReturnGradually) {
  Run(100ms, /*crowded=*/true);
  EXPECT_NEAR(Spread(0), 180, 50);
  Run(20s, /*crowded=*/true);
  EXPECT_EQ(Spread(0), 1000);
  EXPECT_EQ(Spread(1), 0);
  Run(4500ms, /*crowded=*/false);
  EXPECT_NEAR(Spread(0), 500, 60);
  Run(2s, /*crowded=*/false);
  EXPECT_EQ(Spread(0), 0);
}

TEST_F(ReplicaGatheringTest, LateRepliesSpreadEveryShardForAWhile) {
  for (ReplicaGathering& reader : readers_) reader.OnOverload(now_);
  Run(1s, /*crowded=*/false);
  EXPECT_EQ(Spread(7), 1000);
  Run(6s, /*crowded=*/false);
  EXPECT_EQ(Spread(7), 0);
}

TEST_F(ReplicaGatheringTest, AnOverloadThatQueuesInNodesExplainSpreadsNobody) {
  ReplicaGathering gathering;
  Time now = Time() + 1h;
  gathering.OnOverload(now);
  gathering.Advance(now);
  ASSERT_TRUE(gathering.IsSpread(0));
  gathering.OnQueueInNode(now += 10ms);
  gathering.OnOverload(now += 10ms);
  EXPECT_TRUE(gathering.Advance(now));
  EXPECT_FALSE(gathering.IsSpread(0));
}

}  // namespace
}  // namespace sheaf
