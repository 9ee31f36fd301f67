#include "router/lease.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

class LeaseTest : public testing::Test {
 protected:
  void Beat(int times, bool caught_up) {
    for (int i = 0; i < times; ++i) {
      lease_.OnHeard(now_ += 1s);
      if (caught_up) lease_.OnCaughtUp(now_);
    }
  }

  Time now_;
  Lease lease_;
};

TEST_F(LeaseTest, ItEndsBeforeTheLeaderStopsWaitingForTheRouter) {
  EXPECT_FALSE(lease_.Holds(now_));
  Beat(2, /*caught_up=*/true);
  lease_.OnCaughtUp(now_ + 1s);
  EXPECT_TRUE(lease_.Holds(now_ + 1s));
  EXPECT_FALSE(lease_.Holds(now_ + kRouterLease));
}

TEST_F(LeaseTest, ItOutlastsACutOverButNotALongLag) {
  Beat(2, /*caught_up=*/true);
  Beat(9, /*caught_up=*/false);
  EXPECT_TRUE(lease_.Holds(now_));
  Beat(1, /*caught_up=*/false);
  EXPECT_FALSE(lease_.Holds(now_));
}

TEST_F(LeaseTest, AfterALapseTheRouterMustCatchUpAgain) {
  Beat(2, /*caught_up=*/true);
  now_ += kRouterLease;
  Beat(1, /*caught_up=*/true);
  Beat(2, /*caught_up=*/false);
  EXPECT_FALSE(lease_.Holds(now_));
  Beat(1, /*caught_up=*/true);
  EXPECT_TRUE(lease_.Holds(now_));
}

}  // namespace
}  // namespace sheaf
