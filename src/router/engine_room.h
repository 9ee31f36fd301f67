// How a router's memory is divided among what it keeps for each model.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "engine/cache_upkeep.h"

namespace sheaf {

// Each thread of each model has a link to every node. Links come first, and caches give way to them.
class EngineRoom {
 public:
  // `threads` are those of all the models that are served.
  EngineRoom(size_t threads, size_t nodes)
      : thread_bytes_(nodes * kLinkBytes), links_(threads * thread_bytes_) {}

  // For one more model: `wanted`, or one if room is getting short, or none.
  int ThreadsFor(int wanted) const {
    if (links_ + (wanted * thread_bytes_) <= Eighths(4)) return wanted;
    return links_ + thread_bytes_ <= Eighths(6) ? 1 : 0;
  }
  // For all the caches.
  uint64_t cache_bytes() const {
    return std::min<uint64_t>(CacheUpkeep::kMemory.bytes(), Eighths(5) - std::min(Eighths(5), links_));
  }
  // How many IDs each of so many models may count for its clients' caches.
  static size_t ListedIds(size_t models) { return kLists.bytes() / kBytesPerListedId / models; }

 private:
  static constexpr size_t kLinkBytes = size_t{28} << 10;
  static constexpr size_t kBytesPerListedId = 35 + (2 * 14);  // its counter, and its place in two lists
  static constexpr MemoryPart kLists{.one_in = 16};

  static uint64_t Eighths(int count) { return count * MemoryPart{.one_in = 8}.bytes(); }

  uint64_t thread_bytes_;
  uint64_t links_;
};

}  // namespace sheaf
