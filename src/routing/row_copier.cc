#include "routing/row_copier.h"

#include <algorithm>
#include <cstring>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kMostBytesPrefetched = 512;  // the processor follows a longer row by itself

// With a constant `row_bytes`, a copy is a few vector moves.
[[gnu::always_inline]] inline std::byte* Copy(std::span<const std::byte* const> rows, size_t row_bytes,
                                              std::byte* __restrict out) {
  const size_t ahead =
      std::max<size_t>(kRowsAhead * kCacheLineBytes / std::max(row_bytes, kCacheLineBytes), 2);
  for (const std::byte* const& row : rows) {
    PrefetchBytes((&row)[ahead], std::min(row_bytes, kMostBytesPrefetched));
    std::memcpy(out, row, row_bytes);
    out += row_bytes;
  }
  return out;
}

}  // namespace

void LocateRows(std::span<const RowRef> refs, const RowSource* __restrict sources, size_t row_bytes,
                const std::byte** __restrict rows, RowStatus* __restrict statuses,
                uint32_t* __restrict tally) {
  for (const RowRef ref : refs) {
    const RowSource source = sources[SourceOf(ref)];
    *rows++ = source.rows + (IndexOf(ref) * row_bytes);
    *statuses++ = source.statuses[IndexOf(ref)];
    ++tally[SourceOf(ref)];
  }
}

SHEAF_VECTORISED std::byte* CopyRows(std::span<const std::byte* const> rows, size_t row_bytes,
                                     std::byte* out) {
  switch (row_bytes) {
    case 16:
      return Copy(rows, 16, out);
    case 32:
      return Copy(rows, 32, out);
    case 64:
      return Copy(rows, 64, out);
    case 128:
      return Copy(rows, 128, out);
    case 256:
      return Copy(rows, 256, out);
    default:
      return Copy(rows, row_bytes, out);
  }
}

}  // namespace sheaf
