#include "cache/hot_list.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sheaf {
namespace {

constexpr uint32_t kHot = 1000;

// 30% of the traffic is on the kHot IDs from `first_hot`; the rest never repeats.
void Feed(HotList& list, uint64_t first_hot, int rounds) {
  Random random(first_hot);
  std::vector<uint64_t> ids(kHot);
  for (int round = 0; round < rounds; ++round) {
    for (uint64_t& id : ids) id = random.Fraction() < 0.3 ? first_hot + random.Below(kHot) : random.Next();
    list.Observe("t", ids);
  }
}

size_t Found(const HotList& list, uint64_t first_hot) {
  const Manifest manifest{.tables = {{.name = "other"}, {.name = "t"}}};
  return std::ranges::count_if(list.Hottest(manifest, kHot), [&](const HotList::Entry& entry) {
    return entry.table == 1 && entry.id - first_hot < kHot;
  });
}

TEST(HotList, FindsTheHotIdsAmongOneOffsAndFollowsAChange) {
  HotList list(kHot);
  Feed(list, 0, 50);
  EXPECT_GT(Found(list, 0), kHot * 95 / 100);
  Feed(list, 5000, 300);
  EXPECT_GT(Found(list, 5000), kHot * 95 / 100);
}

TEST(HotList, TakesInASurgeLongBeforeItsCountsCouldCatchUp) {
  constexpr uint64_t kSteady = 20'000;
  constexpr uint64_t kFirstSurging = 1'000'000;
  HotList list(kSteady);
  Random random(1);
  const auto feed = [&](int requests, size_t surging) {
    std::vector<uint64_t> ids(4000);
    for (int request = 0; request < requests; ++request) {
      for (size_t i = 0; i < ids.size(); ++i)
        ids[i] = i < surging ? kFirstSurging + i : random.Below(kSteady);
      list.Observe("t", ids);
    }
  };
  feed(900, 0);  // each steady ID is seen 180 times
  list.TakeSurge();
  feed(64, 0);
  EXPECT_FALSE(list.TakeSurge());
  feed(64, 500);
  EXPECT_TRUE(list.TakeSurge());
  EXPECT_EQ(std::ranges::count_if(list.Hottest({.tables = {{.name = "t"}}}, kSteady),
                                  [](const HotList::Entry& entry) { return entry.id >= kFirstSurging; }),
            500);
}

TEST(HotList, LeavesOutATableThatTheVersionLacks) {
  HotList list(kHot);
  Feed(list, 0, 50);
  EXPECT_TRUE(list.Hottest({.tables = {{.name = "other"}}}, kHot).empty());
}

}  // namespace
}  // namespace sheaf
