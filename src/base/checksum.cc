#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/checksum_variants.h"
#include "base/hash.h"

namespace sheaf {

uint64_t Checksum(std::span<const std::byte> data, uint64_t seed) {
#ifdef __x86_64__
  if (data.size() > XXH3_MIDSIZE_MAX) {  // shorter input is not vectorised
    if (__builtin_cpu_supports("avx512f")) return ChecksumAvx512(data.data(), data.size(), seed);
    if (__builtin_cpu_supports("avx2")) return ChecksumAvx2(data.data(), data.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace sheaf
