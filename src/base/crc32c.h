// CRC-32C, for checking short records in memory. It finds any one, two or three flipped bits of a row.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace sheaf {

// All continue from `crc`, and invert nothing.
uint32_t PortableCrc32c(uint32_t crc, ByteSpan data);

#ifdef __x86_64__
inline constexpr size_t kFoldBytes = 64;
inline constexpr size_t kFewestFolds = 3;  // that pay for the call
// Of `folds` times kFoldBytes. It needs AVX-512 with carry-less multiplication.
uint32_t FoldedCrc32c(uint32_t crc, const std::byte* data, size_t folds);
#endif

// With a constant size, this is one instruction for each eight bytes.
[[gnu::always_inline]] inline uint32_t Crc32c(uint32_t crc, ByteSpan data) {
#ifdef __x86_64__
  // In assembly, since an intrinsic cannot be inlined into code that older processors run too.
  if (__builtin_cpu_supports("sse4.2")) [[likely]] {
    uint64_t sum = crc;
    if (data.size() >= kFewestFolds * kFoldBytes && __builtin_cpu_supports("avx512f") &&
        __builtin_cpu_supports("vpclmulqdq")) {
      sum = FoldedCrc32c(crc, data.data(), data.size() / kFoldBytes);
      data = data.last(data.size() % kFoldBytes);
    }
    size_t at = 0;
#pragma GCC unroll 8
    for (; at + sizeof(uint64_t) <= data.size(); at += sizeof(uint64_t))
      asm volatile("crc32q %1, %0" : "+r"(sum) : "r"(Load<uint64_t>(data.data() + at)));
    for (; at < data.size(); ++at) asm volatile("crc32b %1, %k0" : "+r"(sum) : "r"(Load<uint8_t>(&data[at])));
    return static_cast<uint32_t>(sum);
  }
#endif
  return PortableCrc32c(crc, data);
}

// Binds a row to the ID or key under which it is kept.
[[gnu::always_inline]] inline uint32_t RowCheck(uint64_t id, ByteSpan row) {
  return Crc32c(Crc32c(UINT32_MAX, std::as_bytes(std::span(&id, 1))), row);
}

}  // namespace sheaf
