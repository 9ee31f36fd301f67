// Tells from a serving thread's recent past whether it has room for more callers. It owns no clock.
#pragma once

#include "base/thread_times.h"

namespace sheaf {

// A thread is crowded if it works for over a third of the time: it then answers many calls each time that it
// wakes, and must keep room for bursts. Waiting for a processor that it shares counts against that, since
// callers that spread out cost the processors more. So none can work for two thirds and not be crowded.
class LoadMeter {
 public:
  static constexpr Duration kWindow = 25ms;
  static constexpr int kWindowPerWork = 3;

  // For each call. `times()` gives the thread's ThreadTimes, and is seldom asked.
  template <class Times>
  bool IsCrowded(Time now, const Times& times) {
    if (const Duration window = now - window_began_; window >= kWindow) {
      const ThreadTimes so_far = times();
      const Duration excess = so_far.worked - so_far.kept_waiting;
      is_busy_ = (excess - excess_before_) * kWindowPerWork > window;
      window_began_ = now;
      excess_before_ = excess;
    }
    return is_busy_;
  }

 private:
  Time window_began_;
  Duration excess_before_{};
  bool is_busy_ = false;
};

}  // namespace sheaf
