// The client side's inner loop: for all of a batch's IDs in one table, where each row will be found.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/cpu.h"
#include "batch/repeat_share.h"
#include "batch/row_ref.h"
#include "cache/hot_cache.h"
#include "model/manifest.h"

namespace sheaf {

// Fetches what probing a small part will read, since a quiet reader finds none of it in the processor's
// caches.
[[gnu::always_inline]] inline void PrefetchProbe(const CachedRows::Index& part) {
  constexpr uint32_t kMostSlots = 256;
  if (part.keys == nullptr || part.hash.slots > kMostSlots) return;
  PrefetchBytes(part.hash.pilots, part.hash.buckets + ((part.hash.slots + 1) * sizeof(uint64_t)));
}

// Working memory for one thread. Taking a table at a time keeps that table's part of the cache, and the
// record of repeats, in the processor's nearest caches. No step branches on whether an ID is cached or
// repeated, since that is unpredictable.
//
// Repeats are found through a table that remembers only the last ID in each slot, so a few slip through and
// are fetched twice, which is harmless.
class RowFinder {
 public:
  struct Target {
    uint64_t salt;
    size_t row_bytes;
    // The next free place in the call to each of the table's shards, or to a router. They are advanced.
    std::span<RowRef> cursors;
    bool drops_repeats;
    const HotCache::Table* cache;    // may be null
    uint32_t cache_source;           // of its large part; the small part's is the next
    RepeatShare* repeats = nullptr;  // without one, every list is searched
  };

  static constexpr size_t kMostIds = 16384;

  static RowFinder& OfThisThread();
  // While set, it stands for the thread's own. A host's thread must have none, since it may look rows up
  // after its thread_local objects have been destroyed.
  static inline constinit thread_local RowFinder* lent = nullptr;
  // Which repeats slip through is random. A simulation fixes it, so that its runs replay.
  void Reseed(uint64_t seed) { runs_ = seed; }

  // Fetches the working memory, ahead of a batch.
  void Prefetch() const;
  // Finds a place for each of `ids`, which are at most kMostIds.
  void Find(const Target& target, std::span<const uint64_t> ids, RowRef* refs);
  // Whether those of `refs` that it found in this part of the cache are still undamaged.
  bool AreSound(const CachedRows::Index& part, uint32_t source, std::span<const RowRef> refs);

 private:
  size_t SelectMisses(const Target& target, size_t count, RowRef* refs);
  void AssignToCalls(const Target& target, std::span<const uint32_t> misses, RowRef* refs);

  std::vector<uint64_t> keys_;
  std::vector<uint32_t> misses_;  // positions of the IDs that the cache lacks
  std::vector<uint32_t> hits_;
  // By key, a position. Never cleared, always checked.
  std::vector<uint16_t> last_seen_;
  uint64_t runs_ = RandomSeed();
};

}  // namespace sheaf
