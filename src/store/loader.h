// Brings the copies on a disk back into memory.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"
#include "store/store.h"

namespace sheaf {

// Reads and verifies every copy of `list`, so that versions share rows as they did before. A copy with a
// damaged table is left out and added to `damage`. Other failures, which may pass, fail the whole load.
Result<HeldCopies> LoadCopies(Env& env, PageHeap& heap, const CopyList& list, Damage& damage);

}  // namespace sheaf
