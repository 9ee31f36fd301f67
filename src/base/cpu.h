// Getting the most from the processor in a portable program.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

// Compiles a function once more for AVX-512 and once for AVX2; the loader picks. Sanitizers cannot run that
// early, and they are built with Clang.
#if defined(__x86_64__) && !defined(__clang__)
#define SHEAF_VECTORISED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define SHEAF_VECTORISED
#endif

namespace sheaf {

// On some processors the second-level cache can await far more lines at once than the first.
enum class Cache : uint8_t { kFirst = 3, kSecond = 2 };

// GCC deletes a function that only prefetches unless it is inlined first, so these, and any that wrap them,
// are always_inline.
template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void Prefetch(const void* address, size_t offset = 0) {
  // Any address may be asked for, even null, to which C++ lets no pointer arithmetic add.
  __builtin_prefetch(std::bit_cast<const void*>(std::bit_cast<uintptr_t>(address) + offset), 0,
                     static_cast<int>(kCache));
}

template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void PrefetchBytes(const void* start, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) Prefetch<kCache>(start, offset);
}

}  // namespace sheaf
