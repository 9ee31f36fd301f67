// Getting the most from the processor in a portable program.
#pragma once

#include <cstddef>

#include "base/bytes.h"

// Compiles a function once more for AVX-512 and once for AVX2; the loader picks. Sanitizers cannot run that
// early, and they are built with Clang.
#if defined(__x86_64__) && !defined(__clang__)
#define SHEAF_VECTORISED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define SHEAF_VECTORISED
#endif

namespace sheaf {

// Into the second-level cache, which can await far more lines at once than the first.
[[gnu::always_inline]] inline void PrefetchBytes(const void* start, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const std::byte*>(start) + offset, 0, 2);
  }
}

}  // namespace sheaf
