// The other inner loop: gathering one request's rows from the replies and the cache.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "batch/row_ref.h"

namespace sheaf {

// Goes once through a list of refs. By the time a batch is whole its replies have left the nearest caches,
// and the processor overlaps too few misses by itself, so rows are fetched well ahead, and half-way there
// into the first-level cache.
class RowCopier {
 public:
  // So many valid refs must follow the list. Their rows are fetched, and not read.
  static constexpr size_t kRowsAhead = 128;

  // Sets used[source] to 1 for each source that a row is copied from.
  RowCopier(const RowRef* refs, const RefSource* sources, uint8_t* used);

  // Copies the next `count` rows to `out`, `stride` bytes apart.
  //
  // A missing ID's row is zeros, so only the statuses of rows that begin with zeros need be fetched. Lists
  // those rows' positions, counted from `first`, in `blanks`, and returns the end of that list.
  uint32_t* Copy(size_t count, size_t row_bytes, size_t stride, std::byte* out, uint32_t first,
                 uint32_t* blanks);

 private:
  uint32_t* CopySized(size_t count, size_t row_bytes, size_t stride, std::byte* out, uint32_t first,
                      uint32_t* blanks);

  const RowRef* refs_;
  const RefSource* sources_;
  uint8_t* used_;
  size_t next_ = 0;
  std::array<const std::byte*, kRowsAhead> coming_{};  // a ring, by position in the list
};

// How many of the refs are to sources below that one.
size_t CountBelow(std::span<const RowRef> refs, uint32_t source);

}  // namespace sheaf
