// Keeps the memory for a job's IDs within bounds: it goes over them several times, and takes a share each
// time.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/hash.h"

namespace sheaf {

class IdShare {
 public:
  static constexpr uint32_t kMostShares = 16;

  // The first of as many shares as bring `bytes` down to `budget_bytes`. `seed` is unknown to whoever chooses
  // IDs.
  IdShare(uint64_t bytes, uint64_t budget_bytes, uint64_t seed)
      : count_(static_cast<uint32_t>(std::min<uint64_t>(bytes / budget_bytes + 1, kMostShares))),
        seed_(Mix(~seed)) {}

  bool Has(uint64_t id) const {
    return count_ == 1 || Reduce(static_cast<uint32_t>(Mix(id ^ seed_)), count_) == number_;
  }

  // The most that one share has of so many different IDs, with a margin of at least 16 standard deviations.
  uint64_t MostOf(uint64_t ids) const { return std::min(ids, ids / count_ * 65 / 64 + 4096); }

  uint32_t count() const { return count_; }
  bool is_last() const { return number_ + 1 == count_; }

  // Moves to the next share. Returns false if there is none.
  bool Next() { return ++number_ < count_; }

 private:
  uint32_t number_ = 0;
  uint32_t count_;
  uint64_t seed_;
};

}  // namespace sheaf
