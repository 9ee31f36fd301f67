// Hashes. Stored data and placement depend on their values, so they never change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace sheaf {

// A bijection that spreads any pattern of inputs, dense or strided, over all 64 bits.
constexpr uint64_t Mix(uint64_t x) {
  constexpr uint64_t kMultiplier = 0xd6e8feb86659fd93;
  x = (x ^ (x >> 32)) * kMultiplier;
  x = (x ^ (x >> 32)) * kMultiplier;
  return x ^ (x >> 32);
}

// Maps 32 random bits evenly and monotonically onto [0, size).
constexpr uint32_t Reduce(uint32_t bits, uint32_t size) {
  return static_cast<uint32_t>((uint64_t{bits} * size) >> 32);
}

// 64-bit XXH3, using the widest vectors that the processor has.
uint64_t Checksum(std::span<const std::byte> data, uint64_t seed = 0);
inline uint64_t Checksum(std::string_view text, uint64_t seed = 0) {
  return Checksum(std::as_bytes(std::span(text)), seed);
}

}  // namespace sheaf
