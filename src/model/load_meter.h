// Tells from a serving thread's recent past whether it has room for more callers. It owns no clock.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace sheaf {

// A thread is crowded if it works for over a third of the time, or if its calls wait for longer
// than resting explains, as when it shares a processor.
class LoadMeter {
 public:
  static constexpr Duration kWindow = 100ms;
  static constexpr int kWindowPerWork = 3;
  static constexpr Duration kMostMeanWait = 4ms;

  // For each call. `time_worked()` gives all the processor time that the thread has had, and is seldom asked.
  template <class TimeWorked>
  bool IsCrowded(Duration waited, Time now, const TimeWorked& time_worked) {
    mean_wait_ += (std::min(waited, 2 * kMostMeanWait) - mean_wait_) / kMemory;
    if (const Duration window = now - window_began_; window >= kWindow) {
      const Duration worked = time_worked();
      is_busy_ = (worked - worked_before_) * kWindowPerWork > window;
      window_began_ = now;
      worked_before_ = worked;
    }
    return is_busy_ || mean_wait_ > kMostMeanWait;
  }

 private:
  static constexpr int kMemory = 128;  // calls

  Time window_began_;
  Duration worked_before_{};
  Duration mean_wait_{};
  bool is_busy_ = false;
};

}  // namespace sheaf
