// A row in a node's memory: its ID, its bytes, and a check of both.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/crc32c.h"

namespace sheaf {

constexpr size_t SlotBytes(size_t row_bytes) { return sizeof(uint64_t) + row_bytes + sizeof(uint32_t); }

inline uint64_t IdIn(const std::byte* slot) { return Load<uint64_t>(slot); }
inline const std::byte* RowIn(const std::byte* slot) { return slot + sizeof(uint64_t); }

// The check is that of the source, which the caller has reason to trust.
inline void FillSlot(std::byte* slot, uint64_t id, ByteSpan row) {
  Store(slot, id);
  Store(std::ranges::copy(row, slot + sizeof id).out, RowCheck(id, row));
}

[[gnu::always_inline]] inline bool IsSoundSlot(const std::byte* slot, size_t row_bytes) {
  return RowCheck(IdIn(slot), {RowIn(slot), row_bytes}) == Load<uint32_t>(RowIn(slot) + row_bytes);
}

}  // namespace sheaf
