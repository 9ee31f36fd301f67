#include "view/sweep_pace.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(SweepPace, TheFirstSweepIsWholeAndLaterOnesGrowRare) {
  SweepPace pace;
  Time now;
  for (int step = 0; step < 54; ++step) EXPECT_TRUE(pace.Take(10, 540, now += 20ms));
  int steps = 0;
  while (now < Time() + 10min) steps += pace.Take(10, 540, now += 20ms) ? 1 : 0;
  EXPECT_GE(steps, 2 * 54);
  EXPECT_LE(steps, 8 * 54);
}

}  // namespace
}  // namespace sheaf
