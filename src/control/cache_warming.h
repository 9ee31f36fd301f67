// Keeps a published version from becoming current until the routers' large caches are filled from it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace sheaf {

// Otherwise the first router to fill its cache would raise the floors of clients that the others must then
// serve from the nodes. Nothing of it is saved: a new leader holds nothing back that it finds published.
class CacheWarming {
 public:
  static constexpr Duration kLongestHold = 8s;

  // `filled` is from Fleet::FilledByLargeCaches.
  void Update(uint64_t published, std::optional<uint64_t> filled, Time now) {
    holds_ = filled.has_value();
    if (current_ != 0 && holds_ && now - caught_up_at_ < kLongestHold) {
      current_ = std::min(std::max(current_, *filled), published);
    } else {
      current_ = published;
    }
    if (current_ == published) caught_up_at_ = now;
  }

  // For HeartbeatReply.
  uint64_t hold_after() const { return holds_ ? current_ : 0; }
  uint64_t current() const { return current_; }

 private:
  bool holds_ = false;
  uint64_t current_ = 0;
  Time caught_up_at_;
};

}  // namespace sheaf
