#include "calls/dial_pace.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.h"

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

// Each client's calls wait for 90 nodes. Those share processors that can greet 4,000 callers a second, in
// order. Returns for how long the queue at these would make a lookup of 100 ms late.
Duration TimeCrowded(size_t clients) {
  constexpr size_t kLinks = 90;
  constexpr Duration kHandshake = 250us;
  struct Client {
    DialPace pace;
    size_t dials = 0;
    size_t ungreeted = 0;
    Time turn;
  };
  std::vector<Client> crowd(clients);
  std::multimap<Time, std::pair<size_t, Duration>>
      events;  // a client's turn, or a greeting that took so long
  for (size_t i = 0; i < clients; ++i) events.emplace(Time(), std::pair(i, 0ns));
  Random random(1);
  Time busy_until;
  Duration crowded{};
  while (!events.empty()) {
    const auto event = events.extract(events.begin());
    const Time now = event.key();
    const auto [index, took] = event.mapped();
    Client& client = crowd[index];
    if (took > 0ns) {
      client.pace.OnGreeted(took, random.Fraction());
      client.ungreeted = 0;
    } else if (now == client.turn && client.dials < kLinks) {
      client.pace.OnDial(now);
      ++client.dials;
      ++client.ungreeted;
      busy_until = std::max(busy_until, now) + kHandshake;
      crowded += busy_until - now > 100ms ? kHandshake : 0ns;
      events.emplace(busy_until, std::pair(index, busy_until - now));
    } else {
      continue;
    }
    client.turn = std::max(now, client.pace.NextAt(client.ungreeted, /*in_need=*/true));
    events.emplace(client.turn, std::pair(index, 0ns));
  }
  return crowded;
}

TEST(DialPace, AFewClientsMakeNoLookupLate) { EXPECT_EQ(TimeCrowded(4), 0s); }

TEST(DialPace, KnownGapRankersThatLoseAllTheirRoutersTogetherMakeLookupsLateForSeconds) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Seconds(TimeCrowded(300)), 1), "TimeCrowded");
}

TEST(DialPace, KnownGapThousandsOfNewClientsMakeLookupsLateUntilAllAreConnected) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(Seconds(TimeCrowded(2500)), 10), "TimeCrowded");
}

}  // namespace
}  // namespace sheaf
