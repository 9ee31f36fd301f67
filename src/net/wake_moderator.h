// Decides when a server's thread should let calls gather, rather than be woken by each. It owns no clock.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/beat.h"

namespace sheaf {

// Waking a thread costs about as much as answering a call. So while calls come oftener than the time that
// their callers would gladly wait, the thread looks at its sockets on a beat of that time. A caller that
// waits for each answer before it asks again offers no patience, and so is never slowed by its own traffic.
class WakeModerator {
 public:
  // For each call. Returns until when to leave the sockets alone after the turn that began at `turn`.
  std::optional<Time> OnCall(Time turn, Duration patience) {
    const Duration gap = std::min<Duration>(turn - turn_, 2 * kLongestBeat);
    if (std::exchange(turn_, turn) != turn) patience_ = kLongestBeat;
    patience_ = std::min(patience_, patience);
    mean_gap_ += (gap - mean_gap_) / kMemory;
    if (mean_gap_ >= patience_) return std::nullopt;
    return NextBeat(turn, patience_);
  }

 private:
  static constexpr int kMemory = 32;  // calls

  Time turn_;
  Duration patience_{};  // the least in this turn
  Duration mean_gap_ = kLongestBeat;
};

}  // namespace sheaf
