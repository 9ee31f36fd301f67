// The other inner loop: gathering one request's rows from the replies and the cache.
#pragma once

#include <cstddef>
#include <span>

#include "routing/row_finder.h"

namespace sheaf {

// Where one source's rows of one table begin.
struct RowSource {
  const std::byte* rows;
  const RowStatus* statuses;
};

// Gives each ref's row and status, and adds one to tally[source] for each.
void LocateRows(std::span<const RowRef> refs, const RowSource* sources, size_t row_bytes,
                const std::byte** rows, RowStatus* statuses, uint32_t* tally);

// CopyRows() looks this far past the end of its list, and fetches what it finds there without reading it.
inline constexpr size_t kRowsAhead = 48;

// By the time a batch is whole its replies have left the nearest caches, and the processor overlaps too few
// misses by itself, so rows are fetched well ahead. Returns the end of the output.
std::byte* CopyRows(std::span<const std::byte* const> rows, size_t row_bytes, std::byte* out);

}  // namespace sheaf
