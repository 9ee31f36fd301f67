#include "calls/throttle.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// One client sends hurried and patient lookups over a network that has become slow.
// Holding back begins only if most are late.
TEST(Throttle, HurriedLookupsThatAreLateDoNotHoldBackPatientOnes) {
  for (const int patient_in_ten : {1, 5, 9, 10}) {
    SCOPED_TRACE(patient_in_ten);
    Throttle throttle;
    int hurried = 0;
    int patient = 0;
    Time now = Time() + 1h;
    for (int i = 0; i < 1000; ++i, now += 10ms) {
      throttle.OnTooLate(40ms, 12ms, now);
      if (i % 10 >= 10 - patient_in_ten) throttle.OnAnswered(1100ms, 3s, now);
      hurried += throttle.Admits(12ms, now) ? 1 : 0;
      patient += throttle.Admits(3s, now) ? 1 : 0;
    }
    EXPECT_TRUE(patient_in_ten < 10 ? hurried < 500 : hurried == 1000) << hurried;
    EXPECT_EQ(patient, 1000);
  }
}

// The hurried ones' calls to a slow router come back after a second, long after their lookups have failed.
TEST(Throttle, LateRepliesHoldBackPatientLookupsOnlyIfTheseAreSlowToo) {
  for (const Duration patient_latency : {30ms, 1000ms}) {
    Throttle throttle;
    int held_back = 0;
    Time now = Time() + 1h;
    for (int i = 1; i <= 1000; ++i, now += 10ms) {
      throttle.OnTooLate(1s, 12ms, now);
      if (i % 4 == 0) throttle.OnAnswered(patient_latency, 3s, now);
      held_back += throttle.Admits(3s, now) ? 0 : 1;
    }
    EXPECT_TRUE(patient_latency < 1s ? held_back == 0 : held_back > 500) << held_back;
  }
}

// Lookups take 6 to 9 ms of their 12 on this network, and an overload makes them all late for 600 ms.
TEST(Throttle, ItEndsSoonAfterAnOverloadAlthoughTheNetworkIsSlow) {
  Throttle throttle;
  Time now = Time() + 1h;
  const auto held_back_of = [&](int lookups) {
    int held_back = 0;
    for (int i = 0; i < lookups; ++i, now += 10ms)
      throttle.Admits(12ms, now) ? throttle.OnAnswered(6ms + (i % 4 * 1ms), 12ms, now) : void(++held_back);
    return held_back;
  };
  ASSERT_EQ(held_back_of(1000), 0);
  for (int i = 0; i < 60; ++i, now += 10ms) throttle.OnTooLate(20ms, 12ms, now);
  EXPECT_GT(held_back_of(100), 0);
  EXPECT_EQ(held_back_of(1000), 0);
}

TEST(Throttle, ItEndsSoonAfterAnOverloadAlthoughTheNetworkHasOnlyJustBecomeSlow) {
  Throttle throttle;
  Time now = Time() + 1h;
  const auto held_back_of = [&](int lookups, Duration latency) {
    int held_back = 0;
    for (int i = 0; i < lookups; ++i, now += 20ms)
      throttle.Admits(100ms, now) ? throttle.OnAnswered(latency, 100ms, now) : void(++held_back);
    return held_back;
  };
  ASSERT_EQ(held_back_of(150, 1ms) + held_back_of(200, 66ms), 0);
  for (int i = 0; i < 35; ++i, now += 20ms) throttle.OnTooLate(200ms, 100ms, now);
  EXPECT_GT(held_back_of(300, 66ms), 0);
  EXPECT_EQ(held_back_of(1000, 66ms), 0);
}

// Its lookups take 8 of their 12 ms on an idle cluster, and one in eight is late. An overload comes in its
// first second.
TEST(Throttle, ANewReaderOnASlowNetworkStopsHoldingBackAfterAnOverload) {
  Throttle throttle;
  Time now = Time() + 1h;
  const auto refused_of = [&](int lookups, int late_one_in) {
    int refused = 0;
    for (int i = 1, sent = 0; i <= lookups; ++i) {
      if (!throttle.Admits(12ms, now += 10ms)) {
        ++refused;
      } else if (++sent % late_one_in == 0) {
        throttle.OnTooLate(14ms, 12ms, now);
      } else {
        throttle.OnAnswered(8ms, 12ms, now);
      }
    }
    return refused;
  };
  EXPECT_EQ(refused_of(40, 8), 0);
  EXPECT_GT(refused_of(60, 1), 0);
  refused_of(500, 8);
  EXPECT_EQ(refused_of(3000, 8), 0);
}

