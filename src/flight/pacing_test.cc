#include "flight/pacing.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace sheaf {
namespace {

class PacingTest : public testing::Test {
 protected:
  static constexpr Duration kTime = 12ms;

  static Advice AdviceOf(double share) { return {.share = EncodeShare(share), .share_up_to_ms = 48}; }

  // Of 1,000 that come at once, and stay in flight.
  int Admitted(Duration time = kTime) {
    int admitted = 0;
    for (int i = 0; i < 1000; ++i) {
      if (!pacing_.Admits(time, now_)) continue;
      pacing_.Add();
      ++admitted;
    }
    pacing_.Remove(admitted);
    return admitted;
  }
  void Answer(Duration latency) {
    now_ += latency;
    pacing_.OnAnswered(now_ - latency, kTime, now_);
  }
  void MissFor(Duration length) {
    for (const Time end = now_ + length; now_ < end;) {
      now_ += 2 * kTime;
      pacing_.OnMissed(now_ - (2 * kTime), kTime, now_, /*was_queued=*/true);
    }
  }

  Pacing pacing_{1};
  Time now_ = Time() + 1h;
};

TEST_F(PacingTest, SendsTheLeastShareThatAShardLastAskedFor) {
  pacing_.Hear(0, AdviceOf(0.5), now_);
  pacing_.Hear(1, AdviceOf(0.25), now_);
  EXPECT_NEAR(Admitted(), 250, 50);
  pacing_.Hear(1, {}, now_);
  EXPECT_NEAR(Admitted(), 500, 50);
  EXPECT_NEAR(DecodeShare(pacing_.LeastAdvice(now_).share), 0.5, 0.01);
  pacing_.Hear(0, AdviceOf(1), now_);
  EXPECT_EQ(Admitted(), 1000);
}

TEST_F(PacingTest, NoShareIsHeededWhileThereAreFewLookupsToSave) {
  const auto run = [&](int flights, int flights_per_miss) {
    for (int flight = 1; flight <= flights; ++flight) {
      Answer(flight % flights_per_miss == 0 ? kTime : kTime - 1ms);
      pacing_.Hear(0, AdviceOf(0.5), now_);
    }
    return pacing_.ShareFor(kTime, now_);
  };
  EXPECT_EQ(run(1000, 20), 1);
  EXPECT_EQ(run(10, 1), 1);  // a burst
  EXPECT_LT(run(100, 3), 1);
  EXPECT_EQ(run(100, 1000), 1);
}

TEST_F(PacingTest, AShareThatIsNotHeardAgainWearsOff) {
  pacing_.Hear(0, AdviceOf(0.25), now_);
  Admitted();
  EXPECT_NEAR(pacing_.ShareFor(kTime, now_ + 500ms), 0.5, 0.01);
  EXPECT_NEAR(pacing_.ShareFor(kTime, now_ + 1s), 1, 0.01);
}

TEST_F(PacingTest, SoDoesThatOfAShardWhichPromptFlightsDoWithout) {
  pacing_.Hear(0, AdviceOf(0.25), now_);
  now_ += 1ms;
  Answer(1ms);
  EXPECT_NEAR(pacing_.ShareFor(kTime, now_), 0.5, 0.01);
}

TEST_F(PacingTest, AReaderThatSeldomAsksKeepsItsShareForLonger) {
  pacing_.Hear(0, AdviceOf(0.25), now_);
  EXPECT_NEAR(pacing_.ShareFor(kTime, now_ + 1s), 0.25, 0.01);
  EXPECT_EQ(pacing_.ShareFor(kTime, now_ + 4s), 1);
}

TEST_F(PacingTest, RepliesThatKeepComingTooLateBoundWhatIsInFlightUntilTheyStop) {
  Answer(1ms);
  MissFor(450ms);
  EXPECT_LE(Admitted(), 2);
  MissFor(500ms);
  EXPECT_EQ(Admitted(), 1);
  now_ += kTime;
  EXPECT_EQ(Admitted(), 0);  // it leaves a gap
  now_ += 2s;
  EXPECT_EQ(Admitted(), 1000);
}

TEST_F(PacingTest, LookupsWithAmpleTimeAreSpared) {
  pacing_.Hear(0, AdviceOf(0.1), now_);
  MissFor(1s);
  EXPECT_EQ(Admitted(100ms), 1000);
}

TEST_F(PacingTest, LookupsThatHadLittleTimeLeftDoNotMakeTheOthersAmple) {
  for (int i = 0; i < 100; ++i) {
    now_ += 5ms;
    pacing_.OnMissed(now_ - 5ms, 1ms, now_, /*was_queued=*/true);
  }
  ASSERT_TRUE(pacing_.HasWindow(now_));
  MissFor(1ms);
  EXPECT_LE(Admitted(), 2);
}

TEST_F(PacingTest, FlightsThatAreOnTimeNowAndThenDoNotHideAnOverload) {
  const auto opens_window = [&](int answers) {
    for (int round = 0; round < 10 && !pacing_.HasWindow(now_); ++round) {
      for (int answer = 0; answer < answers; ++answer) Answer(10ms);
      MissFor(6 * kTime);
    }
    return pacing_.HasWindow(now_);
  };
  EXPECT_FALSE(opens_window(20));
  EXPECT_TRUE(opens_window(4));
}

TEST_F(PacingTest, AStallABurstOrASlowNetworkIsNoOverload) {
  const Time before_stall = now_;
  for (int i = 0; i < 50; ++i)
    pacing_.OnMissed(before_stall + (i * 10ms), kTime, now_ = before_stall + 900ms + (i * 5ms),
                     /*was_queued=*/true);
  EXPECT_EQ(Admitted(), 1000);
  Answer(1ms);
  MissFor(75ms);
  EXPECT_EQ(Admitted(), 1000);
  for (int i = 0; i < 500; ++i) Answer(11ms);
  EXPECT_EQ(Admitted(), 1000);
}

TEST_F(PacingTest, AReplyFromOneServerThatWasPausedRefusesNoPatientLookup) {
  constexpr Duration kPatience = 3s;
  MissFor(1s);
  ASSERT_LT(Admitted(), 1000);
  ASSERT_EQ(Admitted(kPatience), 1000);
  pacing_.OnAnswered(now_ - 1ms, kPatience, now_);
  pacing_.OnAnswered(now_ - kPatience - 700ms, kPatience, now_);
  Answer(1ms);
  EXPECT_EQ(Admitted(kPatience), 1000);
}

// It fails once the bug is fixed.
TEST_F(PacingTest, KnownGapNorDoesOneAfterAWholeShardWasPaused) {
  constexpr Duration kPatience = 3s;
  MissFor(1s);
  ASSERT_EQ(Admitted(kPatience), 1000);
  pacing_.OnAnswered(now_ - kPatience - 700ms, kPatience, now_);
  Answer(1ms);
  const int admitted = Admitted(kPatience);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(admitted, 1000), "admitted");
}

}  // namespace
}  // namespace sheaf
