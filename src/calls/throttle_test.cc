#include "calls/throttle.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// One client sends hurried and patient lookups over a network that has become slow.
TEST(Throttle, HurriedLookupsThatAreLateDoNotHoldBackPatientOnes) {
  Throttle throttle;
  int hurried = 0;
  int patient = 0;
  Time now = Time() + 1h;
  for (int i = 0; i < 1000; ++i, now += 10ms) {
    throttle.OnTooLate(40ms, 12ms, now);
    hurried += throttle.Admits(12ms, now) ? 1 : 0;
    patient += throttle.Admits(3s, now) ? 1 : 0;
  }
  EXPECT_LT(hurried, 500);
  EXPECT_EQ(patient, 1000);
}

}  // namespace
}  // namespace sheaf