// Lookups took 1 ms of their 30 at first. They now take about 18, unevenly, and one in ten is late.
TEST(Throttle, ItEndsOnASlowAndUnevenNetworkButNotWhileServersReportQueues) {
  for (const bool in_servers : {false, true}) {
    Throttle throttle;
    Time now = Time() + 1h;
    for (int i = 0; i < 500; ++i) throttle.OnAnswered(1ms, 30ms, now += 2ms);
    for (int i = 0; i < 50; ++i) throttle.OnTooLate(50ms, 30ms, now += 20ms);
    int sent = 0;
    const auto held_back_of = [&](int lookups) {
      const int before = sent;
      for (int i = 0; i < lookups; ++i) {
        if (!throttle.Admits(30ms, now += 20ms)) continue;
        const Duration latency = 14ms + (++sent % 9 * 1ms);
        sent % 10 == 0 ? throttle.OnTooLate(40ms, 30ms, now)
                       : throttle.OnAnswered(latency, 30ms, now, in_servers ? latency - 1ms : 0ms);
      }
      return lookups - (sent - before);
    };
    EXPECT_GT(held_back_of(200), 0);
    EXPECT_EQ(held_back_of(500) > 0, in_servers);
  }
}

// Lookups still take 5 ms afterwards, where they took 1 ms before.
TEST(Throttle, AStallLongAfterAnOverloadHoldsNothingBack) {
  Throttle throttle;
  Time now = Time() + 1h;
  const auto held_back_of = [&](int lookups, Duration latency) {
    int held_back = 0;
    for (int i = 0; i < lookups; ++i) {
      if (!throttle.Admits(12ms, now += 10ms)) {
        ++held_back;
      } else {
        latency > 12ms ? throttle.OnTooLate(latency, 12ms, now) : throttle.OnAnswered(latency, 12ms, now);
      }
    }
    return held_back;
  };
  ASSERT_EQ(held_back_of(200, 1ms), 0);
  ASSERT_GT(held_back_of(100, 20ms), 0);
  held_back_of(500, 5ms);
  EXPECT_EQ(held_back_of(20, 90ms), 0);
}

// Replies take 60 or 120 ms of their 100, for a second each.
TEST(Throttle, AnswersThatAreALittleLateStartItOnlyIfServersQueuedThem) {
  for (const Duration queued : {0ms, 60ms}) {
    Throttle throttle;
    Time now = Time() + 1h;
    int held_back = 0;
    for (int i = 0; i < 2000; ++i) {
      if (!throttle.Admits(100ms, now += 10ms)) {
        ++held_back;
      } else {
        i / 100 % 2 == 0 ? throttle.OnAnswered(60ms, 100ms, now)
                         : throttle.OnTooLate(120ms, 100ms, now, queued);
      }
    }
    EXPECT_EQ(held_back > 0, queued > 0ms);
  }
}

TEST(Throttle, NorDoTheyKeepItGoingAfterAnOverload) {
  Throttle throttle;
  Time now = Time() + 1h;
  for (int i = 0; i < 100; ++i) throttle.OnAnswered(60ms, 100ms, now += 10ms);
  for (int i = 0; i < 100; ++i) throttle.OnTooLate(500ms, 100ms, now += 10ms, 0ms);
  const auto held_back_of = [&](int lookups) {
    int held_back = 0;
    for (int i = 0; i < lookups; ++i)
      throttle.Admits(100ms, now += 10ms) ? throttle.OnTooLate(120ms, 100ms, now, 0ms) : void(++held_back);
    return held_back;
  };
  EXPECT_GT(held_back_of(1000), 0);
  EXPECT_EQ(held_back_of(1000), 0);
}

}  // namespace
}  // namespace sheaf
