#include "view/cluster_judge.h"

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

const ClusterId kOriginal{"ads", kOld};
const ClusterId kChild{"ads", kNew, {kOld}};
const ClusterId kGrandchild{"ads", {3, 3}, {kOld, kNew}};
const ClusterId kSecondChild{"ads", {4, 4}, {kOld}};

View ViewOf(const ClusterId& cluster) {
  return {.cluster = cluster.founding, .ancestors = cluster.ancestors};
}

RollCall Hearing(const std::vector<ClusterId>& sure, const std::vector<ClusterId>& in_doubt = {}) {
  RollCall roll_call;
  for (const ClusterId& cluster : sure) roll_call.OnStranger(Source::kNode, cluster);
  for (const ClusterId& cluster : in_doubt) roll_call.OnStranger(Source::kNode, cluster, /*in_doubt=*/true);
  return roll_call;
}

TEST(FirstViews, ARestoredClusterPrevailsOverItsAncestors) {
  for (const Source source : {Source::kNode, Source::kRouter}) {
    FirstViews views;
    views.Add("seed-1", Source::kNode, ViewOf(kOld, 9));
    views.Add("seed-2", source, ViewOf(kGrandchild));
    views.Add("seed-3", Source::kNode, ViewOf(kChild));
    EXPECT_EQ(*views.Decide(), ViewOf(kGrandchild));
  }
}

TEST(FirstViews, ButNotOverOneThatStillHasALeaderOrALease) {
  for (const Source source : {Source::kNode, Source::kController}) {
    FirstViews views;
    views.Add("live", source, ViewOf(kOld, 9), "", /*has_lease=*/source == Source::kNode);
    views.Add("rehearsal", Source::kNode, ViewOf(kChild), "", /*has_lease=*/true);
    EXPECT_THAT(views.Decide().status().message(), HasSubstr("disagree"));
  }
}

TEST(FirstViews, SoDoesOneThatHasOnlyGreetedUnlessTheOldIsVouchedFor) {
  for (const Source source : {Source::kNode, Source::kRouter}) {
    FirstViews views;
    views.OnHello("restored", kGrandchild);
    for (const bool has_lease : {false, false, true}) {
      for (const char* old : {"old-1", "old-2"}) views.Add(old, source, ViewOf(kChild), "", has_lease);
      EXPECT_EQ(views.NeedsSecondOpinion(), !has_lease);
      EXPECT_EQ(views.Decide().ok(), has_lease);
    }
  }
}

TEST(FirstViews, AnotherRestoresGreetingRulesOutOnlyARoutersWord) {
  for (const Source source : {Source::kNode, Source::kRouter}) {
    FirstViews views;
    views.OnHello("second", kSecondChild);
    views.Add("first", source, ViewOf(kChild));
    EXPECT_EQ(views.Decide().ok(), source == Source::kNode);
  }
}

TEST(FirstViews, TheGreetingOfAnAncestorAStrangerOrABlankNodeRulesOutNothing) {
  for (const ClusterId& other : {kOriginal, kChild, ClusterId{"ads", {9, 9}}, ClusterId{"ads"}}) {
    FirstViews views;
    views.OnHello("other", other);
    views.Add("router", Source::kRouter, ViewOf(kChild));
    EXPECT_TRUE(views.Decide().ok());
  }
}

TEST(FirstViews, RoutersAloneNeedASecondOpinionIfAllAreInDoubt) {
  FirstViews views;
  views.Add("router-1", Source::kRouter, ViewOf(kOld, 1));
  EXPECT_TRUE(views.NeedsSecondOpinion());
  views.Add("router-2", Source::kRouter, ViewOf(kOld, 1), "", /*has_lease=*/true);
  EXPECT_FALSE(views.NeedsSecondOpinion());
}

TEST(FirstViews, ALeaderWithProofDecidesBetweenSeeds) {
  for (const bool has_proof : {false, true}) {
    FirstViews views;
    views.Add("leader", Source::kController, ViewOf(kOld, 1), "", has_proof);
    views.Add("seed-1", Source::kNode, ViewOf(kOld, 1));
    views.Add("seed-2", Source::kNode, ViewOf(kNew, 2));
    const Result<View> view = views.Decide();
    EXPECT_EQ(view.ok() ? view->cluster : Uid(), has_proof ? kOld : Uid());
  }
}

