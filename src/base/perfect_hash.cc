#include "base/perfect_hash.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "base/random.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr double kKeysPerBucket = 2.5;
constexpr double kLoad = 0.97;
constexpr uint32_t kSpareSlots = 4;  // tiny sets need more room than their share
constexpr int kPilots = 256;

// Places buckets, largest first, each with the first pilot that finds all its slots free. If there is none,
// the bucket takes the slots that are cheapest to clear, and their buckets are placed again.
class Builder {
 public:
  Builder(std::span<const uint64_t> keys, PerfectHash::Function function, std::span<uint8_t> pilots)
      : function_(function),
        pilots_(pilots),
        starts_(function.buckets + 2),
        keys_(keys.size()),
        taken_((function.slots + 63) / 64),
        owners_(function.slots),
        evictions_left_((keys.size() / 4) + 100) {
    for (const uint64_t key : keys) ++starts_[function.Bucket(key) + 2];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (const uint64_t key : keys) keys_[starts_[function.Bucket(key) + 1]++] = key;
    recent_.fill(kNoBucket);
  }

  bool PlaceAll() {
    std::vector<std::vector<uint32_t>> by_size;
    for (uint32_t bucket = 0; bucket < function_.buckets; ++bucket) {
      const size_t size = KeysOf(bucket).size();
      if (size >= by_size.size()) by_size.resize(size + 1);
      by_size[size].push_back(bucket);
    }
    for (size_t size = by_size.size() - 1; size > 0; --size) {
      for (const uint32_t bucket : by_size[size]) {
        if (!Place(bucket)) return false;
        while (!homeless_.empty()) {
          const uint32_t evicted = homeless_.back();
          homeless_.pop_back();
          if (!Place(evicted)) return false;
        }
      }
    }
    return true;
  }

 private:
  static constexpr uint32_t kNoBucket = std::numeric_limits<uint32_t>::max();
  static constexpr size_t kImpossible = std::numeric_limits<size_t>::max();

  std::span<const uint64_t> KeysOf(uint32_t bucket) const {
    return std::span(keys_).subspan(starts_[bucket], starts_[bucket + 1] - starts_[bucket]);
  }
  uint64_t Taken(uint32_t slot) const { return (taken_[slot / 64] >> (slot % 64)) & 1; }
  void Flip(uint32_t slot) { taken_[slot / 64] ^= uint64_t{1} << (slot % 64); }

  bool Place(uint32_t bucket) {
    const std::span<const uint64_t> keys = KeysOf(bucket);
    for (int pilot = 0; pilot < kPilots; ++pilot) {
      uint64_t blocked = 0;
      for (const uint64_t key : keys) blocked |= Taken(function_.Slot(key, pilot));
      if (blocked == 0 && !CollidesWithItself(keys, pilot)) {
        Occupy(bucket, pilot);
        return true;
      }
    }
    SHEAF_CHECK(!HasRepeat(keys));  // No function could part them.
    return evictions_left_-- > 0 && PlaceByForce(bucket);
  }

  static bool HasRepeat(std::span<const uint64_t> keys) {
    return std::ranges::any_of(keys, [&](uint64_t key) { return std::ranges::count(keys, key) > 1; });
  }

  bool PlaceByForce(uint32_t bucket) {
    size_t least = kImpossible;
    uint8_t best = 0;
    const uint32_t first = random_.Below(kPilots);  // varied, so that evictions do not go round in a circle
    for (uint32_t step = 0; step < kPilots && least > 1; ++step) {
      const auto pilot = static_cast<uint8_t>(first + step);
      const size_t cost = CostOfClearing(KeysOf(bucket), pilot);
      if (cost < least && !CollidesWithItself(KeysOf(bucket), pilot)) {
        least = cost;
        best = pilot;
      }
    }
    if (least == kImpossible) return false;
    for (const uint64_t key : KeysOf(bucket)) {
      if (const uint32_t slot = function_.Slot(key, best); Taken(slot) != 0) Evict(owners_[slot]);
    }
    Occupy(bucket, best);
    recent_[evictions_left_ % recent_.size()] = bucket;
    return true;
  }

  size_t CostOfClearing(std::span<const uint64_t> keys, uint8_t pilot) const {
    size_t cost = 0;
    for (const uint64_t key : keys) {
      const uint32_t slot = function_.Slot(key, pilot);
      if (Taken(slot) == 0) continue;
      if (std::ranges::find(recent_, owners_[slot]) != recent_.end()) return kImpossible;
      const size_t size = KeysOf(owners_[slot]).size();
      cost += size * size;
    }
    return cost;
  }

  bool CollidesWithItself(std::span<const uint64_t> keys, uint8_t pilot) const {
    for (size_t i = 1; i < keys.size(); ++i) {
      for (size_t j = 0; j < i; ++j) {
        if (function_.Slot(keys[i], pilot) == function_.Slot(keys[j], pilot)) return true;
      }
    }
    return false;
  }

  void Occupy(uint32_t bucket, uint8_t pilot) {
    pilots_[bucket] = pilot;
    for (const uint64_t key : KeysOf(bucket)) {
      const uint32_t slot = function_.Slot(key, pilot);
      Flip(slot);
      owners_[slot] = bucket;
    }
  }

  void Evict(uint32_t bucket) {
    for (const uint64_t key : KeysOf(bucket)) Flip(function_.Slot(key, pilots_[bucket]));
    homeless_.push_back(bucket);
  }

  PerfectHash::Function function_;
  std::span<uint8_t> pilots_;
  std::vector<uint32_t> starts_;  // of each bucket in keys_
  std::vector<uint64_t> keys_;
  std::vector<uint64_t> taken_;   // a bit for each slot
  std::vector<uint32_t> owners_;  // the bucket on each taken slot
  std::vector<uint32_t> homeless_;
  std::array<uint32_t, 8> recent_{};  // buckets lately placed by force, which must not be evicted in turn
  size_t evictions_left_;
  Random random_{0};
};

}  // namespace

PerfectHash::PerfectHash(std::span<const uint64_t> keys, uint64_t seed) {
  SHEAF_CHECK(keys.size() < (size_t{1} << 31));
  const auto count = static_cast<double>(keys.size());
  pilots_.resize(static_cast<size_t>(count / kKeysPerBucket) + 1);
  slots_ = static_cast<uint32_t>(count / kLoad) + kSpareSlots;
  // Each attempt is roomier than the last, and a second is rare.
  for (Random random(seed);;) {
    multiplier_ = random.Next() | 1;
    Builder builder(keys, function(), pilots_);
    if (builder.PlaceAll()) return;
    slots_ += (slots_ / 16) + 1;
    pilots_.resize(pilots_.size() + (pilots_.size() / 16) + 1);
  }
}

}  // namespace sheaf
