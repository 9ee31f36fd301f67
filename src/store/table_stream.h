// Loads a large table in one pass over its layers, with many threads, and past the page cache.
#pragma once

#include <mutex>
#include <vector>

#include "base/crew.h"
#include "base/huge_memory.h"
#include "store/segment_shelf.h"
#include "store/snapshot.h"

namespace sheaf {

// A short cut beside TableBuilder, which must read all the IDs first to learn how many rows there are. Here
// the digest says so. Thread-safe.
class TableStreamer {
 public:
  TableStreamer(SegmentShelf& shelf, PageHeap& heap, Crew& crew) : shelf_(shelf), heap_(heap), crew_(crew) {}

  // The table, which has its digest. Null if TableBuilder must do it: the table is small, a layer repeats an
  // ID, the later layers' IDs would take much memory, or the rows are not what they should be.
  Result<Snapshot::Handle> Load(const Chain& chain, const CopyTable& table);

 private:
  class Pass;

  Result<HugeMemory> TakeRoom(size_t bytes);
  void GiveRoom(HugeMemory room);

  SegmentShelf& shelf_;
  PageHeap& heap_;
  Crew& crew_;
  std::mutex mutex_;
  std::vector<HugeMemory> rooms_;  // To read into. Guarded by mutex_.
};

}  // namespace sheaf
