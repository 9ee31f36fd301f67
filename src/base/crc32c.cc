#include "base/crc32c.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>

namespace sheaf {
namespace {

// `remainder` times x to the power, modulo the polynomial. The top bit stands for 1.
constexpr uint32_t Shifted(uint32_t remainder, size_t power) {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  for (; power > 0; --power) remainder = remainder >> 1 ^ (remainder % 2 != 0 ? kPolynomial : 0);
  return remainder;
}

constexpr std::array<uint32_t, 256> kRemainders = [] {
  std::array<uint32_t, 256> remainders{};
  for (uint32_t byte = 0; byte < remainders.size(); ++byte) remainders[byte] = Shifted(byte, 8);
  return remainders;
}();

#ifdef __x86_64__
using Factors = std::array<uint64_t, 8>;

// What each half of each 16 bytes is multiplied by, to stand for them so many bytes later.
constexpr Factors FactorsFor(std::array<size_t, 4> distances) {
  Factors factors{};
  for (size_t i = 0; i < distances.size() && distances[i] > 0; ++i) {
    factors[2 * i] = Shifted(1U << 31, 8 * distances[i] + 31);
    factors[2 * i + 1] = Shifted(1U << 31, 8 * distances[i] - 33);
  }
  return factors;
}

[[gnu::target("avx512f,vpclmulqdq"), gnu::always_inline]] inline __m512i Moved(__m512i sums,
                                                                               const Factors& by) {
  const __m512i factors = _mm512_loadu_si512(by.data());
  return _mm512_clmulepi64_epi128(sums, factors, 0x00) ^ _mm512_clmulepi64_epi128(sums, factors, 0x11);
}
#endif

}  // namespace

uint32_t PortableCrc32c(uint32_t crc, ByteSpan data) {
  for (const std::byte byte : data)
    crc = crc >> 8 ^ kRemainders[(crc ^ std::to_integer<uint32_t>(byte)) % 256];
  return crc;
}

#ifdef __x86_64__
// The instruction takes three cycles, and a new one can start in each.
[[gnu::target("sse4.2,pclmul")]] uint32_t ThreeWayCrc32c(uint32_t crc, ByteSpan data) {
  constexpr size_t kPart = kLongCrcBytes / 3;
  constexpr int64_t kPastTwoParts = Shifted(1U << 31, 16 * kPart - 33);
  constexpr int64_t kPastOnePart = Shifted(1U << 31, 8 * kPart - 33);
  const __m128i factors = _mm_set_epi64x(kPastOnePart, kPastTwoParts);
  for (; data.size() >= 3 * kPart; data = data.subspan(3 * kPart)) {
    std::array<uint64_t, 3> sums{crc};
    for (size_t at = 0; at < kPart; at += sizeof(uint64_t)) {
      for (size_t way = 0; way < sums.size(); ++way)
        AddToCrc32c<uint64_t>(sums[way], &data[way * kPart + at]);
    }
    const __m128i early = _mm_set_epi64x(static_cast<int64_t>(sums[1]), static_cast<int64_t>(sums[0]));
    const __m128i moved =
        _mm_clmulepi64_si128(early, factors, 0x00) ^ _mm_clmulepi64_si128(early, factors, 0x11);
    crc = static_cast<uint32_t>(_mm_crc32_u64(0, moved[0]) ^ sums[2]);
  }
  return SerialCrc32c(crc, data);
}

[[gnu::target("avx512f,vpclmulqdq")]] uint32_t FoldedCrc32c(uint32_t crc, ByteSpan data) {
  constexpr size_t kFoldBytes = 64;
  static constexpr Factors kToNextFold = FactorsFor({64, 64, 64, 64});
  static constexpr Factors kToLastQuarter = FactorsFor({48, 32, 16, 0});
  constexpr __mmask8 kLastQuarter = 0xc0;
  __m512i sums =
      _mm512_loadu_si512(data.data()) ^ _mm512_zextsi128_si512(_mm_cvtsi32_si128(static_cast<int>(crc)));
  for (data = data.subspan(kFoldBytes); data.size() >= kFoldBytes; data = data.subspan(kFoldBytes))
    sums = Moved(sums, kToNextFold) ^ _mm512_loadu_si512(data.data());
  sums = _mm512_mask_mov_epi64(Moved(sums, kToLastQuarter), kLastQuarter, sums);
  const __m256i half =
      __builtin_shufflevector(sums, sums, 0, 1, 2, 3) ^ __builtin_shufflevector(sums, sums, 4, 5, 6, 7);
  const __m128i quarter =
      __builtin_shufflevector(half, half, 0, 1) ^ __builtin_shufflevector(half, half, 2, 3);
  return SerialCrc32c(_mm_crc32_u64(_mm_crc32_u64(0, quarter[0]), quarter[1]), data);
}
#endif

}  // namespace sheaf
