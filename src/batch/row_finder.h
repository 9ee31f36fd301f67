// The client side's inner loop: for all of a batch's IDs in one table, where each row will be found.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/cpu.h"
#include "cache/hot_cache.h"
#include "model/manifest.h"

namespace sheaf {

// A row's source and its position among that source's rows. Sources below the table's width are its shards,
// or a router if the width is 1. The cache's are those from the width on: its table's large part takes one
// for each 2^kRowIndexBits slots, and its small part the next.
using RowRef = uint32_t;
inline constexpr int kRowIndexBits = 20;

constexpr RowRef MakeRowRef(uint32_t source, uint32_t index) { return (source << kRowIndexBits) | index; }
constexpr uint32_t SourceOf(RowRef ref) { return ref >> kRowIndexBits; }
constexpr uint32_t IndexOf(RowRef ref) { return ref & ((1U << kRowIndexBits) - 1); }

inline constexpr uint32_t kMaxCacheSources = 96;
static_assert(kMaxShards + kMaxCacheSources <= (1U << (32 - kRowIndexBits)));
static_assert(CachedRows::kMaxIds * 3 / 2 < size_t{kMaxCacheSources - 1} << kRowIndexBits);

constexpr uint32_t SourceCount(const CachedRows::Index& part) {
  return part.keys == nullptr ? 0 : SourceOf(part.hash.slots - 1) + 1;
}

// Fetches what probing a small part will read, since a quiet reader finds none of it in the processor's
// caches.
[[gnu::always_inline]] inline void PrefetchProbe(const CachedRows::Index& part) {
  constexpr uint32_t kMostSlots = 256;
  if (part.keys == nullptr || part.hash.slots > kMostSlots) return;
  PrefetchBytes(part.hash.pilots, part.hash.buckets + ((part.hash.slots + 1) * sizeof(uint64_t)));
}

// Working memory for one thread. Taking a table at a time keeps that table's part of the cache, and the
// record of repeats, in the processor's nearest caches. No step branches on whether an ID is cached, since
// that is unpredictable.
//
// Repeats are found through a table that remembers only the last ID in each slot, so a few slip through and
// are fetched twice, which is harmless.
class RowFinder {
 public:
  struct Target {
    uint64_t salt;
    uint32_t width;
    bool drops_repeats;
    const HotCache::Table* cache;  // may be null
  };

  static RowFinder& OfThisThread();
  // Which repeats slip through is random. A simulation fixes it, so that its runs replay.
  void Reseed(uint64_t seed) { runs_ = seed; }

  // Finds a place for each of `ids`, at most 2^kRowIndexBits. Afterwards counts()[i] is the number that
  // source i must be asked for.
  void Find(const Target& target, std::span<const uint64_t> ids, RowRef* refs);
  std::span<const uint32_t> counts() const { return counts_; }
  // Then writes each source's IDs, in the order of their refs, from lists[starts[source]] on.
  void WriteLists(std::span<const uint64_t> ids, const RowRef* refs, const uint32_t* starts,
                  uint64_t* lists) const;

 private:
  size_t SelectMisses(const Target& target, size_t count, RowRef* refs);
  void AssignToSources(const Target& target, RowRef* refs);

  std::vector<uint64_t> keys_;
  std::vector<uint8_t> missed_;
  std::vector<uint32_t> misses_;  // positions of the IDs that the cache lacks
  size_t miss_count_ = 0;
  // By key: more bits of it, above the low bits of a position. Never cleared, always checked.
  std::vector<uint32_t> last_seen_;
  uint64_t runs_ = RandomSeed();
  std::vector<uint32_t> counts_;
};

}  // namespace sheaf
