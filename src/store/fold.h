// Keeps lookups in the newest version as fast as in a fresh one, and memory as compact.
#pragma once

#include "store/copy_list.h"
#include "store/page_heap.h"

namespace sheaf {

// Folding a table makes the newest of the snapshots that share its flat table into a new one, and the others
// into overlays on that. It is done when the newest has an overlay, however small, since most of an overlay's
// cost is in asking it. It is also done to every table in turn when the heap has gaps, which packs them into
// fresh pages. A table is skipped while the memory limit leaves no room for a second copy of it.
class FoldScheduler {
 public:
  explicit FoldScheduler(PageHeap& heap) : heap_(heap) {}

  // Folds at most one table, and replaces the affected handles in `copies`. Returns false if nothing is left
  // to do. Free the replaced copies between steps.
  Result<bool> Step(HeldCopies& copies);

 private:
  PageHeap& heap_;
  uint64_t repack_before_run_ = 0;  // During a repacking, the run that tables are moving to.
  uint64_t gap_bytes_after_repack_ = 0;
};

}  // namespace sheaf
