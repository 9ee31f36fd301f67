// When a reader that hears no advice holds lookups back by itself, or keeps them waiting.
#include <map>

#include "flight/three_servers.h"

namespace sheaf {
namespace {

TEST_F(FlightTest, OnOneOfSeveralThreadsLookupsGatherBehindASingleFlightUntilItEnds) {
  is_busy_ = true;
  Begin(LookupPath::kRouters);
  for (int lookup = 0; lookup < 3; ++lookup) {
    Ask("wide", 2, {.deadline = 12ms});
    dispatcher().Add(std::exchange(ready_, {}));
    dispatcher().Depart(now_);
  }
  ASSERT_EQ(sent_.size(), 1);
  Answer(std::exchange(sent_, {}).at(0));
  EXPECT_EQ(sent_.size(), 1);
}

// A lookup every 10 ms, with 12 ms to spare.
class HoldingBackTest : public ThreeServersTest {
 protected:
  explicit HoldingBackTest(LookupPath path = LookupPath::kDirect) : ThreeServersTest(path) {}

  // Every server answers each message after `latency()`. Returns how many lookups were held back.
  int HeldBackOf(int lookups, const std::function<Duration()>& latency) {
    int held_back = 0;
    for (int ms = 0; ms < lookups * 10; ++ms, Wait(1ms)) {
      if (ms % 10 == 0) {
        latency_ = latency();
        held_back += Start(deadline_, ids_).code() == Code::kOverloaded ? 1 : 0;
      }
      for (std::vector<Sent>* messages : {&sent_, &probes_}) {
        for (const Sent& sent : std::exchange(*messages, {})) due_.emplace(sent.at + latency_, sent);
      }
      while (!due_.empty() && due_.begin()->first <= now_) {
        const Sent sent = due_.extract(due_.begin()).mapped();
        if (sent.payload.empty()) {
          Reply(sent, Bytes());
        } else {
          refusal_.ok() ? Answer(sent, lacking_) : Reply(sent, refusal_);
        }
      }
    }
    return held_back;
  }
  int HeldBackOf(int lookups, Duration latency) {
    return HeldBackOf(lookups, [&] { return latency; });
  }

  Duration deadline_ = 12ms;
  size_t ids_ = 1;
  size_t lacking_ = 0;
  Status refusal_;

