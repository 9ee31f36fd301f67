// How much each table has been read lately, for the planner.
#pragma once

#include <mutex>

#include "cache/hot_messages.h"
#include "model/read_messages.h"

namespace sheaf {

// Older samples fade as new ones come. Thread-safe.
class TrafficTally {
 public:
  // Tables that the manifest lacks are left out.
  void Add(const LookupSample& sample, const Manifest& manifest);
  Traffic traffic() const;

 private:
  mutable std::mutex mutex_;
  Traffic traffic_;     // guarded by mutex_
  size_t samples_ = 0;  // guarded by mutex_; since the last halving
};

}  // namespace sheaf
