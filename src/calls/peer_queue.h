// What one shard node's replies have lately shown of its queue. It owns no clock. The figures are in
// journal/few-large-nodes.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/random.h"

namespace sheaf {

// All of a peer's callers see its queue at once. Were they all to leave, the next peer would have twice the
// load, and send them all back. So they leave a crowded peer by chance, the sooner the longer its queue is.
class PeerQueue {
 public:
  // The call that was `sent` has been answered, after `wait` in the queue.
  void OnReply(Time sent, Duration wait, bool crowded, Time now) {
    const Duration gap = std::min<Duration>(sent - std::exchange(sent_, sent), kMemory);
    // One long wait may have been a pause.
    const Duration standing = std::min(wait, std::exchange(wait_, wait)) - kUsualWait;
    if (!crowded || standing <= 0ns) return;
    const double chance =
        Seconds(gap) / Seconds(kLeastTimeToLeave) * std::min(1.0, Seconds(standing) / Seconds(kLongQueue));
    if (Random(Mix(now.time_since_epoch().count())).Fraction() < chance) left_until_ = now + kTimeAway;
  }

  // How long a call should expect to wait.
  Duration WaitAt(Time now) const { return now - sent_ < kMemory ? wait_ : 0ns; }
  bool IsLong(Time now) const { return WaitAt(now) > kUsualWait; }
  // Until then, other healthy peers come first.
  Time left_until() const { return left_until_; }

 private:
  static constexpr Duration kMemory = 100ms;
  static constexpr Duration kUsualWait = 1ms;           // for which a server lets calls gather
  static constexpr Duration kLongQueue = 2ms;           // beyond that
  static constexpr Duration kLeastTimeToLeave = 250ms;  // on average
  static constexpr Duration kTimeAway = 4s;

  Time sent_;
  Duration wait_{};
  Time left_until_;
};

}  // namespace sheaf
