// Tells from a serving thread's recent past whether it has room for more callers. It owns no clock.
#pragma once

#include "base/clock.h"

namespace sheaf {

// A thread is crowded if it works for over a third of the time: it then answers many calls each time that it
// wakes, and must keep room for bursts. Waiting for a processor that it shares does not count: callers that
// then spread out would cost that processor more.
class LoadMeter {
 public:
  static constexpr Duration kWindow = 25ms;
  static constexpr int kWindowPerWork = 3;

  // For each call. `time_worked()` gives all the processor time that the thread has had, and is seldom asked.
  template <class TimeWorked>
  bool IsCrowded(Time now, const TimeWorked& time_worked) {
    if (const Duration window = now - window_began_; window >= kWindow) {
      const Duration worked = time_worked();
      is_busy_ = (worked - worked_before_) * kWindowPerWork > window;
      window_began_ = now;
      worked_before_ = worked;
    }
    return is_busy_;
  }

 private:
  Time window_began_;
  Duration worked_before_{};
  bool is_busy_ = false;
};

}  // namespace sheaf
