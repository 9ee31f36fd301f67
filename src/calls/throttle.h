// Whether a reader should hold back some of its own lookups. It owns no clock.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace sheaf {

// Shard nodes cannot shed whole lookups: each would drop calls of different ones, and nearly all would fail.
// Nor do they see a queue that is in the network. So under overload each reader sends only a share.
//
// It begins when most lookups are answered too late, and that goes on for longer than a burst or a stall
// explains. Silence is no such sign, so a dead shard never starts it. Nor is an answer that is only a little
// late, and that no server has queued: a slow network stays as it is, while a full link's queue grows. The
// share is then a window over the latency, as TCP's rate is: it falls at once when queues grow, while the
// window moves slowly until they leave time to spare. A full link and a slow network look alike, so if no
// server owns to the queue, the share is raised on trial. It ends once it has let everything through for a
// while.
class Throttle {
 public:
  // A lookup with far more time than the last late one had, and than replies or else whole lookups have
  // lately taken, is not held back. One slow peer's replies may be late while the others answer lookups
  // promptly.
  bool Admits(Duration allowed, Time now) {
    return !engaged_ || allowed > kAmpleTime * std::max(allowed_, std::min(recent_, needed_)) ||
           TakeTurn(now);
  }
  // Whether it has begun, and answers are still coming too late.
  bool SeesOverload(Time now) const;

  // One of these for each batch that was answered. It had the time `allowed`, and servers say that it was
  // `queued` for so long.
  void OnAnswered(Duration latency, Duration allowed, Time now, Duration queued = 0ns);
  void OnTooLate(Duration latency, Duration allowed, Time now, Duration queued = Duration::max());
  // For overload. That comes quickly, so it says nothing new of the latency.
  void OnRefused(Duration allowed, Time now) { OnTooLate(engaged_ ? latency_ : 0ns, allowed, now); }

 private:
  static constexpr int kAmpleTime = 4;
  static constexpr int kRecentMemory = 8;   // answers
  static constexpr int kUsualMemory = 128;  // answers

  bool ShowsAQueue(Duration latency, Duration allowed) const;
  bool TakeTurn(Time now);
  void PutOffTrial(Time now);
  void EndIfDue(Time now);
  void Steer(Duration latency, Duration allowed, Time now, bool may_be_distance = false);

  bool engaged_ = false;
  int strikes_ = 0;      // late answers, less timely ones
  Duration late_for_{};  // while there have been strikes
  double window_s_ = 0;
  Duration latency_{};  // the last
  Duration recent_{};   // a mean of the last few
  Duration needed_{};   // likewise of lookups, where a late one shows only that it needed more than it had
  Duration usual_{};    // a mean from before it began, which holding back cannot lower
  int usual_weight_ = 0;
  double credit_ = 0;
  Time late_at_;
  Duration allowed_{};  // then
  Time trial_at_;
  Duration hold_{};  // from the last run of late answers until then
  Time steered_at_;
  Time held_at_;    // when the share was last less than all
  Time queued_at_;  // when an answer last showed a queue
};

}  // namespace sheaf
