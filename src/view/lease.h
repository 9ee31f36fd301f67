// Whether a router may say by itself that its version is current. It owns no clock.
#pragma once

#include <atomic>
#include <optional>

#include "base/clock.h"
#include "model/read_messages.h"
#include "model/version_news.h"

namespace sheaf {

// A publish waits only for the routers that the leader hears, and for those only so long. So a router that
// lacks fresh terms, or does not meet them, must have the shard nodes confirm each lookup. If its nodes have
// not even shown it the version that the terms name, their word is worthless, and it must refuse.
class Lease {
 public:
  // Enough to fetch a view from nodes that have it.
  static constexpr Duration kFetchGrace = 500ms;

  // `suspended` is as TimeSuspended(), which the lease counts too.
  explicit Lease(Duration (*suspended)() = [] { return Duration(); }) : suspended_(suspended) {}

  // For one thread, which calls Update after OnTerms, and often.
  //
  // A leader has answered the heartbeat that left at `sent`, by LeaseNow().
  void OnTerms(Time sent, const LeaseTerms& terms) {
    if (sent < sent_ || (sent == sent_ && terms.revision < terms_.revision)) return;
    sent_ = sent;
    terms_ = terms;
  }
  // `known` is the highest number that all the router's views have heard of.
  void Update(const RouterState& state, uint64_t known, Time now) {
    // A view of a later epoch shows that the leader has been deposed.
    const bool meets_terms = state.version >= terms_.version && state.revision >= terms_.revision &&
                             state.revision.epoch == terms_.revision.epoch;
    until_ = meets_terms ? sent_ + kRouterLease : Time::min();
    if (lacked_ && known >= lacked_->version) lacked_.reset();
    if (known >= terms_.version) {
      lacked_.reset();
    } else if (!lacked_) {
      lacked_ = {terms_.version, now};
    }
    is_stale_ = lacked_ && now - lacked_->since >= kFetchGrace;
  }

  // For any thread.
  bool Holds(Time now) const { return now + suspended_() < until_.load(); }
  bool is_stale() const { return is_stale_.load(); }

 private:
  struct Lacked {
    uint64_t version = 0;
    Time since;
  };

  Duration (*const suspended_)();
  Time sent_ = Time::min();
  LeaseTerms terms_;
  std::optional<Lacked> lacked_;
  std::atomic<Time> until_ = Time::min();
  std::atomic<bool> is_stale_ = false;
};

}  // namespace sheaf
