// How a router's memory is divided among what it keeps for each model.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "hot/cache_upkeep.h"

namespace sheaf {

// Each thread of each model has a link to every node. Engines come first, and caches give way to them.
// Their memory is forecast, since a router that starts has made them all before it could measure one.
class EngineRoom {
 public:
  EngineRoom(size_t nodes, bool has_tls)
      : thread_bytes_(nodes * (has_tls ? kTlsLinkBytes : kPlainLinkBytes)) {}

  uint64_t BytesFor(size_t threads) const { return kEngineBytes + (threads * thread_bytes_); }
  void Add(size_t threads) { taken_ += BytesFor(threads); }

  // For one more model: `wanted`, or one if room is getting short, or none.
  int ThreadsFor(int wanted) const {
    if (taken_ + BytesFor(wanted) <= Eighths(4)) return wanted;
    return taken_ + BytesFor(1) <= Eighths(6) ? 1 : 0;
  }
  // For all the caches, beside clients' connections. It moves in steps, since each change rebuilds them.
  uint64_t CacheBytes(uint64_t connection_bytes) const {
    const uint64_t left = Eighths(6) - std::min(Eighths(6), taken_ + connection_bytes);
    const uint64_t step = std::max<uint64_t>(kCacheStep.bytes(), 1);
    return std::min<uint64_t>(CacheUpkeep::kMemory.bytes(), left / step * step);
  }
  // How many IDs each of so many models may count for its clients' caches.
  static size_t ListedIds(size_t models) { return kLists.bytes() / kBytesPerListedId / models; }

 private:
  static constexpr size_t kTlsLinkBytes = size_t{28} << 10;
  static constexpr size_t kPlainLinkBytes = size_t{6} << 10;
  static constexpr size_t kEngineBytes = size_t{1280} << 10;
  static constexpr MemoryPart kProcess{.most_bytes = size_t{32} << 20, .one_in = 4};
  static constexpr size_t kBytesPerListedId = 35 + (2 * 14);  // its counter, and its place in two lists
  static constexpr MemoryPart kCacheStep{.one_in = 16};
  static constexpr MemoryPart kLists{.one_in = 16};

  static uint64_t Eighths(int count) { return count * MemoryPart{.one_in = 8}.bytes(); }

  uint64_t thread_bytes_;
  uint64_t taken_ = kProcess.bytes();
};

}  // namespace sheaf
