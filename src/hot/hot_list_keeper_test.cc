#include "hot/hot_list_keeper.h"

#include <gtest/gtest.h>

#include <numeric>
#include <semaphore>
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

TEST(HotListKeeper, ItsFirstSamplesAddToAnInheritedList) {
  const auto samples = [](size_t count, uint64_t id) {
    return std::vector(count, LookupSample::Of({"t"}, {1}, std::vector{id}));
  };
  EventLoop loop("lists");
  std::counting_semaphore changed(0);
  HotListKeeper old(loop, loop, [&] { changed.release(); });
  HotListKeeper keeper(loop, loop, [&] { changed.release(); });
  const auto ids_after = [&](const std::function<void()>& change) {
    loop.Call(change);
    changed.acquire();
    return keeper.steady()->ids;
  };
  ids_after([&] { old.Observe(samples(4, 1)); });
  ids_after([&] { old.Observe(samples(2, 2)); });
  EXPECT_EQ(ids_after([&] { keeper.TakeAfter(old); }), (std::vector<uint64_t>{1, 2}));
  EXPECT_EQ(ids_after([&] { keeper.Observe(samples(3, 3)); }), (std::vector<uint64_t>{1, 3, 2}));
  keeper.TakeAfter(old);
  loop.Call([&] { EXPECT_EQ(keeper.steady()->sampled, 9); });
  loop.Stop();
}

TEST(HotListKeeper, ALimitShrinksAnIdleListAndBoundsLaterGrowth) {
  constexpr size_t kLimit = 5000;
  std::vector<uint64_t> ids(4 * kLimit);
  std::iota(ids.begin(), ids.end(), 0);
  EventLoop loop("lists");
  std::counting_semaphore ranked(0);
  HotListPtr last;
  HotListKeeper keeper(loop, loop, [&] {
    if (std::exchange(last, keeper.steady()) != keeper.steady() && keeper.steady()->stamp != 0)
      ranked.release();
  });
  const auto length_after = [&](const std::function<void()>& change) {
    loop.Call(change);
    ranked.acquire();
    return keeper.steady()->ids.size();
  };
  const auto learn = [&] {
    keeper.Reserve(100 * kLimit);
    keeper.Observe(std::vector(3, LookupSample{.tables = {"t"}, .lengths = {4 * kLimit}, .ids = ids}));
  };
  EXPECT_GT(length_after(learn), 3 * kLimit);
  EXPECT_EQ(length_after([&] { keeper.Limit(kLimit); }), kLimit);
  EXPECT_EQ(length_after(learn), kLimit);
  loop.Stop();
}

}  // namespace
}  // namespace sheaf
