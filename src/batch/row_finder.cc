#include "batch/row_finder.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kLeastSlots = 1024;
constexpr size_t kMostSlots = 65536;
constexpr uint32_t kPositionMask = 0xffff;

SHEAF_VECTORISED void HashIds(std::span<const uint64_t> ids, uint64_t salt, uint64_t* __restrict keys) {
  for (size_t i = 0; i < ids.size(); ++i) keys[i] = KeyOf(ids[i], salt);
}

// In three passes, so that the arithmetic in the middle one is vectorised.
SHEAF_VECTORISED void ProbeCache(const CachedRows::Index cache, RowRef first_cached,
                                 std::span<const uint64_t> keys, RowRef* __restrict refs,
                                 uint8_t* __restrict missed) {
  const PerfectHash::Function hash = cache.hash;
  for (size_t i = 0; i < keys.size(); ++i) refs[i] = hash.pilots[hash.Bucket(keys[i])];
  for (size_t i = 0; i < keys.size(); ++i) refs[i] = first_cached + hash.Slot(keys[i], refs[i]);
  for (size_t i = 0; i < keys.size(); ++i)
    missed[i] = static_cast<uint8_t>(!cache.Holds(refs[i] - first_cached, keys[i]));
}

}  // namespace

RowFinder& RowFinder::OfThisThread() {
  thread_local RowFinder finder;
  return finder;
}

void RowFinder::Find(const Target& target, std::span<const uint64_t> ids, RowRef* refs) {
  if (keys_.size() < ids.size()) {
    keys_.resize(ids.size());
    missed_.resize(ids.size());
    misses_.resize(ids.size());
  }
  HashIds(ids, target.salt, keys_.data());
  miss_count_ = SelectMisses(target, ids.size(), refs);
  AssignToSources(target, refs);
}

size_t RowFinder::SelectMisses(const Target& target, size_t count, RowRef* __restrict refs) {
  uint32_t* __restrict misses = misses_.data();
  const auto [large, small] = target.cache != nullptr ? *target.cache : HotCache::Table();
  size_t miss_count = 0;
  if (large.keys == nullptr) {
    std::iota(misses, misses + count, 0);
    miss_count = count;
  } else {
    uint8_t* __restrict missed = missed_.data();
    ProbeCache(large, MakeRowRef(target.width, 0), {keys_.data(), count}, refs, missed);
    for (size_t i = 0; i < count; ++i) {
      misses[miss_count] = i;
      miss_count += missed[i];
    }
  }
  if (small.keys == nullptr) return miss_count;

  const RowRef first_small = MakeRowRef(target.width + SourceCount(large), 0);
  size_t left = 0;
  for (const uint32_t position : std::span(misses, miss_count)) {
    const uint32_t slot = small.hash.Slot(keys_[position]);
    refs[position] = first_small + slot;
    misses[left] = position;
    left += small.Holds(slot, keys_[position]) ? 0 : 1;
  }
  return left;
}

void RowFinder::AssignToSources(const Target& target, RowRef* __restrict refs) {
  const uint32_t width = target.width;
  counts_.assign(width, 0);
  if (!target.drops_repeats && width == 1) {
    for (const uint32_t position : std::span(misses_).first(miss_count_)) refs[position] = counts_[0]++;
    return;
  }
  const size_t slots = std::clamp(std::bit_ceil(miss_count_), kLeastSlots, kMostSlots);
  if (last_seen_.size() < slots) last_seen_.resize(slots);
  // Private, and new for each run, so that what earlier runs left seldom matches.
  const uint64_t multiplier = Mix(++runs_) | 1;
  const int shift = std::countl_zero(slots) + 1;
  const uint64_t* __restrict keys = keys_.data();
  uint32_t* __restrict last_seen = last_seen_.data();
  uint32_t* __restrict counts = counts_.data();
  for (const uint32_t position : std::span(misses_).first(miss_count_)) {
    const uint64_t key = keys[position];
    const uint64_t hash = key * multiplier;
    const uint32_t mark = (static_cast<uint32_t>(hash >> 16) & ~kPositionMask) | (position & kPositionMask);
    const uint32_t seen = std::exchange(last_seen[hash >> shift], mark);
    if ((seen ^ mark) <= kPositionMask) [[unlikely]] {
      const uint32_t back = (mark - seen) & kPositionMask;
      if (back != 0 && back <= position && keys[position - back] == key) {
        refs[position] = refs[position - back];
        continue;
      }
    }
    const uint32_t offset = Placement::OffsetOfKey(key, width);
    refs[position] = MakeRowRef(offset, counts[offset]++);
  }
}

void RowFinder::WriteLists(std::span<const uint64_t> ids, const RowRef* refs, const uint32_t* starts,
                           uint64_t* __restrict lists) const {
  for (const uint32_t position : std::span(misses_).first(miss_count_)) {
    lists[starts[SourceOf(refs[position])] + IndexOf(refs[position])] = ids[position];
  }
}

}  // namespace sheaf
