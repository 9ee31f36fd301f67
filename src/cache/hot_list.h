// Learns which IDs are asked for most, from a sample of traffic, in fixed memory.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "model/manifest.h"

namespace sheaf {

// It has eight counters for each ID that it is to find. An ID with no counter takes over a neighbour's that
// was seen only once, or else wears the weakest neighbour down by one. Counts halve as traffic passes, so the
// list follows change. Tables are known by name, so the list carries over from version to version.
//
// That takes seconds, so a small second set of counters sees only the latest traffic. An ID that is far more
// common there than its count says has surged, and at once gets the count that it would reach in time.
class HotList {
 public:
  struct Entry {
    uint64_t id = 0;
    uint32_t count = 0;
    uint32_t table = 0;
  };

  explicit HotList(size_t capacity);

  void Observe(const std::string& table, std::span<const uint64_t> ids);

  // Whether any ID has surged since this was last called.
  bool TakeSurge() { return std::exchange(surged_, false); }

  // Up to `most` IDs that were seen more than once, in no order. Their `table` is a position in `manifest`.
  std::vector<Entry> Hottest(const Manifest& manifest, size_t most) const;

  size_t capacity() const { return capacity_; }

 private:
  using Bucket = std::array<Entry, 4>;

  static Bucket& BucketOf(std::span<Bucket> buckets, uint32_t table, uint64_t id);
  static void Count(std::span<Bucket> buckets, uint32_t table, std::span<const uint64_t> ids);
  size_t SamplesBetweenHalvings() const;
  void PromoteSurges();

  size_t capacity_;
  std::vector<Bucket> buckets_;
  std::vector<Bucket> recent_;
  std::unordered_map<std::string, uint32_t> tables_;
  size_t observed_since_halving_ = 0;
  size_t observed_recently_ = 0;
  bool surged_ = false;
};

}  // namespace sheaf
