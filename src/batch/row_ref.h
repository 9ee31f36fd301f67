// Where an ID's row will be, known before any reply has come.
#pragma once

#include <cstddef>
#include <cstdint>

#include "sheaf/table.h"

namespace sheaf {

// A source's number, the ID's position in that source, and its row's offset there. The last two are known to
// be small, so adding refs never carries from one field into the next.
using RowRef = uint64_t;

inline constexpr int kRefIndexShift = 32;
inline constexpr int kRefSourceShift = 49;
inline constexpr size_t kMaxSources = size_t{1} << (64 - kRefSourceShift);

constexpr RowRef MakeRowRef(uint64_t source, uint64_t index, uint64_t offset) {
  return (source << kRefSourceShift) | (index << kRefIndexShift) | offset;
}
// From one row of a call to the next.
constexpr RowRef RefStep(size_t row_bytes) { return MakeRowRef(0, 1, row_bytes); }
constexpr uint32_t SourceOf(RowRef ref) { return ref >> kRefSourceShift; }
constexpr uint32_t IndexOf(RowRef ref) { return (ref & (MakeRowRef(1, 0, 0) - 1)) >> kRefIndexShift; }
constexpr uint32_t OffsetOf(RowRef ref) { return static_cast<uint32_t>(ref); }

// A call's reply, whose offsets are in bytes. Or a part of the cache, whose offsets are slots and whose
// indexes are all 0.
struct RefSource {
  static constexpr uint32_t kNoCall = ~uint32_t{0};

  const std::byte* RowAt(RowRef ref) const { return rows + (size_t{OffsetOf(ref)} * bytes_per_offset); }
  RowStatus StatusAt(RowRef ref) const { return statuses[call == kNoCall ? OffsetOf(ref) : IndexOf(ref)]; }

  const std::byte* rows = nullptr;
  const RowStatus* statuses = nullptr;
  uint32_t bytes_per_offset = 1;
  uint32_t call = kNoCall;
};

}  // namespace sheaf
