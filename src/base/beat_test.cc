#include "base/beat.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(Beat, ThreadsThatBeginApartFallIntoStep) {
  const Time beat = NextBeat(Time() + 1h, 2ms);
  EXPECT_EQ(NextBeat(beat - 700us, 1900us), NextBeat(beat + 900us, 2300us));
  EXPECT_EQ(NextBeat(NextBeat(beat, 1ms), 1ms), NextBeat(beat, 2ms));
}

TEST(Beat, APhaseMakesUpForAnotherClock) {
  const Time now = Time() + 1h;
  EXPECT_EQ(NextBeat(now - 123'456us, 2ms, 123'456us) + 123'456us, NextBeat(now, 2ms));
}

TEST(Beat, TheWaitIsAboutAPeriod) {
  for (Time now = Time() + 1h; now < Time() + 1h + 5ms; now += 37us) {
    EXPECT_GT(NextBeat(now, 2ms), now + 1ms);
    EXPECT_LT(NextBeat(now, 2ms), now + 3200us);
    EXPECT_EQ(NextBeat(now, 0ns), now);
  }
}

}  // namespace
}  // namespace sheaf