TEST(FirstViews, TwoRestoresOfOneClusterDisagree) {
  FirstViews views;
  views.Add("seed-1", Source::kNode, ViewOf(kChild));
  views.Add("seed-2", Source::kNode, ViewOf(kSecondChild));
  EXPECT_THAT(views.Decide().status().message(), HasSubstr("disagree"));
}

TEST(RollCall, ADescendantIsFollowedOnAnyServersWordOnceNoneOfItsOwnAnswers) {
  for (const ClusterId& descendant : {kChild, kGrandchild}) {
    for (const Source source : {Source::kNode, Source::kRouter}) {
      RollCall roll_call;
      roll_call.OnStranger(source, descendant, /*in_doubt=*/true);
      EXPECT_EQ(roll_call.Heir(kOriginal), descendant);
      roll_call.OnOwn();
      EXPECT_FALSE(roll_call.Heir(kOriginal));
    }
  }
  EXPECT_EQ(Hearing({kChild}, {kGrandchild}).Heir(kOriginal), kGrandchild);
}

TEST(RollCall, OneNodeOfThreeDoesNotShowThatItsClusterHasTakenOver) {
  for (const Source second : {Source::kNode, Source::kRouter, Source::kController}) {
    RollCall roll_call;
    for (int refusal = 0; refusal < 2; ++refusal) roll_call.OnStranger(Source::kNode, kChild, false, "first");
    EXPECT_FALSE(roll_call.HasTakenOver(kChild, 3));
    roll_call.OnStranger(second, kChild, false, "second");
    EXPECT_TRUE(roll_call.HasTakenOver(kChild, 3));
  }
}

TEST(RollCall, AnotherRestoreOfTheSameOriginIsFollowedUnlessItIsInDoubt) {
  for (const ClusterId& own : {kChild, kGrandchild}) {
    EXPECT_EQ(Hearing({kSecondChild}).Heir(own), kSecondChild);
    EXPECT_FALSE(Hearing({}, {kSecondChild}).Heir(own));
  }
  EXPECT_EQ(Hearing({kSecondChild}, {kChild}).Heir(kOriginal), kSecondChild);
  EXPECT_FALSE(Hearing({kSecondChild, kChild}).Heir(kOriginal));
}

TEST(RollCall, NeitherAnAncestorNorAStrangerIsAnHeir) {
  EXPECT_FALSE(Hearing({kOriginal, kChild}).Heir(kGrandchild));
  EXPECT_FALSE(Hearing({{"ads", kNew}}).Heir(kOriginal));
  EXPECT_FALSE(Hearing({{"search", kNew, {kOld}}}).Heir(kOriginal));
}

TEST(RollCall, ARouterReturnsToAnAncestorOnlyOnAControllersWord) {
  RollCall roll_call = Hearing({kOriginal});
  EXPECT_FALSE(roll_call.Successor(kChild, /*has_controllers=*/false));
  roll_call.OnStranger(Source::kController, kOriginal);
  EXPECT_EQ(roll_call.Successor(kChild, /*has_controllers=*/true), kOriginal);
}

TEST(FirstViews, TwoSeedsNeedASecondOpinionIfAnyServerContradictsThem) {
  for (const Source source : {Source::kNode, Source::kRouter}) {
    FirstViews views;
    for (const char* seed : {"seed-1", "seed-2"}) views.Add(seed, Source::kNode, ViewOf(kNew, 1));
    EXPECT_FALSE(views.NeedsSecondOpinion());
    views.Add("live", source, ViewOf(kOld, 1));
    EXPECT_TRUE(views.NeedsSecondOpinion());
  }
}

TEST(FirstViews, OneNodeAtTwoAddressesIsNoSecondOpinion) {
  FirstViews views;
  views.Add("seeds:1", Source::kNode, ViewOf(kOld, 1), "a");
  views.Add("127.0.0.1:1", Source::kNode, ViewOf(kOld, 1), "a");
  EXPECT_TRUE(views.RestsOnOneNode());
  views.Add("127.0.0.2:1", Source::kNode, ViewOf(kOld, 1), "b");
  EXPECT_FALSE(views.RestsOnOneNode());
}

}  // namespace
}  // namespace sheaf
