// Asking for a table's rows ahead of their use.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/cpu.h"
#include "store/slot.h"

namespace sheaf {

inline constexpr size_t kMaxPrefetchBytes = 1024;  // The processor follows a longer row by itself.

template <Cache kCache = Cache::kSecond>
[[gnu::always_inline]] inline void PrefetchSlot(const std::byte* slot, size_t row_bytes) {
  const size_t bytes = SlotBytes(std::min(row_bytes, kMaxPrefetchBytes));
  PrefetchBytes<kCache>(slot, bytes);
  Prefetch<kCache>(slot, bytes - 1);
}

}  // namespace sheaf
