// Sorting a table's IDs, which was most of a repair's cost in its source.
#pragma once

#include <cstdint>
#include <span>

namespace sheaf {

// A radix sort, in place.
void SortIds(std::span<uint64_t> ids);

}  // namespace sheaf
