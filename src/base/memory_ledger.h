// Keeps a server inside its memory limit, which may change while it runs (journal/memory-limits.md).
//
// What can grow quickly is counted here before it is allocated. All else, such as caches, the allocator's
// waste and other processes of the container, is measured. The room is what both leave, less a margin.
// Any thread may use all of this.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/cgroup.h"
#include "sheaf/status.h"

namespace sheaf {

// The size of a queue, a pool or a budget.
struct MemoryPart {
  size_t bytes() const { return std::min<size_t>(most_bytes, ServerLimits().memory_bytes / one_in); }

  size_t most_bytes = SIZE_MAX;
  size_t one_in = 1;  // of the limit
};

// Makes this process a server, and renews ServerLimits(). PrepareServerProcess and WaitForStopSignal call it.
void ReviewServerLimits();
// What that does with a reading.
void NoteServerLimits(const CgroupLimits& limits);

// The limit, less the margin.
size_t UsableMemory();
size_t MemoryRoom();
// For what is held or promised, whether or not it fits.
void CountMemory(ptrdiff_t change);
// The same for what is filled at once, and so shows in the next reading.
void CountResidentMemory(ptrdiff_t change);
// kOverloaded, with the figures, unless there is room for `bytes` and `spare_bytes` more. Now and then it
// measures afresh, and has the allocator give back what is free before it refuses.
Status CheckMemoryRoom(size_t bytes, size_t spare_bytes = 0);
// The same two with half of the margin, for what once fitted and comes back after a restart.
size_t RoomToReturn();
Status CheckRoomToReturn(size_t bytes, size_t spare_bytes = 0);

// One use of memory. It may always have a little, so that no other use can stop it altogether. Beyond that it
// leaves room in proportion to what it has, and more of it for a large holder, so those are refused first.
class MemoryAccount {
 public:
  // Whether Take would succeed.
  Status Check(size_t bytes, bool is_large) const;
  Status Take(size_t bytes, bool is_large);
  // As CountMemory. It also gives back what was taken.
  void Count(ptrdiff_t change);
  size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  bool IsAssured(size_t bytes, bool is_large) const;

  std::atomic<size_t> bytes_ = 0;
};

}  // namespace sheaf
