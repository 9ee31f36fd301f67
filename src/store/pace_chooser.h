// Finds the pace at which a gather should ask memory for rows. The best one for one processor, row size and
// share of cold rows can take half as long again on the next: see journal/a-measured-pace.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/hash.h"

namespace sheaf {

// Each step of a gather takes `burst` IDs at a time, and stays `lag` IDs behind the step before.
struct Pace {
  static constexpr size_t kLeastBurst = 4;  // Both are multiples of it.

  uint8_t burst;
  uint8_t lag;
  bool is_even = false;  // Slots are asked for one at a time, between the copies of earlier rows.

  bool operator==(const Pace&) const = default;
};
inline constexpr std::array<Pace, 5> kPaces{{{4, 8}, {8, 16}, {16, 32}, {64, 64}, {8, 16, true}}};

// Each round of calls begins with a trial of all paces, and goes on with the one of the lowest median.
class PaceChooser {
 public:
  static constexpr size_t kFewestIds = 64;  // A smaller call is over before its pace matters.
  static constexpr size_t kSamples = 127;
  static constexpr size_t kTrialCalls = kSamples * kPaces.size();
  static constexpr size_t kRoundCalls = 32 * kTrialCalls;

  // Returns `gather(pace)`. Reads the `clock` only in a trial.
  bool Run(size_t ids, const auto& gather, const auto& clock) {
    if (ids < kFewestIds) return gather(best_);
    const size_t call = calls_++ % kRoundCalls;
    if (call >= kTrialCalls) return gather(best_);
    // The order varies, since calls may come in a pattern.
    const size_t sample = call / kPaces.size(), tried = (call + Mix(sample)) % kPaces.size();
    const Time began = clock();
    const bool result = gather(kPaces[tried]);
    costs_[tried][sample] = static_cast<float>((clock() - began).count()) / static_cast<float>(ids);
    if (call + 1 == kTrialCalls) Choose();
    return result;
  }

 private:
  void Choose() {
    for (auto& costs : costs_) std::ranges::nth_element(costs, costs.begin() + (kSamples / 2));
    const auto median = [](const auto& costs) { return costs[kSamples / 2]; };
    best_ = kPaces[std::ranges::min_element(costs_, {}, median) - costs_.begin()];
  }

  size_t calls_ = 0;
  Pace best_ = kPaces[2];
  std::array<std::array<float, kSamples>, kPaces.size()> costs_{};
};

}  // namespace sheaf
