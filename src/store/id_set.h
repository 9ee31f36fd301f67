// A set of many IDs, for walking a chain's layers.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/cpu.h"
#include "base/hash.h"
#include "base/status.h"

namespace sheaf {

// Open-addressed, and of a fixed size.
class IdSet {
 public:
  static constexpr size_t kBytesPerId = 12;
  static constexpr size_t kLookAhead = 32;  // How many IDs before its turn to Expect one.

  // `seed` is unknown to whoever chooses IDs.
  IdSet(uint64_t seed, size_t most_ids) : seed_(seed), places_(most_ids * 3 / 2 + 2) {}

  [[gnu::always_inline]] void Expect(uint64_t id) const { Prefetch(&places_[HomeOf(Mix(id ^ seed_))]); }

  // Returns whether the ID is new. There is room for it.
  bool Insert(uint64_t id) {
    const uint64_t key = Mix(id ^ seed_);
    return key != 0 ? InsertKey(key) : !std::exchange(has_zero_, true);
  }

  void InsertAll(std::span<const uint64_t> ids) {
    for (size_t i = 0; i < ids.size(); ++i) {
      if (i + kLookAhead < ids.size()) Expect(ids[i + kLookAhead]);
      Insert(ids[i]);
    }
  }

  bool empty() const { return count_ == 0 && !has_zero_; }

  bool Contains(uint64_t id) const {
    const uint64_t key = Mix(id ^ seed_);
    return key != 0 ? places_[PlaceOf(key)] == key : has_zero_;
  }

 private:
  size_t HomeOf(uint64_t key) const {
    return static_cast<size_t>(static_cast<__uint128_t>(key) * places_.size() >> 64);
  }

  size_t PlaceOf(uint64_t key) const {
    size_t place = HomeOf(key);
    while (places_[place] != 0 && places_[place] != key) place = place + 1 < places_.size() ? place + 1 : 0;
    return place;
  }

  bool InsertKey(uint64_t key) {
    if (std::exchange(places_[PlaceOf(key)], key) == key) return false;
    ++count_;
    SHEAF_CHECK(count_ < places_.size());
    return true;
  }

  uint64_t seed_;
  std::vector<uint64_t> places_;
  size_t count_ = 0;
  bool has_zero_ = false;
};

}  // namespace sheaf
