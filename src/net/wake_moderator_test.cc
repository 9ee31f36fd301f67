#include "net/wake_moderator.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// What the last of many calls, `gap` apart, is told. It comes on a beat.
std::optional<Duration> RestAfter(WakeModerator& moderator, Duration gap, Duration patience) {
  Time now = Time() + 1h - (201 * gap);
  for (int i = 0; i < 200; ++i) moderator.OnCall(now += gap, patience);
  const std::optional<Time> until = moderator.OnCall(now += gap, patience);
  return until ? std::optional(*until - now) : std::nullopt;
}

TEST(WakeModerator, RestsOnlyWhileCallsAreFrequentAndPatient) {
  WakeModerator frequent, rare, impatient, overgenerous;
  EXPECT_EQ(RestAfter(frequent, 200us, 500us), 500us);
  EXPECT_EQ(RestAfter(rare, 3ms, 800us), std::nullopt);
  EXPECT_EQ(RestAfter(impatient, 20us, 0us), std::nullopt);
  EXPECT_EQ(RestAfter(overgenerous, 200us, 1h), kLongestBeat);
}

TEST(WakeModerator, TheLeastPatientCallOfATurnDecides) {
  WakeModerator moderator;
  RestAfter(moderator, 100us, 1ms);
  const Time turn = Time() + 1h + 21ms;
  EXPECT_EQ(moderator.OnCall(turn, 500us), turn + 500us);
  EXPECT_EQ(moderator.OnCall(turn, 1ms), turn + 500us);
  EXPECT_EQ(moderator.OnCall(turn + 500us, 1ms), turn + 1ms);
  EXPECT_EQ(moderator.OnCall(turn + 1ms, 1ms), turn + 2ms);
}

}  // namespace
}  // namespace sheaf
