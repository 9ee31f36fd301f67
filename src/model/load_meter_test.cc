#include "model/load_meter.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(LoadMeterTest, AThreadIsCrowdedWhileItWorksForOverAThirdOfTheTime) {
  LoadMeter meter;
  Time now = Time() + 1h;
  Duration worked{};
  // One call each millisecond.
  const auto after = [&](int calls, Duration work) {
    bool crowded = false;
    for (int call = 0; call < calls; ++call, worked += work)
      crowded = meter.IsCrowded(now += 1ms, [&] { return worked; });
    return crowded;
  };
  EXPECT_FALSE(after(250, 300us));
  EXPECT_TRUE(after(250, 400us));
  EXPECT_FALSE(after(250, 100us));
}

}  // namespace
}  // namespace sheaf
