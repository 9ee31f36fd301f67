#pragma once

#include <condition_variable>
#include <mutex>

#include "base/clock.h"

namespace sheaf::bench {

// Sleeps that another thread can cut short.
class Alarm {
 public:
  // False if Ring() was called before the time came.
  bool SleepUntil(Time time) {
    std::unique_lock lock(mutex_);
    return !changed_.wait_until(lock, time, [this] { return rung_; });
  }

  // Ends every sleep, now and from now on.
  void Ring() {
    const std::lock_guard lock(mutex_);
    rung_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool rung_ = false;
};

}  // namespace sheaf::bench
