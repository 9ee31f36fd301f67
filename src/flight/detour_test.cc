// When a client leaves routers for being slow, and when it comes back.
#include <map>

#include "flight/scripted_flights.h"

namespace sheaf {
namespace {

// A ranker that makes 100 lookups a second, each with 12 ms and too small to pay for direct calls.
class DetourTest : public FlightTest {
 protected:
  DetourTest() {
    Begin(LookupPath::kAuto, kTwoLanesAndTwoWide);
    ShowRouters(2);
  }

  // Nodes answer in 1 ms, and routers when `routed` says. Returns the share of lookups that went to routers.
  double Run(Duration length, const std::function<Time()>& routed) {
    double to_routers = 0;
    for (Duration time = 0ms; time < length; time += 1ms, Wait(1ms)) {
      const size_t before = sent_.size();
      if (time % 10ms == 0ms) {
        Ask("wide", 2, {.deadline = 12ms});
        Go();
        to_routers += sent_.size() > before && sent_[before].peer >= kRouter ? 1 : 0;
      }
      for (const Sent& call : std::exchange(sent_, {}))
        due_.emplace(call.peer >= kRouter ? routed() : call.at + 1ms, call);
      AnswerProbes();
      while (!due_.empty() && due_.begin()->first <= now_) Answer(due_.extract(due_.begin()).mapped());
    }
    return to_routers / static_cast<double>(length / 10ms);
  }
  double Run(Duration length, Duration latency) {
    return Run(length, [&] { return now_ + latency; });
  }

 private:
  std::multimap<Time, Sent> due_;
};

TEST_F(DetourTest, StallsAreNoReasonToLeave) {
  for (int stall = 0; stall < 30; ++stall) {
    ASSERT_EQ(Run(1900ms, 2ms), 1) << stall;
    ASSERT_EQ(Run(100ms, [wakes = now_ + 100ms] { return wakes; }), 1) << stall;
  }
}

TEST_F(DetourTest, NorIsAMomentInWhichTheirCoresAreShort) {
  for (int moment = 0; moment < 30; ++moment) {
    ASSERT_EQ(Run(1750ms, 5ms), 1) << moment;
    ASSERT_EQ(Run(250ms, 11ms), 1) << moment;
  }
}

TEST_F(DetourTest, NorAreQueuesInNodes) {
  router_called_ = 9ms;
  EXPECT_EQ(Run(60s, 11ms), 1);
}

TEST_F(DetourTest, RoutersGetTheirReadersBackOnceTheyRecoverAndCostLittleUntilThen) {
  EXPECT_LT(Run(2s, 11ms), 0.5);
  Run(10s, 11ms);
  EXPECT_LT(Run(1000s, 11ms), 0.001);
  Run(1min, 2ms);
  EXPECT_EQ(Run(1min, 2ms), 1);
}

}  // namespace
}  // namespace sheaf
