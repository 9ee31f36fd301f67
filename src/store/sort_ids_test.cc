#include "store/sort_ids.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace sheaf {
namespace {

TEST(SortIds, AgreesWithTheLibraryOnEvenAndSkewedIds) {
  Random random(1);
  for (const size_t count : {0, 1, 2, 23, 24, 300, 50'000}) {
    for (const uint32_t skew : {1, 8, 64}) {
      std::vector<uint64_t> ids(count);
      for (uint64_t& id : ids) id = random.Next() >> random.Below(skew);
      std::vector<uint64_t> expected = ids;
      std::ranges::sort(expected);
      SortIds(ids);
      EXPECT_EQ(ids, expected);
    }
  }
}

}  // namespace
}  // namespace sheaf
