#include "model/governor.h"

#include <gtest/gtest.h>

#include <deque>

namespace sheaf {
namespace {

// One thread that answers 10,000 calls a second, and clients that heed its last reply.
class GovernorTest : public ::testing::Test {
 protected:
  static constexpr Duration kWork = 100us;
  static constexpr Duration kTime = 12ms;

  struct Outcome {
    double goodput = 0;  // over the capacity
    double least_share = 1;
  };

  // `load` is the demand over the capacity.
  Outcome Run(double load, Duration length, bool is_paused = false) {
    Outcome outcome;
    for (const Time end = now_ + length; now_ < end; now_ += kWork / 2) {
      const double share = DecodeShare(governor_.advice().share);
      for (due_ += load * share / 2; due_ >= 1; --due_) queue_.emplace_back(now_, EncodeShare(share));
      if (is_paused || queue_.empty() || now_ < busy_until_) continue;
      const auto [arrived, share_sent] = queue_.front();
      queue_.pop_front();
      const ShardCallHeader call{.remaining_us = kTime / 1us, .share_sent = share_sent};
      const bool is_late = call.IsLateAfter(now_ - arrived);
      busy_until_ = now_ + (is_late ? kWork / 2 : kWork);
      if (!is_late) outcome.goodput += Seconds(kWork) / Seconds(length);
      outcome.least_share =
          std::min(outcome.least_share, DecodeShare(governor_.OnCall(now_, now_ - arrived, call).share));
    }
    return outcome;
  }

  Governor governor_;
  Time now_ = Time() + 100h;
  Time busy_until_;
  double due_ = 0;
  std::deque<std::pair<Time, uint16_t>> queue_;
};

TEST_F(GovernorTest, LimitsNobodyBelowItsCapacityEvenAfterAPause) {
  EXPECT_EQ(Run(0.9, 1s).least_share, 1);
  Run(0.9, 50ms, /*is_paused=*/true);
  EXPECT_EQ(Run(0.9, 2s).least_share, 1);
}

TEST_F(GovernorTest, KeepsItsGoodputInOverloadAndThenAsksForAllAgain) {
  for (const double load : {2.5, 4.0, 10.0}) {
    Run(0.5, 1s);
    Run(load, 5s);
    const Outcome outcome = Run(load, 2s);
    EXPECT_GT(outcome.goodput, 0.9) << load;
    EXPECT_NEAR(DecodeShare(governor_.advice().share) * load, 1, 0.2) << load;
    EXPECT_NEAR(governor_.advice().share_up_to_ms, 48, 1);
    Run(0.5, 1s);
    EXPECT_EQ(Run(0.5, 100ms).least_share, 1) << load;
  }
}

TEST_F(GovernorTest, AnIdleNightDoesNotHideTheOverloadThatEndsIt) {
  Run(0.5, 1s);
  now_ += 10h;
  EXPECT_LT(Run(4, 400ms).least_share, 0.5);
}

// It is called only while its siblings are in trouble, which then is its own too.
TEST_F(GovernorTest, BadMomentsFarApartAreNoStandingQueue) {
  for (int moment = 1; moment <= 30; ++moment) {
    now_ += 200ms;
    for (int i = 0; i < 8; ++i) {
      const ShardCallHeader call{.remaining_us = kTime / 1us, .share_sent = EncodeShare(1)};
      ASSERT_EQ(DecodeShare(governor_.OnCall(now_, 2ms + (moment * 300us), call).share), 1) << moment;
    }
  }
}

}  // namespace
}  // namespace sheaf
