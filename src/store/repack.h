// Gets memory back from arenas.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"

namespace sheaf {

// A free slot serves only its own table. So one that has lost most of its rows is moved, with all its
// versions, to a new arena, and one with many free slots leaves its sparsest blocks. This does that for one
// table, as far as the memory limit leaves room, and replaces the affected handles in `copies`. Returns
// whether it moved any row. Fails with kCorrupt, and changes nothing, if the table is damaged in memory.
Result<bool> RepackOneTable(PageHeap& heap, HeldCopies& copies);

// The same for when memory is short: a table fills its free slots, however few, from blocks that can then go.
// It takes no new slots.
Result<bool> SqueezeOneTable(PageHeap& heap, HeldCopies& copies);

// Gives the heap the index pages and the empty blocks that were kept for the next delta.
void ReleaseSpareMemory(const HeldCopies& copies);

}  // namespace sheaf
