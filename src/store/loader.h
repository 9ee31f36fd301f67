// Brings the copies on a disk back into memory.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"
#include "store/store.h"

namespace sheaf {

using LoadedTables = std::map<Chain, std::shared_ptr<const Snapshot>>;

// Reads and verifies every copy of `list`, and adds it to `copies`, so that versions share rows as they did
// before. A copy with a table that is damaged, or cannot be read just now, is added to `damage` instead.
// A table that `copies` or `spared` has is not read.
void LoadCopies(Env& env, PageHeap& heap, const CopyList& list, HeldCopies& copies, Damage& damage,
                LoadedTables spared = {});

}  // namespace sheaf
