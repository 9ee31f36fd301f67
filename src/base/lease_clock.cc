#include "base/lease_clock.h"

#include <algorithm>
#include <atomic>
#include <ctime>

namespace sheaf {

Time LeaseNow() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Time((time.tv_sec * 1s) + (time.tv_nsec * 1ns));
}

// Each difference falls short by the time between its two readings, so the greatest is the best.
Duration TimeSuspended() {
  static std::atomic<Duration> greatest = Duration::min();
  const Time with_suspensions = LeaseNow();
  const Duration difference = with_suspensions - Now();
  Duration known = greatest.load();
  while (difference > known && !greatest.compare_exchange_weak(known, difference)) {
  }
  return std::max(known, difference);
}

}  // namespace sheaf
