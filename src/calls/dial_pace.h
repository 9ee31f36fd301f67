// When a client that wants many connections may dial the next. It owns no clock. The figures are in
// journal/connection-storms.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace sheaf {

// Thousands of clients dial together, and slow handshakes are all that shows one of them the others.
class DialPace {
 public:
  // About what a handshake costs the client's own thread.
  static constexpr Duration kShortestGap = 500us;
  static constexpr Duration kLongestGapInNeed = 16ms;
  static constexpr Duration kLongestGap = 3s;

  void OnDial(Time now) { dialled_at_ = now; }
  // A handshake `took` so long, apart from the network's round trips. `chance` is from 0 to 1.
  void OnGreeted(Duration took, double chance) {
    // One slow peer is no crowd.
    delay_ = std::min({took, std::exchange(last_took_, took), kLongestDelay}) - kQuick;
    rest_ = std::chrono::duration_cast<Duration>(std::min(kRestPerDelay * delay_, kLongestGap) *
                                                 (1 - (chance / 2)));
  }

  // Machines have taken `ungreeted` of the dials since the last greeting. A client is `in_need` while a call
  // waits for one of those to come.
  Time NextAt(size_t ungreeted, bool in_need) const {
    Duration gap = kShortestGap;
    for (; ungreeted > 0 && gap < kLongestGap; --ungreeted) gap *= kGrowth;
    return dialled_at_ + (in_need ? std::max(std::min(gap, kLongestGapInNeed), delay_)
                                  : std::clamp(gap, rest_, kLongestGap));
  }
  bool is_crowded() const { return delay_ > 0ns; }
  // Of the last handshake.
  bool IsFarQuickerThan(Duration wait) const { return last_took_ < wait / 8; }

 private:
  static constexpr Duration kQuick = 10ms;
  static constexpr Duration kLongestDelay = 250ms;
  static constexpr int kRestPerDelay = 32;
  static constexpr int kGrowth = 6;

  Time dialled_at_;
  Duration last_took_ = Duration::max();
  Duration delay_{};
  Duration rest_{};
};

}  // namespace sheaf
