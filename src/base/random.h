// Random numbers and identities.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"

namespace sheaf {

// From the operating system.
uint64_t RandomSeed();

// A small, fast generator that replays from its seed. Not for secrets.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(Mix(seed)) {}

  uint64_t Next() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  uint32_t Below(uint32_t size) { return Reduce(static_cast<uint32_t>(Next()), size); }
  // In [0, 1).
  double Fraction() { return static_cast<double>(Next() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

// An identity that is never given out twice. All zeros means none.
struct Uid {
  uint64_t high = 0;
  uint64_t low = 0;

  static Uid New() { return {RandomSeed(), RandomSeed()}; }
  static Uid New(Random& random) { return {random.Next(), random.Next()}; }
  static std::optional<Uid> Parse(std::string_view hex);

  bool empty() const { return high == 0 && low == 0; }
  // 32 hexadecimal digits.
  std::string ToString() const;
  auto operator<=>(const Uid&) const = default;
};

}  // namespace sheaf

template <>
struct std::hash<sheaf::Uid> {
  size_t operator()(const sheaf::Uid& uid) const { return uid.high ^ uid.low; }
};
