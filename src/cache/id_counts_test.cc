#include "cache/id_counts.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sheaf {
namespace {

constexpr uint32_t kHot = 1000;

// 30% of the traffic is on the kHot IDs from `first_hot`; the rest never repeats.
void Feed(IdCounts& counts, uint64_t first_hot, int rounds) {
  Random random(first_hot);
  std::vector<uint64_t> ids(kHot);
  for (int round = 1; round <= rounds; ++round) {
    for (uint64_t& id : ids) id = random.Fraction() < 0.3 ? first_hot + random.Below(kHot) : random.Next();
    counts.Observe("t", ids);
    if (round % 100 == 0) counts.Halve();
  }
}

size_t Found(const IdCounts& counts, uint64_t first_hot) {
  return std::ranges::count_if(counts.Rank(2, kHot).ids, [&](uint64_t id) { return id - first_hot < kHot; });
}

TEST(IdCounts, FindsTheHotIdsAmongOneOffsAndFollowsAChange) {
  IdCounts counts(kHot, 1);
  Feed(counts, 0, 50);
  EXPECT_GT(Found(counts, 0), kHot * 95 / 100);
  Feed(counts, 5000, 500);
  EXPECT_GT(Found(counts, 5000), kHot * 95 / 100);
}

TEST(IdCounts, KeepsTablesApartAndRanksTheHottestFirst) {
  IdCounts counts(kHot, 1);
  counts.Observe("a", std::vector<uint64_t>{0, 0, 0, 9});
  counts.Observe("b", std::vector<uint64_t>{0, 0, 0, 0, 0, 8});
  const HotList list = counts.Rank(2, kHot);
  ASSERT_EQ(list.ids, (std::vector<uint64_t>{0, 0}));
  EXPECT_EQ(list.tables[list.table_of[0]].name, "b");
  EXPECT_FLOAT_EQ(list.tables[list.table_of[0]].share, 0.6F);
  EXPECT_EQ(counts.CountOf("a", 0), 3);
}

}  // namespace
}  // namespace sheaf
