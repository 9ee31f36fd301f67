#include "net/pause_watch.h"

#include <gtest/gtest.h>

#include "net/local_identity.h"

namespace sheaf {
namespace {

TEST(PauseWatch, AProcessIsInDoubtFromTheMomentThatItWakesUntilItHasHadTimeForNews) {
  PauseWatch watch;
  Time now = Time() + 1h;
  const auto run_for = [&](Duration time) {
    for (const Time until = now + time; now < until; now += PauseWatch::kBeatInterval) watch.Beat(now);
  };
  EXPECT_FALSE(watch.IsInDoubt(now));
  run_for(1s);
  EXPECT_FALSE(watch.IsInDoubt(now));
  now += 2s;
  EXPECT_TRUE(watch.IsInDoubt(now));
  run_for(2s);
  EXPECT_TRUE(watch.IsInDoubt(now));
  run_for(1s);
  EXPECT_FALSE(watch.IsInDoubt(now));
}

TEST(PauseWatch, AServerInDoubtSaysThatItIsCutOff) {
  LocalIdentity identity({.role = Role::kShard});
  identity.pauses().Beat(Now() - 2s);
  EXPECT_EQ(identity.health(), Health::kCutOff);
}

}  // namespace
}  // namespace sheaf
