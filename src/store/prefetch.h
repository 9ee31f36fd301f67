// Asking for memory ahead of its use. GCC deletes a function that only prefetches unless it is inlined first,
// so these, and any that wrap them, are always_inline.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace sheaf {

// Reads from memory go to the second-level cache, which can await far more lines at once than the first.
enum class Cache : uint8_t { kFirst = 3, kSecond = 2 };

template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void Prefetch(const void* address) {
  __builtin_prefetch(address, 0, static_cast<int>(kCache));
}

inline constexpr size_t kMaxPrefetchBytes = 1024;  // The processor follows a longer row by itself.

// Leaves out the last line if the row ends inside it. Where rows lie end to end, the next row has that line.
template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void PrefetchRow(const std::byte* row, size_t row_bytes) {
  for (size_t offset = 0; offset < std::min(row_bytes, kMaxPrefetchBytes); offset += kCacheLineBytes) {
    Prefetch<kCache>(row + offset);
  }
}

// A slot is an ID and then its row.
template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void PrefetchSlot(const std::byte* slot, size_t row_bytes) {
  PrefetchRow<kCache>(slot, row_bytes);
  Prefetch<kCache>(slot + sizeof(uint64_t) + std::min(row_bytes, kMaxPrefetchBytes) - 1);
}

}  // namespace sheaf
