// Whether a model has been read lately, at next to no cost to its readers.
#pragma once

#include <atomic>

#include "base/clock.h"

namespace sheaf {

class ReadMark {
 public:
  // For any thread.
  void Note() {
    if (!noted_.load(std::memory_order_relaxed)) noted_.store(true, std::memory_order_relaxed);
  }

  // For one thread, which asks every second or so.
  bool InLastMinute(Time now) {
    if (noted_.exchange(false)) until_ = now + 1min;
    return now < until_;
  }

 private:
  std::atomic<bool> noted_ = false;
  Time until_;
};

}  // namespace sheaf
