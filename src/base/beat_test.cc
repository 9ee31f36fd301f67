#include "base/beat.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

constexpr Time kStart = Time() + 1h;

TEST(Beat, ThoseWhoBeginApartWithLikePeriodsMeet) {
  EXPECT_EQ(NextBeat(kStart, 2ms), kStart + 2ms);
  EXPECT_EQ(NextBeat(kStart + 700us, 1400us), kStart + 2ms);
  EXPECT_EQ(NextBeat(kStart + 1999us, 1h), kStart + 2ms);
  EXPECT_EQ(NextBeat(kStart + 1100us, 900us), kStart + 2ms);
}

TEST(Beat, TheWaitIsAtMostHalfAsLongAgainAsWasAsked) {
  for (Duration about = 1ns; about < 10ms; about += about / 7 + 1ns) {
    for (const Duration offset : {0us, 1us, 333us}) {
      const Duration wait = NextBeat(kStart + offset, about) - (kStart + offset);
      EXPECT_GT(wait, 0ns);
      EXPECT_LE(2 * wait, 3 * about);
    }
  }
  EXPECT_EQ(NextBeat(kStart + 1us, 0ns), kStart + 1us);
}

}  // namespace
}  // namespace sheaf
