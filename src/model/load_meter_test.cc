#include "model/load_meter.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(LoadMeterTest, AThreadIsCrowdedWhileItWorksForOverAThirdOfTheTime) {
  LoadMeter meter;
  Time now = Time() + 1h;
  ThreadTimes times;
  // One call each millisecond.
  const auto after = [&](int calls, Duration work, Duration wait = 0ns) {
    bool crowded = false;
    for (int call = 0; call < calls; ++call, times.worked += work, times.kept_waiting += wait)
      crowded = meter.IsCrowded(now += 1ms, [&] { return times; });
    return crowded;
  };
  EXPECT_FALSE(after(250, 300us));
  EXPECT_TRUE(after(250, 400us));
  EXPECT_FALSE(after(250, 100us));
  EXPECT_FALSE(after(250, 500us, 300us)) << "it shares its processor";
  EXPECT_TRUE(after(250, 700us, 300us));
}

}  // namespace
}  // namespace sheaf
