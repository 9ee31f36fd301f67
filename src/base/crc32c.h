// CRC-32C, for checking short records in memory. It finds any one, two or three flipped bits of a row.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace sheaf {

// All continue from `crc`, and invert nothing.
uint32_t PortableCrc32c(uint32_t crc, ByteSpan data);

#ifdef __x86_64__
// From this size on, it pays to work on several parts of the data at once.
inline constexpr size_t kLongCrcBytes = 192;
// They need carry-less multiplication, and the second needs it in AVX-512. `data` is long.
uint32_t ThreeWayCrc32c(uint32_t crc, ByteSpan data);
uint32_t FoldedCrc32c(uint32_t crc, ByteSpan data);

// Continues over the word at `data`, and needs SSE 4.2. It is in assembly, since an intrinsic cannot be
// inlined into code that older processors run too.
template <class Word>
[[gnu::always_inline]] inline void AddToCrc32c(uint64_t& crc, const std::byte* data) {
  const auto& word = *reinterpret_cast<const std::array<std::byte, sizeof(Word)>*>(data);
  if constexpr (sizeof(Word) == sizeof(uint64_t)) {
    asm volatile("crc32q %1, %0" : "+r"(crc) : "m"(word));
  } else if constexpr (sizeof(Word) == sizeof(uint32_t)) {
    asm volatile("crc32l %1, %k0" : "+r"(crc) : "m"(word));
  } else {
    static_assert(sizeof(Word) == 1);
    asm volatile("crc32b %1, %k0" : "+r"(crc) : "m"(word));
  }
}

// One instruction for each eight bytes.
[[gnu::always_inline]] inline uint32_t SerialCrc32c(uint64_t crc, ByteSpan data) {
  size_t at = 0;
#pragma GCC unroll 8
  for (; at + sizeof(uint64_t) <= data.size(); at += sizeof(uint64_t)) AddToCrc32c<uint64_t>(crc, &data[at]);
  for (; at < data.size(); ++at) AddToCrc32c<uint8_t>(crc, &data[at]);
  return static_cast<uint32_t>(crc);
}
#endif

[[gnu::always_inline]] inline uint32_t Crc32c(uint32_t crc, ByteSpan data) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) [[likely]] {
    if (data.size() < kLongCrcBytes || !__builtin_cpu_supports("pclmul")) return SerialCrc32c(crc, data);
    const bool is_wide = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq");
    return is_wide ? FoldedCrc32c(crc, data) : ThreeWayCrc32c(crc, data);
  }
#endif
  return PortableCrc32c(crc, data);
}

inline constexpr uint32_t kRowCheckStart = UINT32_MAX;

// Binds a row to the ID or key under which it is kept.
[[gnu::always_inline]] inline uint32_t RowCheck(uint64_t id, ByteSpan row) {
  return Crc32c(Crc32c(kRowCheckStart, std::as_bytes(std::span(&id, 1))), row);
}

}  // namespace sheaf
