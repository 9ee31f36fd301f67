#include "engine/hot_list_keeper.h"

#include <gtest/gtest.h>

#include <set>

namespace sheaf {
namespace {

// Four in ten IDs copy an earlier one of their lookup. Only ID 0 is in more than one lookup.
TEST(HotListKeeper, RepeatsWithinALookupAreNoSurge) {
  EventLoop loop("lists");
  HotListKeeper keeper(loop, loop, [] {});
  Random random(1);
  std::set<uint64_t> listed;
  loop.Call([&] {
    for (int lookup = 0; lookup < 10'000; ++lookup) {
      std::vector<uint64_t> ids(40);
      for (uint32_t i = 1; i < ids.size(); ++i)
        ids[i] = random.Below(10) < 4 ? ids[random.Below(i)] : random.Next();
      keeper.Observe({LookupSample::Of({"t", "unread"}, {40, 0}, ids)});
      listed.insert(keeper.surges()->ids.begin(), keeper.surges()->ids.end());
    }
  });
  loop.Stop();
  EXPECT_EQ(listed.size(), 1);
  EXPECT_TRUE(listed.contains(0));
}

}  // namespace
}  // namespace sheaf
