#include "base/allocator_slack.h"

#include <malloc.h>

#include <algorithm>

#include "base/bytes.h"

namespace sheaf {

void BoundAllocatorSlack(uint64_t limit_bytes) {
  constexpr uint64_t kHeaps = 256;
  // glibc's own range for the blocks that it maps one by one.
  constexpr uint64_t kLeastBytes = uint64_t{128} << 10;
  constexpr uint64_t kMostBytes = uint64_t{32} << 20;
  const auto bytes = static_cast<int>(std::clamp(limit_bytes / 8 / kHeaps, kLeastBytes, kMostBytes));
  mallopt(M_TRIM_THRESHOLD, bytes);  // NOLINT(concurrency-mt-unsafe): it takes the allocator's lock
  mallopt(M_MMAP_THRESHOLD, bytes);  // NOLINT(concurrency-mt-unsafe)
}

void GiveBackFreeMemory() {
  Bytes::EmptyPool();
  malloc_trim(0);
}

}  // namespace sheaf
