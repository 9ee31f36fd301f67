// Whether a process may have been paused so lately that what it knows is out of date. It owns no clock.
#pragma once

#include <atomic>

#include "base/clock.h"

namespace sheaf {

// A thread that wakes may answer calls before any timer has run. So the answer goes by the time of the last
// beat.
class PauseWatch {
 public:
  static constexpr Duration kBeatInterval = 250ms;
  // A leader waits longer than this for a silent node before it lets a publish return.
  static constexpr Duration kShortestPause = 1500ms;
  // Enough to hear from the leader or from peers.
  static constexpr Duration kRecoveryTime = 3s;

  // For one thread, at each interval. Until the first, nothing is doubted.
  void Beat(Time now) {
    if (now > next_by_.load()) recovered_at_ = now + kRecoveryTime;
    next_by_ = now + kShortestPause;
  }
  // For any thread.
  bool IsInDoubt(Time now) const { return now > next_by_.load() || now < recovered_at_.load(); }

 private:
  std::atomic<Time> next_by_ = kNever;
  std::atomic<Time> recovered_at_ = Time::min();
};

}  // namespace sheaf
