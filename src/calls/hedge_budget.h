// How many duplicate calls a caller may make.
#pragma once

#include <algorithm>
#include <cstddef>

namespace sheaf {

// A token bucket that each call adds a little to. Thousands of callers may empty theirs at once, so it holds
// only enough to repeat one burst of calls, and a few more.
class HedgeBudget {
 public:
  static constexpr double kPerCall = 0.03;
  static constexpr double kLeastDepth = 5;

  // For a call that is one of `burst` made together.
  void Earn(size_t burst) {
    const double depth = std::max(depth_, kLeastDepth + static_cast<double>(burst));
    tokens_ = std::min(depth, tokens_ + kPerCall + (depth - depth_));
    depth_ = depth;
  }

  bool Spend() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }
  double share_used() const { return 1 - (tokens_ / depth_); }
  void Refund() { tokens_ = std::min(depth_, tokens_ + 1); }

 private:
  double depth_ = kLeastDepth;
  double tokens_ = kLeastDepth;
};

}  // namespace sheaf
