// The client side's inner loop: for all of a batch's IDs in one table, where each row will be found.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/manifest.h"
#include "routing/hot_cache.h"

namespace sheaf {

// A row's source, which is a shard or the cache, and its position among that source's rows of the table.
using RowRef = uint32_t;
inline constexpr int kRowIndexBits = 20;

constexpr RowRef MakeRowRef(uint32_t source, uint32_t index) { return (source << kRowIndexBits) | index; }
constexpr uint32_t SourceOf(RowRef ref) { return ref >> kRowIndexBits; }
constexpr uint32_t IndexOf(RowRef ref) { return ref & ((1U << kRowIndexBits) - 1); }

static_assert(kMaxShards < (1U << (32 - kRowIndexBits)));

// Working memory for one thread. Taking a table at a time keeps that table's part of the cache, and the
// record of repeats, in the processor's nearest caches. No step branches on whether an ID is cached, since
// that is unpredictable.
//
// Repeats are found through a table that remembers only the last ID in each slot, so a few slip through and
// are fetched twice, which is harmless.
class RowFinder {
 public:
  struct Target {
    Placement placement;
    uint32_t first_shard;
    const HotCache::Table* cache;  // may be null
    uint32_t cache_source;
  };

  // Finds a place for each of `ids`, at most 2^kRowIndexBits. Afterwards counts()[i] is the number that shard
  // first_shard + i must be asked for.
  void Find(const Target& target, std::span<const uint64_t> ids, RowRef* refs);
  std::span<const uint32_t> counts() const { return counts_; }
  // Then writes each shard's IDs, in the order of their refs, from lists[starts[shard]] on.
  void WriteLists(std::span<const uint64_t> ids, const RowRef* refs, const uint32_t* starts,
                  uint64_t* lists) const;

 private:
  size_t SelectMisses(const Target& target, size_t count, RowRef* refs);
  void AssignToShards(const Target& target, RowRef* refs);

  std::vector<uint64_t> keys_;
  std::vector<uint8_t> missed_;
  std::vector<uint32_t> misses_;  // positions of the IDs that the cache lacks
  size_t miss_count_ = 0;
  // By key: more bits of it, above the low bits of a position. Never cleared, always checked.
  std::vector<uint32_t> last_seen_;
  uint64_t runs_ = 0;
  std::vector<uint32_t> counts_;
};

}  // namespace sheaf
