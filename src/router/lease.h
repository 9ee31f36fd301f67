// Whether a router may say by itself that its version is current. It owns no clock.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "model/version_news.h"

namespace sheaf {

// A publish waits only for the routers that the leader hears, and for those only so long. Any other router
// may be behind a publish that has returned, and must have the shard nodes confirm each lookup.
class Lease {
 public:
  // Well below the 15 s that a publish waits.
  static constexpr Duration kLongestLag = 10s;

  // For one thread.
  //
  // A leader has answered the heartbeat that left at `sent`.
  void OnHeard(Time sent) {
    // A publish may have returned during a lapse. By the next heartbeat, the router has had the news of it.
    is_renewed_ = sent < heard_until_;
    heard_until_ = std::max(heard_until_, sent + kRouterLease);
    if (!is_renewed_) caught_up_until_ = Time::min();
    until_ = std::min(heard_until_, caught_up_until_);
  }
  // The router requires every version that it knows of.
  void OnCaughtUp(Time now) {
    if (is_renewed_) caught_up_until_ = now + kLongestLag;
    until_ = std::min(heard_until_, caught_up_until_);
  }

  // For any thread.
  bool Holds(Time now) const { return now < until_.load(); }

 private:
  Time heard_until_ = Time::min();
  Time caught_up_until_ = Time::min();
  bool is_renewed_ = false;
  std::atomic<Time> until_ = Time::min();
};

}  // namespace sheaf
