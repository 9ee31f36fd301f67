#include "base/perfect_hash.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

void ExpectDistinctSlots(const std::vector<uint64_t>& keys) {
  const PerfectHash hash(keys, /*seed=*/keys.size());
  std::vector<bool> used(hash.slots());
  for (const uint64_t key : keys) {
    const uint32_t slot = hash.function().Slot(key);
    ASSERT_LT(slot, hash.slots());
    ASSERT_FALSE(used[slot]);
    used[slot] = true;
  }
  if (keys.size() >= 10'000) {
    EXPECT_LT(hash.slots(), keys.size() * 104 / 100);
  }
}

TEST(PerfectHash, GivesEachKeyItsOwnSlotAtEverySmallSize) {
  std::vector<uint64_t> keys;
  for (uint64_t size = 0; size < 600; ++size) {
    ExpectDistinctSlots(keys);
    keys.push_back(Mix(size));
  }
}

TEST(PerfectHash, TakesKeysThatAgreeInMostOfTheirBits) {
  for (int shift = 0; shift <= 52; shift += 4) {
    std::vector<uint64_t> keys;
    for (uint64_t i = 0; i < 4000; ++i) keys.push_back(i << shift);
    ExpectDistinctSlots(keys);
  }
}

TEST(PerfectHash, DrawsItsOwnFunctionEachTime) {
  EXPECT_NE(PerfectHash().function().multiplier, PerfectHash().function().multiplier);
}

TEST(PerfectHash, StaysCompactOnTheKeysOfOneShard) {
  std::vector<uint64_t> keys;
  for (uint64_t id = 0; keys.size() < 100'000; ++id) {
    if (Reduce(Mix(id) >> 32, 60) == 17) keys.push_back(Mix(id));
  }
  ExpectDistinctSlots(keys);
}

}  // namespace
}  // namespace sheaf
