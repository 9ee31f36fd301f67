// Keeps lookups in the newest version as fast as in a fresh one.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"

namespace sheaf {

// Among the snapshots that share a flat table, takes the newest. If its overlay has grown, and there is
// memory to spare for a moment, makes it flat and turns the others into overlays on it. Replaces the affected
// handles in `copies`. Does this for one table, and returns whether it found one.
Result<bool> FoldOneTable(PageHeap& heap, HeldCopies& copies);

}  // namespace sheaf
