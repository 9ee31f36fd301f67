// Counts the commonest IDs of a stream, in fixed memory.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "cache/hot_list.h"

namespace sheaf {

// An ID with no counter takes over a neighbour's that was seen only once, or else wears the weakest neighbour
// down by one. So a count is never too high. Neighbours are chosen by a seeded hash.
class IdCounts {
 public:
  // It can find about `capacity` hot IDs among any number of others, and takes 35 bytes for each.
  IdCounts(size_t capacity, uint64_t seed);

  void Observe(const std::string& table, std::span<const uint64_t> ids);
  // Takes the counts from which the list was ranked, as far as they fit. It must have none yet.
  void Resume(const HotList& list);
  void Halve();
  void Clear();

  uint64_t total() const { return total_; }
  uint32_t CountOf(const std::string& table, uint64_t id) const;
  // Up to `most` of the IDs that were seen at least `least_count` times. It has no stamp yet.
  HotList Rank(uint32_t least_count, size_t most) const;

 private:
  static constexpr size_t kWays = 5;
  static constexpr int kTableBits = 12;
  static constexpr uint32_t kOne = 1U << kTableBits;
  static_assert(kMaxTables <= kOne);

  struct alignas(kCacheLineBytes) Bucket {
    std::array<uint64_t, kWays> ids{};
    std::array<uint32_t, kWays> tallies{};  // a count, above a table's number

    // kWays if there is none.
    size_t Find(uint32_t table, uint64_t id) const;
    void Count(uint32_t table, uint64_t id);
  };
  struct Table {
    uint32_t number = 0;
    uint64_t total = 0;
  };

  size_t BucketOf(uint32_t table, uint64_t id) const;

  uint64_t seed_;
  std::vector<Bucket> buckets_;
  std::map<std::string, Table> tables_;
  uint64_t total_ = 0;
};

}  // namespace sheaf