 private:
  Duration latency_{};
  std::multimap<Time, Sent> due_;
};

TEST_F(HoldingBackTest, LateRepliesHoldLookupsBackUntilTheQueuesHaveGone) {
  EXPECT_GT(HeldBackOf(200, 40ms), 100);
  HeldBackOf(100, 1ms);
  EXPECT_EQ(HeldBackOf(200, 1ms), 0);
}

TEST_F(HoldingBackTest, SoDoNodesThatReadCallsTooLate) {
  refusal_ = {Code::kDeadlineExceeded, "late"};
  EXPECT_GT(HeldBackOf(200, 14ms), 100);
}

TEST_F(HoldingBackTest, SoDoRepliesThatThisProcessReadsTooLate) {
  lay_unread_ = 10ms;
  EXPECT_GT(HeldBackOf(200, 14ms), 50);
}

TEST_F(HoldingBackTest, SoDoRefusalsForOverload) {
  refusal_ = {Code::kOverloaded, "full"};
  EXPECT_GT(HeldBackOf(200, 1ms), 100);
}

TEST_F(HoldingBackTest, SilenceHoldsNothingBackNorDoesItsEnd) {
  const Time wakes = now_ + 900ms;
  EXPECT_EQ(HeldBackOf(300, [&] { return std::max<Duration>(wakes - now_, 1ms); }), 0);
  EXPECT_EQ(HeldBackOf(1000, 1h), 0);
}

TEST_F(HoldingBackTest, BurstsThatMakeAllLateForAThirdOfASecondHoldNothingBack) {
  int lookups = 0;
  EXPECT_EQ(HeldBackOf(3000, [&] { return ++lookups % 100 > 66 ? 20ms : 2ms; }), 0);
}

TEST_F(HoldingBackTest, LookupsThatAreTooLargeForTheirDeadlineHoldNoOthersBack) {
  int lookups = 0;
  const auto latency = [&] {
    const int size = ++lookups % 10 < 6 ? 14 : 2;
    ids_ = size_t{7} * size;
    return size * 1ms;
  };
  EXPECT_EQ(HeldBackOf(3000, latency), 0);
}

TEST_F(HoldingBackTest, OneMissInTenHoldsNothingBack) {
  Random random(1);
  EXPECT_EQ(HeldBackOf(20'000, [&] { return random.Below(10) == 0 ? 30ms : 6ms; }), 0);
}

TEST_F(HoldingBackTest, LookupsThatAreSlowButTimelyAreNotHeldBackForEver) {
  ASSERT_GT(HeldBackOf(200, 40ms), 0);
  HeldBackOf(3100, 10ms);
  EXPECT_EQ(HeldBackOf(200, 10ms), 0);
}

// Lookups take 6 to 9 ms of their 12 on this network, and an overload makes them all late for 600 ms.
TEST_F(HoldingBackTest, ItEndsSoonAfterAnOverloadAlthoughTheNetworkIsSlow) {
  int lookups = 0;
  const auto slow = [&] { return 6ms + (++lookups % 4 * 1ms); };
  ASSERT_EQ(HeldBackOf(1000, slow), 0);
  EXPECT_GT(HeldBackOf(60, 20ms) + HeldBackOf(100, slow), 0);
  EXPECT_EQ(HeldBackOf(1000, slow), 0);
}

TEST_F(HoldingBackTest, ItEndsSoonAfterAnOverloadAlthoughTheNetworkHasOnlyJustBecomeSlow) {
  deadline_ = 100ms;
  ASSERT_EQ(HeldBackOf(300, 1ms) + HeldBackOf(400, 66ms), 0);
  EXPECT_GT(HeldBackOf(70, 200ms) + HeldBackOf(600, 66ms), 0);
  EXPECT_EQ(HeldBackOf(2000, 66ms), 0);
}

// Its lookups take 8 of their 12 ms on an idle cluster, and one in eight is late. An overload comes in its
// first second.
TEST_F(HoldingBackTest, ANewReaderOnASlowNetworkStopsHoldingBackAfterAnOverload) {
  int lookups = 0;
  const auto slow = [&] { return ++lookups % 8 == 0 ? 14ms : 8ms; };
  EXPECT_EQ(HeldBackOf(40, slow), 0);
  EXPECT_GT(HeldBackOf(60, 30ms), 0);
  HeldBackOf(500, slow);
  EXPECT_EQ(HeldBackOf(3000, slow), 0);
}

// Lookups took 1 ms of their 30 at first. They now take about 18, unevenly, and one in ten is late.
TEST_F(HoldingBackTest, ItEndsOnASlowAndUnevenNetwork) {
  deadline_ = 30ms;
  int lookups = 0;
  const auto uneven = [&] { return ++lookups % 10 == 0 ? 40ms : 14ms + (lookups % 9 * 1ms); };
  HeldBackOf(100, 1ms);
  EXPECT_GT(HeldBackOf(100, 50ms) + HeldBackOf(400, uneven), 0);
  EXPECT_EQ(HeldBackOf(1000, uneven), 0);
}

// Lookups still take 5 ms afterwards, where they took 1 ms before.
TEST_F(HoldingBackTest, AStallLongAfterAnOverloadHoldsNothingBack) {
  ASSERT_EQ(HeldBackOf(200, 1ms), 0);
  ASSERT_GT(HeldBackOf(100, 30ms), 0);
  HeldBackOf(500, 5ms);
  EXPECT_EQ(HeldBackOf(20, 90ms), 0);
}

// Replies take 60 or 120 ms of their 100, for a second each, and no server says that it queued them.
TEST_F(HoldingBackTest, AnswersThatAreALittleLateOnTheNetworkHoldNothingBack) {
  deadline_ = 100ms;
  int lookups = 0;
  EXPECT_EQ(HeldBackOf(2000, [&] { return lookups++ / 100 % 2 == 0 ? 60ms : 120ms; }), 0);
}

TEST_F(HoldingBackTest, NorDoTheyKeepItGoingAfterAnOverload) {
  deadline_ = 100ms;
  HeldBackOf(100, 60ms);
  EXPECT_GT(HeldBackOf(100, 500ms) + HeldBackOf(1000, 120ms), 0);
  EXPECT_EQ(HeldBackOf(1000, 120ms), 0);
}

// Lookups come twice as fast as the one thread behind all the servers can answer them, which is 5,000 a
// second.
TEST_F(HoldingBackTest, AtTwiceTheCapacityMostOfTheCapacityIsOnTime) {
  std::vector<const Asked*> lookups;
  std::multimap<Time, Sent> replies;
  Time busy_until;
  for (const Time end = now_ + 3s; now_ < end; Wait(100us)) {
    lookups.push_back(&Start());
    AnswerProbes();
    for (const Sent& call : std::exchange(sent_, {}))
      replies.emplace(busy_until = std::max(busy_until, now_) + 200us, call);
    while (!replies.empty() && replies.begin()->first <= now_)
      Answer(replies.extract(replies.begin()).mapped());
  }
  EXPECT_GT(std::ranges::count(std::span(lookups).last(10'000), Code::kOk, &Asked::code), 4000);
}

class HoldingBackFromRoutersTest : public HoldingBackTest {
 protected:
  HoldingBackFromRoutersTest() : HoldingBackTest(LookupPath::kRouters) {}
};

TEST_F(HoldingBackFromRoutersTest, ARouterThatWaitedForASilentShardHoldsNothingBack) {
  refusal_ = {Code::kDeadlineExceeded, "replicas of shard 3", kShardIsSilent};
  EXPECT_EQ(HeldBackOf(500, 13ms), 0);
}

TEST_F(HoldingBackFromRoutersTest, NorDoesThePartThatItThenSendsTooLate) {
  lacking_ = 1;
  EXPECT_EQ(HeldBackOf(500, 13ms), 0);
}

}  // namespace
}  // namespace sheaf
