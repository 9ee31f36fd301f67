// The versions that a reader has prepared, until it switches to them. It owns no thread or clock.
#pragma once

#include <deque>

#include "batch/routes.h"
#include "model/cut_over.h"

namespace sheaf {

class SwitchQueue {
 public:
  // Its cache is filled. It may be the last one again.
  void OnPrepared(const VersionId& version) {
    if (std::exchange(last_, version) != version) waiting_.push_back(version);
  }

  // Makes warm those whose moment has come. Returns when to call again, even if no argument has changed.
  Time Advance(const CutOverPlan& plan, Time now, Routes& routes) {
    const CutOverPlan::CutOver next = plan.NextAfter(now);
    for (; !waiting_.empty(); waiting_.pop_front()) {
      // The cache has gone on to that one, so the version before it is as ready as it will be.
      const bool is_coming = IsComing(waiting_.front(), routes);
      const VersionId version = is_coming ? routes.Newest()->manifest().id() : waiting_.front();
      if (version.number >= next.version) return next.moment;
      routes.warm = version;
      if (is_coming) break;
    }
    return kNever;
  }

  // The last that was prepared, or 0 if it may not be read by default.
  uint64_t Prepared(const Routes& routes) const {
    return routes.reused.empty() && routes.Find(last_) && !IsComing(last_, routes) ? last_.number : 0;
  }

 private:
  // Such a version has no moment yet.
  static bool IsComing(const VersionId& version, const Routes& routes) {
    return routes.coming && !routes.versions.empty() && routes.coming->manifest().id() == version;
  }

  VersionId last_;
  std::deque<VersionId> waiting_;
};

}  // namespace sheaf
