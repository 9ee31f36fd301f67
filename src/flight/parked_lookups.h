// Lookups that wait for a version which the view lacks. It owns no socket, thread or clock.
#pragma once

#include "batch/routes.h"
#include "view/view_source.h"

namespace sheaf {

// It has the version sought meanwhile. A lookup fails once servers have answered for a while without it.
class ParkedLookups {
 public:
  explicit ParkedLookups(ViewSource& views) : views_(views) {}

  // Moves it to `answered` if the version cannot come, or too many wait.
  void Park(PendingLookup lookup, const Routes& routes, Time now, Answers& answered);
  // At review_at(), or earlier if a lookup has been cancelled.
  void Review(const Routes& routes, Time now, Answers& answered);
  // For when the routes have changed.
  Lookups TakeAll();

  Time review_at() const { return parked_.empty() ? kNever : review_at_; }

 private:
  void Seek(Time now);
  // How much of the time since the last call did not count, since no server answered or was being asked.
  Duration TakeStall(Time now);

  ViewSource& views_;
  Lookups parked_;
  size_t parked_ids_ = 0;
  Time review_at_ = kNever;
  Time heard_at_;      // when it last noticed an answer
  Time counts_until_;  // unless it notices another, or a request
};

}  // namespace sheaf
