#include "calls/dial_pace.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// In a second, if no dial is greeted.
size_t UngreetedDials(bool in_need) {
  DialPace pace;
  size_t dials = 0;
  for (Time now; now < Time() + 1s; now = pace.NextAt(++dials, in_need)) pace.OnDial(now);
  return dials;
}

Duration GapAfter(std::initializer_list<Duration> handshakes, bool in_need = false) {
  DialPace pace;
  for (const Duration took : handshakes) pace.OnGreeted(took, /*chance=*/0);
  return pace.NextAt(0, in_need) - Time();
}

TEST(DialPace, DialsThatAreNotGreetedSoonStopUnlessACallWaits) {
  EXPECT_EQ(UngreetedDials(/*in_need=*/false), 5);
  EXPECT_GT(UngreetedDials(/*in_need=*/true), 60);
}

TEST(DialPace, OnlySlowHandshakesInARowEarnARest) {
  EXPECT_EQ(GapAfter({3ms, 3ms}), DialPace::kShortestGap);
  EXPECT_EQ(GapAfter({3ms, 5s}), DialPace::kShortestGap);
  EXPECT_EQ(GapAfter({5s, 5s, 3ms}), DialPace::kShortestGap);
  EXPECT_GT(GapAfter({30ms, 30ms}), 500ms);
  EXPECT_EQ(GapAfter({1h, 1h}), DialPace::kLongestGap);
}

TEST(DialPace, AWaitingCallCutsTheRestToLessThanAHandshake) {
  EXPECT_LT(GapAfter({30ms, 30ms}, /*in_need=*/true), 30ms);
  EXPECT_LT(GapAfter({5s, 5s}, /*in_need=*/true), 250ms);
}

}  // namespace
}  // namespace sheaf
