// How often a reader may go round all the nodes for a version that it lacks. It owns no clock.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace sheaf {

// A sweep costs a connection to each node, and thousands of readers may seek a version that does not exist.
// So each sweep that brings no news is followed by a longer rest.
class SweepPace {
 public:
  // Whether to ask `count` more of the `nodes` now.
  bool Take(size_t count, size_t nodes, Time now) {
    if (now < rest_until_) return false;
    if (asked_ += count; asked_ >= nodes) {
      asked_ = 0;
      rest_per_node_ = std::min(kGrowth * rest_per_node_, kLongestRestPerNode);
      rest_until_ = now + (rest_per_node_ * static_cast<int64_t>(nodes));
    }
    return true;
  }

 private:
  static constexpr int kGrowth = 4;
  static constexpr Duration kLongestRestPerNode = 200ms;

  size_t asked_ = 0;
  Duration rest_per_node_ = 5ms;
  Time rest_until_ = Time::min();
};

}  // namespace sheaf
