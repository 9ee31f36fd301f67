#include "control/placement.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

TEST(Placement, ContainersOnOneKernelTakeOneSeatOfAShard) {
  Catalog catalog;
  catalog.replica_count = 3;
  catalog.replicas = {{"", "", ""}};
  const auto join = [&](const std::string& name, const std::string& boot) {
    catalog.members[name].node = {.info = {.name = name}, .machine = name, .boot = boot};
    return FillVacancies(catalog, [](const std::string&) { return true; });
  };
  EXPECT_EQ(join("a", "one"), 2);
  EXPECT_EQ(join("b", "one"), 2);
  EXPECT_EQ(join("configured", ""), 1);
  EXPECT_EQ(join("also configured", ""), 0);
}

TEST(SafeToStop, WaitsForAnOpenDraftThatTheNodeHoldsRowsOf) {
  TestCluster cluster;
  cluster.AddNode("spare");
  cluster.Run(1s);
  const auto is_safe = [&](const std::string& name) {
    return cluster.Call<StopVerdict>(kCheckStop, CheckStop{{name}})->safe;
  };
  const DraftRef draft = *cluster.Write(TestCluster::Replace("open"));
  EXPECT_FALSE(is_safe("s0r0"));
  EXPECT_TRUE(is_safe("spare"));
  ASSERT_THAT(cluster.Commit(draft), IsVersion(1));
  EXPECT_TRUE(is_safe("s0r0"));
}

}  // namespace
}  // namespace sheaf
