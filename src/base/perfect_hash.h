// A nearly minimal perfect hash: about three bits a key, and one memory read to find a key's slot.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/hash.h"
#include "base/random.h"

namespace sheaf {

// Keys are split into buckets, and each bucket has a one-byte pilot, chosen so that its keys land on slots
// that no other key uses. About 3% of the slots stay empty. Any other key lands on an arbitrary slot, so the
// caller must store whole keys and compare them.
//
// Any keys will do, since the function is drawn at random, and again if it does not fit them. Whoever chooses
// keys must not know the seed.
class PerfectHash {
 public:
  // What a lookup needs. It borrows the pilots, which may be copied anywhere.
  struct Function {
    const uint8_t* pilots = nullptr;
    uint32_t buckets = 0;
    uint32_t slots = 0;
    uint64_t multiplier = 0;

    uint32_t Bucket(uint64_t key) const {
      return Reduce(static_cast<uint32_t>((key * (std::rotl(multiplier, 32) | 1)) >> 32), buckets);
    }
    uint32_t Slot(uint64_t key, uint8_t pilot) const {
      return Reduce(static_cast<uint32_t>(((key ^ (pilot * 0x9e3779b97f4a7c15)) * multiplier) >> 32), slots);
    }
    uint32_t Slot(uint64_t key) const { return Slot(key, pilots[Bucket(key)]); }
  };

  // `keys` must be distinct and fewer than 2^31. There is always at least one bucket and one slot.
  explicit PerfectHash(std::span<const uint64_t> keys = {}, uint64_t seed = RandomSeed());

  Function function() const {
    return {pilots_.data(), static_cast<uint32_t>(pilots_.size()), slots_, multiplier_};
  }
  std::span<const uint8_t> pilots() const { return pilots_; }
  uint32_t slots() const { return slots_; }

 private:
  std::vector<uint8_t> pilots_;
  uint32_t slots_ = 0;
  uint64_t multiplier_ = 0;
};

}  // namespace sheaf
