// Notices within a dozen lookups that some IDs are suddenly in most of them.
#pragma once

#include "cache/hot_messages.h"
#include "cache/id_counts.h"

namespace sheaf {

// It counts short windows of traffic. Its list is of the commonest IDs in one of them, whether new or not.
// Thousands of readers fetch each list, so there is a new one only when enough traffic has moved to IDs that
// the last one's window hardly saw, or has left those that it listed.
class SurgeDetector {
 public:
  explicit SurgeDetector(uint64_t seed);

  // The new list, if there is one. It has no stamp yet.
  std::optional<HotList> Observe(const LookupSample& sample);

 private:
  bool HasMoved(const HotList& now) const;

  IdCounts window_;
  IdCounts listed_window_;
  HotList listed_;
};

}  // namespace sheaf
