#include "engine/cluster_judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sheaf {
namespace {

using ::testing::HasSubstr;

constexpr Uid kOld{1, 1};
constexpr Uid kNew{2, 2};

View ViewOf(Uid cluster, uint64_t sequence) { return {.cluster = cluster, .revision = {1, sequence}}; }

TEST(FirstViews, ARouterThatOutlivedItsClusterDoesNotCountBesideASeed) {
  FirstViews views;
  views.Add("router", Source::kRouter, ViewOf(kOld, 9));
  views.Add("seed-1", Source::kNode, ViewOf(kNew, 1));
  views.Add("seed-2", Source::kNode, ViewOf(kNew, 2));
  EXPECT_EQ(*views.Decide(), ViewOf(kNew, 2));
  views.Add("router", Source::kRouter, ViewOf(kOld, 9));
  EXPECT_EQ(views.Decide()->cluster, kOld);
}

TEST(FirstViews, SeedsThatDisagreeAreAnErrorThatNamesBoth) {
  FirstViews views;
  views.Add("seed-1", Source::kNode, ViewOf(kOld, 1));
  views.Add("seed-2", Source::kNode, ViewOf(kNew, 2));
  EXPECT_THAT(views.Decide().status().message(), AllOf(HasSubstr("seed-1"), HasSubstr("seed-2")));
}

TEST(RollCall, AClusterHasASuccessorOnlyIfNoneOfItAnswersAndTheStrangersAgree) {
  const ClusterId own{"ads", kOld};
  RollCall roll_call;
  EXPECT_TRUE(roll_call.Outage(own).ok()) << "silence alone proves nothing";
  roll_call.OnStranger(Source::kNode, {"ads", kNew});
  EXPECT_THAT(roll_call.Outage(own).message(), HasSubstr("is gone"));
  EXPECT_FALSE(roll_call.Successor(own, /*has_controllers=*/true));
  roll_call.OnStranger(Source::kController, {"ads", kNew});
  EXPECT_EQ(roll_call.Successor(own, /*has_controllers=*/true), (ClusterId{"ads", kNew}));
  EXPECT_FALSE(roll_call.Successor({"search", kOld}, /*has_controllers=*/true));

  RollCall divided = roll_call;
  divided.OnStranger(Source::kNode, {"ads", {3, 3}});
  EXPECT_FALSE(divided.Successor(own, /*has_controllers=*/true));
  roll_call.OnOwn();
  EXPECT_TRUE(roll_call.Outage(own).ok());
  EXPECT_FALSE(roll_call.Successor(own, /*has_controllers=*/true));
}

}  // namespace
}  // namespace sheaf
