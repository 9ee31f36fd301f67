// Brings the copies on a disk back into memory.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"
#include "store/store.h"

namespace sheaf {

using LoadedTables = std::map<Chain, std::shared_ptr<const Snapshot>>;

// Reads and verifies every copy of `list`, and adds it to `copies`, so that versions share rows as they did
// before. A copy with a table that is damaged, or cannot be read just now, is added to `damage` instead.
// A table that `copies` or `spared` has is not read. Much data is loaded by up to `threads` threads.
void LoadCopies(Env& env, PageHeap& heap, size_t threads, const CopyList& list, HeldCopies& copies,
                Damage& damage, LoadedTables spared = {});

// Loads the tables of the copies `first`, and adds those copies to `copies` unless they are damaged. The
// tables of `list` that share rows with them cost little now, and much later, so it loads and returns those
// too.
LoadedTables LoadFirstCopies(Env& env, PageHeap& heap, size_t threads, const CopyList& list,
                             std::span<const CopyKey> first, HeldCopies& copies);

}  // namespace sheaf
