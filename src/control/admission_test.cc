// What follows a split plan.
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Plan kSplit{.shards = 6, .lanes = 3, .wide_shards = 3};

class SplitPlan : public ::testing::Test {
 protected:
  SplitPlan() {
    EXPECT_THAT(Replace("hot", 10'000), IsVersion(1));
    EXPECT_THAT(Replace("huge", 1'000'000), IsVersion(2));
  }

  Result<uint64_t> Replace(const std::string& table, uint64_t rows) {
    cluster_.rows_in_next_table = rows;
    return cluster_.Publish(TestCluster::Replace(Cat(table, rows), {table}));
  }

  static BeginDraft Split() {
    BeginDraft rebalance = TestCluster::Rebalance("split");
    rebalance.traffic = {1, {{"hot", 60}, {"huge", 40}}};
    return rebalance;
  }

  TestCluster cluster_{kSplit.shards};
};

TEST_F(SplitPlan, HoldsALaterTableOfAnySizeWithinTheBudget) {
  ASSERT_THAT(cluster_.Publish(Split()), IsVersion(3));
  ASSERT_THAT(Replace("added", 1'000'000'000), IsVersion(4));
  EXPECT_EQ(cluster_.Saved().Current()->manifest.plan, kSplit);
  EXPECT_THAT(cluster_.GetStatus().warnings, IsEmpty());
}

TEST_F(SplitPlan, WarnsOnceALanedTableHasOutgrownIt) {
  ASSERT_THAT(cluster_.Publish(Split()), IsVersion(3));
  ASSERT_THAT(Replace("hot", 1'000'000), IsVersion(4));
  EXPECT_THAT(cluster_.GetStatus().warnings, ElementsAre(HasSubstr("over 2 times their even share")));
  ASSERT_THAT(cluster_.Publish(TestCluster::Rebalance("anew")), IsVersion(5));
  EXPECT_THAT(cluster_.GetStatus().warnings, IsEmpty());
}

TEST_F(SplitPlan, WarnsOnceItsLanesAreEmpty) {
  ASSERT_THAT(cluster_.Publish(Split()), IsVersion(3));
  ASSERT_THAT(cluster_.Publish({.key = "drop", .tables = {{"hot", ChangeKind::kDrop}}, .parts = 0}),
              IsVersion(4));
  EXPECT_THAT(cluster_.GetStatus().warnings, ElementsAre(HasSubstr("3 shards hold no table")));
}

TEST_F(SplitPlan, IsNamedAsACauseOfAMemoryShortfall) {
  cluster_.nodes["s5r0"].refusal = {Code::kNoSpace, "short by 7 MB"};
  EXPECT_THAT(cluster_.Publish(Split()),
              FailsWith(Code::kNoSpace, "wide tables on 3 of 6 shards: --lanes 1"));
}

TEST_F(SplitPlan, RefusesAWideTableThatWasPlacedBeforeARollbackToAnotherPlan) {
  ASSERT_THAT(cluster_.Publish(Split()), IsVersion(3));
  const Result<DraftRef> draft = cluster_.Write(TestCluster::Replace("late", {"added"}));
  ASSERT_TRUE(draft.ok());
  ASSERT_THAT(cluster_.Publish(TestCluster::Rollback("back", 2)), IsVersion(4));
  EXPECT_THAT(cluster_.Commit(*draft), FailsWith(Code::kConflict, "plan changed"));
}

}  // namespace
}  // namespace sheaf
