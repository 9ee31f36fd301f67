#include "batch/row_copier.h"

#include <algorithm>
#include <cstring>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kMostBytesPrefetched = 512;  // the processor follows a longer row by itself

}  // namespace

RowCopier::RowCopier(const RowRef* refs, const RefSource* sources, uint8_t* used)
    : refs_(refs), sources_(sources), used_(used) {
  for (size_t i = 0; i < kRowsAhead; ++i) {
    coming_[i] = sources[SourceOf(refs[i])].RowAt(refs[i]);
    Prefetch(coming_[i]);
  }
}

// With a constant `row_bytes`, a copy is a few vector moves.
[[gnu::always_inline]] inline uint32_t* RowCopier::CopySized(size_t count, size_t row_bytes, size_t stride,
                                                             std::byte* __restrict out, uint32_t first,
                                                             uint32_t* __restrict blanks) {
  const size_t ahead =
      std::max<size_t>(kRowsAhead * kCacheLineBytes / std::max(row_bytes, kCacheLineBytes), 2);
  const size_t fetched_bytes = std::min(row_bytes, kMostBytesPrefetched);
  const RowRef* __restrict refs = refs_;
  const RefSource* __restrict sources = sources_;
  uint8_t* __restrict used = used_;
  const std::byte** __restrict coming = coming_.data();
  const size_t start = std::exchange(next_, next_ + count);
  for (size_t i = start; i < start + count; ++i) {
    const RowRef later = refs[i + kRowsAhead];
    const std::byte* row = std::exchange(coming[i % kRowsAhead], sources[SourceOf(later)].RowAt(later));
    PrefetchBytes(coming[(i + ahead) % kRowsAhead], fetched_bytes);
    PrefetchBytes<Cache::kFirst>(coming[(i + (ahead / 2)) % kRowsAhead], fetched_bytes);
    // A quiet caller's memory is cold too.
    for (size_t at = 0; at < fetched_bytes; at += kCacheLineBytes) Prefetch(out, (ahead * stride) + at);
    used[SourceOf(refs[i])] = 1;
    std::memcpy(out, row, row_bytes);
    out += stride;
    *blanks = first++;
    blanks += (row_bytes >= sizeof(uint64_t) ? Load<uint64_t>(row) : Load<uint8_t>(row)) == 0 ? 1 : 0;
  }
  return blanks;
}

SHEAF_VECTORISED uint32_t* RowCopier::Copy(size_t count, size_t row_bytes, size_t stride, std::byte* out,
                                           uint32_t first, uint32_t* blanks) {
  switch (row_bytes) {
    case 16:
      return CopySized(count, 16, stride, out, first, blanks);
    case 32:
      return CopySized(count, 32, stride, out, first, blanks);
    case 64:
      return CopySized(count, 64, stride, out, first, blanks);
    case 128:
      return CopySized(count, 128, stride, out, first, blanks);
    case 256:
      return CopySized(count, 256, stride, out, first, blanks);
    default:
      return CopySized(count, row_bytes, stride, out, first, blanks);
  }
}

SHEAF_VECTORISED size_t CountBelow(std::span<const RowRef> refs, uint32_t source) {
  size_t count = 0;
  for (const RowRef ref : refs) count += SourceOf(ref) < source ? 1 : 0;
  return count;
}

}  // namespace sheaf
