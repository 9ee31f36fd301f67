// How long something has been taking lately.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.h"

namespace sheaf {

// Plain averages at first, so that the initial guess is soon forgotten, and then moving ones.
class LatencyEstimate {
 public:
  void Add(Duration sample) {
    weight_ = std::min(weight_ + 1, kMemory);
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / weight_;
    mean_ += (sample - mean_) / weight_;
  }

  Duration mean() const { return mean_; }
  Duration deviation() const { return deviation_; }

 private:
  static constexpr int kMemory = 256;  // samples

  Duration mean_ = 1ms;
  Duration deviation_ = 500us;
  int weight_ = 8;
};

}  // namespace sheaf
