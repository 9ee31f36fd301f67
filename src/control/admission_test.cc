#include "control/admission.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

Traffic Sample(uint64_t requests, uint64_t ids_of_a, uint64_t ids_of_b) {
  return {.requests = requests, .ids = {{"a", requests * ids_of_a}, {"b", requests * ids_of_b}}};
}

TEST(Admission, LanesAreRememberedOnlyOnceTheirVersionIsCurrent) {
  TestCluster cluster;
  BeginDraft request = TestCluster::Replace("cancelled");
  request.lanes = 2;
  request.traffic = Sample(1000, 5, 5);
  ASSERT_TRUE(cluster.Call<DraftStatus>(kCancelDraft, *cluster.Write(request)).ok());
  request.hold = true;
  ASSERT_THAT(cluster.Publish(request), IsVersion(1));
  EXPECT_EQ(cluster.Saved().default_model.fixed_lanes, 0);
  EXPECT_EQ(cluster.Saved().default_model.traffic.requests, 0);
  ASSERT_THAT(cluster.Publish({.key = "promote", .kind = DraftKind::kPromotion, .rollback_to = 1}),
              IsVersion(2));
  EXPECT_EQ(cluster.Saved().default_model.fixed_lanes, 2);
  EXPECT_EQ(cluster.Saved().default_model.traffic.requests, 1000);
}

// A cluster of the tables "a" and "b", with one router.
class PlanningTrafficTest : public testing::Test {
 protected:
  void Show(const Traffic& seen) {
    cluster_.router_version = std::numeric_limits<uint64_t>::max();
    cluster_.router_traffic = seen;
    cluster_.Run(100ms);
  }

  // Whether a publish of both tables is planned for what the router has seen.
  bool PublishFollows(const Traffic& seen) {
    Show(seen);
    const Traffic before = cluster_.Saved().default_model.traffic;
    ++version_;
    EXPECT_THAT(cluster_.Publish(TestCluster::Replace(Cat(version_), {"a", "b"})), IsVersion(version_));
    const Traffic after = cluster_.Saved().default_model.traffic;
    EXPECT_TRUE(after.fields() == seen.fields() || after.fields() == before.fields());
    return after.fields() == seen.fields();
  }

  TestCluster cluster_;
  uint64_t version_ = 0;
};

TEST_F(PlanningTrafficTest, APublishFollowsTrafficThatDrifts) {
  ASSERT_TRUE(PublishFollows(Sample(8000, 100, 10)));
  EXPECT_TRUE(PublishFollows(Sample(5000, 80, 30)));
  EXPECT_TRUE(PublishFollows(Sample(5000, 60, 60)));
}

TEST_F(PlanningTrafficTest, APublishIgnoresAFewLookupsAndAnOddNight) {
  ASSERT_TRUE(PublishFollows(Sample(8000, 100, 10)));
  EXPECT_FALSE(PublishFollows(Sample(50, 100, 10)));
  EXPECT_FALSE(PublishFollows(Sample(9000, 1, 0)));
  EXPECT_FALSE(PublishFollows(Sample(9000, 100, 5000)));
}

TEST_F(PlanningTrafficTest, RealTrafficReplacesATestThatCameFirst) {
  ASSERT_TRUE(PublishFollows(Sample(50, 0, 1)));
  EXPECT_TRUE(PublishFollows(Sample(8000, 100, 10)));
}

TEST_F(PlanningTrafficTest, ARebalanceTakesWhateverTheRoutersHaveSeen) {
  ASSERT_TRUE(PublishFollows(Sample(8000, 100, 10)));
  Show(Sample(50, 1, 200));
  BeginDraft rebalance;
  rebalance.key = "rebalance";
  rebalance.kind = DraftKind::kRebalance;
  ASSERT_THAT(cluster_.Publish(rebalance), IsVersion(2));
  EXPECT_EQ(cluster_.Saved().default_model.traffic.requests, 50);
}

}  // namespace
}  // namespace sheaf
