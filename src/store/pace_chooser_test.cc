#include "store/pace_chooser.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(PaceChooserTest, FollowsTheFastestPaceThroughStallsAndMixedSizes) {
  PaceChooser chooser;
  Time now;
  for (const Pace fastest : kPaces) {
    size_t others = 0, readings = 0;
    const auto clock = [&] {
      ++readings;
      return now;
    };
    for (size_t call = 0; call < PaceChooser::kRoundCalls; ++call) {
      const int ids = call % 4 == 0 ? 5000 : 100;
      const auto gather = [&](Pace pace) {
        now += 2us + (ids * (pace == fastest ? 50ns : 60ns));
        if (pace == fastest && call % 7 == 0) now += 50ms;
        others += pace == fastest ? 0 : 1;
        return call % 2 == 0;
      };
      ASSERT_EQ(chooser.Run(ids, gather, clock), call % 2 == 0);
      ASSERT_TRUE(chooser.Run(0, [](Pace) { return true; }, clock));
    }
    EXPECT_EQ(others, PaceChooser::kTrialCalls - PaceChooser::kSamples);
    EXPECT_EQ(readings, 2 * PaceChooser::kTrialCalls);
  }
}

}  // namespace
}  // namespace sheaf
