// Keeps lookups in the newest version as fast as in a fresh one, and memory as compact.
#pragma once

#include <set>

#include "store/copy_list.h"
#include "store/page_heap.h"

namespace sheaf {

// Folding a table leaves the newest of the snapshots that share its flat table without an overlay, and the
// others as overlays on it. It is done when the newest has an overlay, however small, since most of an
// overlay's cost is in asking it. There are two ways.
//
// In place, if no ID came or went. One step shields the other snapshots. A later one overwrites the rows, if
// the snapshots from before the shielding are gone by then. No reader can see a row change, since:
// - Every snapshot that is alive has that row's ID in its overlay, and reads the row from there.
// - Only the store's thread makes snapshots, and each holds one reference to its flat table. So the count of
//   references tells whether any is alive beyond those of the held copies.
//
// Otherwise by building a new flat table. That is also done to every table in turn when the heap has gaps,
// which packs them into fresh pages. A table is skipped while the memory limit leaves no room for its fold.
class FoldScheduler {
 public:
  explicit FoldScheduler(PageHeap& heap) : heap_(heap) {}

  // Works on one large table or several small ones, and replaces the affected handles in `copies`. Returns
  // false if nothing is left to do. Free the replaced copies between steps. The `undecided` copies may never
  // be published, and nobody reads them yet, so they count as the oldest.
  Result<bool> Step(HeldCopies& copies, const std::set<CopyKey>& undecided);

 private:
  PageHeap& heap_;
  uint64_t repack_before_run_ = 0;  // During a repacking, the run that tables are moving to.
  uint64_t gap_bytes_after_repack_ = 0;
};

}  // namespace sheaf
