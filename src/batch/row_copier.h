// The other inner loop: gathering one request's rows from the replies and the cache.
#pragma once

#include <cstddef>
#include <span>

#include "batch/row_finder.h"

namespace sheaf {

// Gives each ref's row, and sets used[source] to 1. A source's rows begin at starts[source]. Returns how many
// of the refs are to sources from `first_cached` on.
size_t LocateRows(std::span<const RowRef> refs, const std::byte* const* starts, size_t row_bytes,
                  uint32_t first_cached, const std::byte** rows, uint8_t* used);

// CopyRows() looks this far past the end of its list, and fetches what it finds there without reading it.
inline constexpr size_t kRowsAhead = 128;

// By the time a batch is whole its replies have left the nearest caches, and the processor overlaps too few
// misses by itself, so rows are fetched well ahead, and half-way there into the first-level cache.
//
// Rows start `stride` bytes apart in `out`.
//
// A missing ID's row is zeros, so only the statuses of rows that begin with zeros need be fetched. Lists
// those rows' positions, counted from `first`, in `blanks`, and returns the end of that list.
uint32_t* CopyRows(std::span<const std::byte* const> rows, size_t row_bytes, size_t stride, std::byte* out,
                   uint32_t first, uint32_t* blanks);

}  // namespace sheaf
