#include "cache/hot_cache.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// The ID equal to the salt has the key 0, which is what fresh memory holds.
TEST(HotCache, HoldsOnlyWhatWasPutEvenForTheIdWhoseKeyIsZero) {
  const Manifest manifest{.tables = {{.name = "t", .shape = {4, ElementType::kUint8}}}};
  const uint64_t zero_key = TableSalt("t");
  const std::unique_ptr<HotCache> cache = *HotCache::Reserve(manifest, {{1, 2, 3, zero_key}});
  cache->Put(0, 1, {RowStatus::kFound, AsBytes("abcd")});
  cache->Put(0, 2, {RowStatus::kMissing, AsBytes({"\0\0\0\0", 4})});

  const HotCache::Entry none{RowStatus::kUnavailable, {}};
  EXPECT_EQ(AsText(cache->Find(0, 1).value_or(none).row), "abcd");
  EXPECT_EQ(cache->Find(0, 2).value_or(none).status, RowStatus::kMissing);
  EXPECT_FALSE(cache->Find(0, zero_key));
  for (uint64_t id = 3; id < 10'000; ++id) ASSERT_FALSE(cache->Find(0, id));
}

}  // namespace
}  // namespace sheaf
