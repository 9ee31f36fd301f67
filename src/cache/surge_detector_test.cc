#include "cache/surge_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

constexpr uint64_t kFirstSurging = 1'000'000'000;

// Lookups of 4,000 IDs that follow a power law, but for the `surging` ones that are in each.
class SurgeDetectorTest : public testing::Test {
 protected:
  // How many new lists they caused.
  int Feed(int lookups, size_t surging) {
    int lists = 0;
    std::vector<uint64_t> ids(4000);
    for (int lookup = 0; lookup < lookups; ++lookup) {
      for (size_t i = 0; i < ids.size(); ++i)
        ids[i] =
            i < surging ? kFirstSurging + i : static_cast<uint64_t>(1e6 * std::pow(random_.Fraction(), 5));
      if (std::optional<HotList> list = detector_.Observe(LookupSample::Of({"t"}, {4000}, ids))) {
        last_ = *std::move(list);
        ++lists;
      }
    }
    return lists;
  }
  size_t ListedSurging() const {
    return std::ranges::count_if(last_.ids, [](uint64_t id) { return id >= kFirstSurging; });
  }

  Random random_{1};
  SurgeDetector detector_{2};
  HotList last_;
};

TEST_F(SurgeDetectorTest, SteadyTrafficMakesOneListOnly) { EXPECT_EQ(Feed(2000, 0), 1); }

TEST_F(SurgeDetectorTest, ASurgeIsListedWithinTwoWindowsWheneverItBeginsAndLeavesWhenItEnds) {
  for (int offset = 0; offset < 12; ++offset) {
    Feed(49, 0);
    EXPECT_EQ(ListedSurging(), 0);
    Feed(24, 500);
    EXPECT_GE(ListedSurging(), 495) << offset;
    EXPECT_EQ(Feed(120, 500), 0);
  }
}

}  // namespace
}  // namespace sheaf
