// When readers switch to a new version.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "base/clock.h"

namespace sheaf {

// By version: the microseconds until readers switch to it. Later versions wait at least as long.
using CutOverTimes = std::map<uint64_t, uint32_t>;

// Two versions are dearer to serve than one: a router cannot merge their calls, and a node has two indexes in
// its processor's cache. So readers prepare for a version one by one, in a *grace*, and switch together.
//
// The leader alone names that moment. It tells the nodes, and each view passes it on, as a time that is left,
// so no clocks need agree. A word can only be late, by its journey, so the earliest stands. A version with no
// moment is read at once. No promise rests on any of this: a publish waits until its version is required.
//
// Any thread may call.
class CutOverPlan {
 public:
  static constexpr Duration kLongestGrace = 1500ms;
  // For a client that has the view, to fill its cache.
  static constexpr Duration kTimeToPrepare = 450ms;
  // Servers require the version only some time after the moment, since calls are then on their way.
  static constexpr Duration kLeastSlack = 150ms;
  static constexpr Duration kMostSlack = 350ms;

  struct CutOver {
    uint64_t version = UINT64_MAX;
    Time moment = kNever;
  };

  // Returns whether that is news.
  bool Hear(const CutOverTimes& times, Time now);
  CutOverTimes Tell(Time now) const;

  // That of the lowest version whose moment is after `time`, which is at most kMostSlack ago.
  CutOver NextAfter(Time time) const;

 private:
  mutable std::mutex mutex_;
  std::map<uint64_t, Time> moments_;  // guarded by mutex_
};

}  // namespace sheaf
