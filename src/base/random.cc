#include "base/random.h"

#include <sys/random.h>

#include <array>
#include <charconv>
#include <cinttypes>
#include <cstdio>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kHalfDigits = 16;

bool ParseHalf(std::string_view hex, uint64_t& half) {
  const char* end = hex.data() + hex.size();
  return std::from_chars(hex.data(), end, half, 16).ptr == end;
}

}  // namespace

uint64_t RandomSeed() {
  uint64_t seed = 0;
  SHEAF_CHECK(getrandom(&seed, sizeof seed, 0) == sizeof seed);
  return seed;
}

std::optional<Uid> Uid::Parse(std::string_view hex) {
  Uid uid;
  if (hex.size() != 2 * kHalfDigits || !ParseHalf(hex.substr(0, kHalfDigits), uid.high) ||
      !ParseHalf(hex.substr(kHalfDigits), uid.low)) {
    return std::nullopt;
  }
  return uid;
}

std::string Uid::ToString() const {
  std::array<char, (2 * kHalfDigits) + 1> hex{};
  (void)std::snprintf(hex.data(), hex.size(), "%016" PRIx64 "%016" PRIx64, high, low);
  return hex.data();
}

}  // namespace sheaf
