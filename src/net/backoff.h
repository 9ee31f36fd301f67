// How long to leave an address alone after it has failed.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/random.h"

namespace sheaf {

// Each wait is drawn from the upper half of a range that doubles, so that callers who failed together do not
// return together.
class Backoff {
 public:
  static constexpr Duration kFirst = 10ms;
  // Thousands of clients then cost a dead address a few hundred dials a second.
  static constexpr Duration kLongest = 5s;

  explicit Backoff(Duration longest = kLongest) : longest_(longest) {}

  // After a failure.
  Duration Next(Random& random) {
    range_ = std::min(failing() ? 2 * range_ : kFirst, longest_);
    return std::chrono::duration_cast<Duration>(range_ * (1 - (random.Fraction() / 2)));
  }
  // After a success.
  void Reset() { range_ = 0ns; }
  bool failing() const { return range_ > 0ns; }

 private:
  Duration longest_;
  Duration range_{};
};

}  // namespace sheaf
