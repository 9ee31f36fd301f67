// What sets one standard workload apart from another: its tables, and the manner of its requests.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "bench/popularity.h"
#include "bench/workload.h"

namespace sheaf::bench {

// Independent random numbers for each part of a workload, so that parts can be made in any order.
enum class Stream : uint8_t { kIds, kVectors, kDelta, kRequest, kArrivals, kFaults, kLengths, kShape };
inline Random Seeded(uint64_t seed, Stream stream, uint64_t a = 0, uint64_t b = 0) {
  return Random(Mix(Mix(Mix(seed) + static_cast<uint64_t>(stream)) + a) + b);
}

struct Shape {
  enum class Popularity : uint8_t { kPowerLaw, kHotAndCold, kUniform };
  enum class Sizes : uint8_t { kEven, kSmallAndLarge, kLongTail };
  enum class HotSet : uint8_t { kSteady, kDrifts, kJumps, kDriftsAndJumps, kStorms };

  struct Table {
    TableLoad load;
    uint32_t dim = 0;
    uint64_t id_stride = 0;  // 0 for random IDs.
  };

  // That of `varied` is drawn from the seed, and only its rows depend on the scale.
  static Result<Shape> Of(const Recipe& recipe);

  std::vector<TableLoad> loads() const;
  // In a request of the usual size.
  uint32_t ids() const;
  // One line.
  std::string Describe(ElementType type = ElementType::kFloat16) const;

  std::vector<Table> tables;
  Popularity popularity = Popularity::kPowerLaw;
  double exponent = 0;  // Of the power law.
  double absent_share = kAbsentLookupShare;
  double repeat_share =
      0;  // Of IDs that copy an earlier one of their request, beyond those that do by chance.
  Sizes sizes = Sizes::kEven;
  HotSet hot_set = HotSet::kSteady;
  bool has_gusts = false;  // Bursts, and gray trouble.
};

}  // namespace sheaf::bench
