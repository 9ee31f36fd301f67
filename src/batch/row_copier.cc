#include "batch/row_copier.h"

#include <algorithm>
#include <cstring>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kMostBytesPrefetched = 512;  // the processor follows a longer row by itself

// With a constant `row_bytes`, a copy is a few vector moves.
[[gnu::always_inline]] inline uint32_t* Copy(std::span<const std::byte* const> rows, size_t row_bytes,
                                             size_t stride, std::byte* __restrict out, uint32_t position,
                                             uint32_t* __restrict blanks) {
  const size_t ahead =
      std::max<size_t>(kRowsAhead * kCacheLineBytes / std::max(row_bytes, kCacheLineBytes), 2);
  for (const std::byte* const& row : rows) {
    PrefetchBytes((&row)[ahead], std::min(row_bytes, kMostBytesPrefetched));
    PrefetchBytes<Cache::kFirst>((&row)[ahead / 2], std::min(row_bytes, kMostBytesPrefetched));
    std::memcpy(out, row, row_bytes);
    out += stride;
    *blanks = position++;
    blanks += (row_bytes >= sizeof(uint64_t) ? Load<uint64_t>(row) : Load<uint8_t>(row)) == 0 ? 1 : 0;
  }
  return blanks;
}

}  // namespace

size_t LocateRows(std::span<const RowRef> refs, const std::byte* const* __restrict starts, size_t row_bytes,
                  uint32_t first_cached, const std::byte** __restrict rows, uint8_t* __restrict used) {
  size_t counted = 0;
  for (const RowRef ref : refs) {
    *rows++ = starts[SourceOf(ref)] + (IndexOf(ref) * row_bytes);
    used[SourceOf(ref)] = 1;
    counted += SourceOf(ref) >= first_cached ? 1 : 0;
  }
  return counted;
}

SHEAF_VECTORISED uint32_t* CopyRows(std::span<const std::byte* const> rows, size_t row_bytes, size_t stride,
                                    std::byte* out, uint32_t first, uint32_t* blanks) {
  switch (row_bytes) {
    case 16:
      return Copy(rows, 16, stride, out, first, blanks);
    case 32:
      return Copy(rows, 32, stride, out, first, blanks);
    case 64:
      return Copy(rows, 64, stride, out, first, blanks);
    case 128:
      return Copy(rows, 128, stride, out, first, blanks);
    case 256:
      return Copy(rows, 256, stride, out, first, blanks);
    default:
      return Copy(rows, row_bytes, stride, out, first, blanks);
  }
}

}  // namespace sheaf
