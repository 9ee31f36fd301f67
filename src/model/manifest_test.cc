#include "model/manifest.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// A plan as release 0.1.0 knows it.
struct FirstPlan {
  uint32_t shards = 1;
  uint32_t lanes = 1;
  SHEAF_FIELDS(shards, lanes)
};

TEST(PlanTest, IsReadAsTheFirstReleaseStoredIt) {
  EXPECT_EQ(*Decode<Plan>(Encode(FirstPlan{180, 4})), (Plan{180, 4, 0}));
}

TEST(PlanTest, TheFirstReleaseReadsItUnlessItIsSplitAndThenRefusesIt) {
  const auto as_first_release_reads = [](Plan plan) {
    const FirstPlan read = *Decode<FirstPlan>(Encode(plan));
    return Plan{read.shards, read.lanes};
  };
  EXPECT_EQ(as_first_release_reads({180, 4}), (Plan{180, 4}));
  EXPECT_FALSE(ValidatePlan(as_first_release_reads({60, 5, 30})).ok());
  EXPECT_EQ(*Decode<Plan>(Encode(Plan{60, 5, 30})), (Plan{60, 5, 30}));
}

TEST(PlanTest, ASplitPlanLeavesNoShardOver) {
  EXPECT_TRUE(ValidatePlan({60, 5, 30}).ok());
  for (const uint32_t wide_shards : {29, 58, 60, 65}) EXPECT_FALSE(ValidatePlan({60, 5, wide_shards}).ok());
}

TEST(PlacementTest, ASplitPlanHasItsLanesFirstAndItsWideShardsLast) {
  const Plan plan{.shards = 7, .lanes = 2, .wide_shards = 3};
  const auto copies_on_shards = [&](bool laned) {
    const Placement placement(plan, {.name = "t", .laned = laned});
    std::string copies(plan.shards, '-');
    for (uint64_t id = 0; id < 100; ++id) {
      for (uint32_t copy = 0; copy < placement.copies(); ++copy)
        copies.at(placement.ShardOf(id, copy)) = static_cast<char>('0' + copy);
    }
    for (uint32_t shard = 0; shard < plan.shards; ++shard) {
      const std::optional<uint32_t> copy = placement.CopyOn(shard);
      EXPECT_EQ(copy ? static_cast<char>('0' + *copy) : '-', copies[shard]);
    }
    return copies;
  };
  EXPECT_EQ(copies_on_shards(true), "0011---");
  EXPECT_EQ(copies_on_shards(false), "----000");
}

TEST(ManifestTest, ABatchCallsOneLaneAndTheShardsOfTheWideTables) {
  const TableEntry wide;
  const TableEntry laned{.laned = true};
  EXPECT_EQ((Manifest{.plan = {60, 5, 30}, .tables = {wide, laned}}).BatchShards(), 36);
  EXPECT_EQ((Manifest{.plan = {60, 5, 30}, .tables = {wide}}).BatchShards(), 30);
  EXPECT_EQ((Manifest{.plan = {60, 4}, .tables = {wide, laned}}).BatchShards(), 60);
  EXPECT_EQ((Manifest{.plan = {60, 4}, .tables = {laned}}).BatchShards(), 15);
}

}  // namespace
}  // namespace sheaf
