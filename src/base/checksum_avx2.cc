#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/checksum_variants.h"

namespace sheaf {

uint64_t ChecksumAvx2(const void* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace sheaf
