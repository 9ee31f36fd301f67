#include "control/retention.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

TEST(Retention, APublishThatChangesNoRowLeavesTheWayBack) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("good")), IsVersion(1));
  cluster.checksum_of_next_table = 7;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("bad")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("bad again")), IsVersion(3));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 3));

  // The same bytes under another type are other rows.
  BeginDraft retyped = TestCluster::Replace("retyped");
  retyped.tables[0].shape = {8, ElementType::kFloat16};
  retyped.allow_reshape = true;
  ASSERT_THAT(cluster.Publish(retyped), IsVersion(4));
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(3, 4));
}

TEST(Retention, OnlyAnAdministratorLowersTheCount) {
  TestCluster cluster;
  cluster.options.keep_contents = 4;
  cluster.Elect();
  for (int version = 1; version <= 5; ++version)
    ASSERT_THAT(cluster.Publish(TestCluster::Replace(Cat(version))), IsVersion(version));
  EXPECT_THAT(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{3}),
              FailsWith(Code::kConflict, "keep_versions = 4"));

  cluster.options.keep_contents = 2;
  cluster.Elect();
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions())->count, 4);

  ASSERT_TRUE(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{3}).ok());
  cluster.Run(15s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(3, 4, 5));
}

}  // namespace
}  // namespace sheaf
