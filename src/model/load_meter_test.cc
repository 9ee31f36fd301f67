#include "model/load_meter.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(LoadMeterTest, AThreadIsCrowdedWhileItIsBusyOrItsCallsKeepWaiting) {
  LoadMeter meter;
  Time now = Time() + 1h;
  Duration worked{};
  // One call each millisecond.
  const auto after = [&](int calls, Duration work, Duration waited) {
    bool crowded = false;
    for (int call = 0; call < calls; ++call, worked += work)
      crowded = meter.IsCrowded(waited, now += 1ms, [&] { return worked; });
    return crowded;
  };
  EXPECT_FALSE(after(200, 200us, 1ms));
  EXPECT_FALSE(after(10, 200us, 50ms));
  EXPECT_TRUE(after(200, 200us, 6ms));
  EXPECT_FALSE(after(200, 200us, 1ms));
  EXPECT_TRUE(after(250, 400us, 0ms));
  EXPECT_FALSE(after(250, 100us, 0ms));
}

}  // namespace
}  // namespace sheaf
