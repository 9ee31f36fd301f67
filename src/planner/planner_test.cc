#include "planner/planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

namespace sheaf {
namespace {

struct Workload {
  std::vector<TableEntry> tables;
  Traffic traffic{.requests = 1};

  Workload& Add(int count, uint64_t rows, uint64_t ids_per_request, uint32_t dim = 32) {
    for (int i = 0; i < count; ++i) {
      tables.push_back(
          {.name = Cat("t", tables.size()), .shape = {dim, ElementType::kFloat16}, .rows = rows});
      traffic.ids[tables.back().name] = ids_per_request;
    }
    return *this;
  }

  PlannedPlacement Planned(const PlannerOptions& options) const {
    return *PlanPlacement(tables, traffic, options);
  }
};

Workload Kestrel() {
  return Workload().Add(5, 2'800'000, 4).Add(10, 450'000, 150).Add(15, 97'000, 140).Add(10, 4'500, 38);
}
Workload Flat() { return Workload().Add(40, 500'000, 100); }

int64_t LanedCount(const PlannedPlacement& planned) {
  return std::ranges::count(planned.tables, true, &TableEntry::laned);
}

double MaxOverMean(const std::vector<double>& values) {
  return std::ranges::max(values) * static_cast<double>(values.size()) /
         std::reduce(values.begin(), values.end());
}

// Sends random requests through the real hash, lane by lane.
PlanEstimate Simulate(const PlannedPlacement& planned, const Traffic& traffic) {
  constexpr uint32_t kRequests = 200;
  Random random(1);
  std::vector<double> served(planned.plan.shards);
  PlanEstimate seen;
  for (uint32_t request = 0; request < kRequests; ++request) {
    std::vector<bool> touched(planned.plan.shards);
    for (const TableEntry& table : planned.tables) {
      const Placement placement(planned.plan, table);
      for (uint64_t i = traffic.ids.at(table.name); i > 0; --i) {
        const uint32_t shard = placement.ShardOf(random.Next(), request % placement.copies());
        touched[shard] = true;
        ++served[shard];
      }
    }
    seen.fanout += static_cast<double>(std::count(touched.begin(), touched.end(), true)) / kRequests;
  }
  seen.busiest_shard_ratio = MaxOverMean(served);
  return seen;
}

TEST(PlannerTest, KestrelOn180ShardsReachesTheTargetWithFourLanes) {
  const PlannedPlacement planned = Kestrel().Planned({.shards = 180});
  EXPECT_EQ(planned.plan, (Plan{180, 4}));
  EXPECT_EQ(LanedCount(planned), 35);
  EXPECT_NEAR(planned.estimate.fanout, 59.2, 0.1);
  EXPECT_NEAR(planned.estimate.largest_shard_ratio, 1.9, 1e-9);
  EXPECT_EQ(planned.estimate.stored_bytes, uint64_t{38'000'000} * 72);
}

TEST(PlannerTest, EstimatesAgreeWithTheRealHash) {
  for (const PlannerOptions& options :
       {PlannerOptions{.shards = 180}, PlannerOptions{.shards = 61, .lanes = 4}}) {
    const PlannedPlacement planned = Kestrel().Planned(options);
    const PlanEstimate seen = Simulate(planned, Kestrel().traffic);
    EXPECT_NEAR(seen.fanout, planned.estimate.fanout, 0.5);
    EXPECT_NEAR(seen.busiest_shard_ratio, planned.estimate.busiest_shard_ratio, 0.06);
  }
}

TEST(PlannerTest, NoShardIsFilledPastTheBudgetByUnevenHashing) {
  const PlannedPlacement planned = Workload().Add(40, 2'000, 100).Planned({.shards = 60, .lanes = 2});
  std::vector<double> stored(60);
  for (const TableEntry& table : planned.tables) {
    const Placement placement(planned.plan, table);
    for (uint64_t id = 0; id < table.rows; ++id) {
      for (uint32_t copy = 0; copy < placement.copies(); ++copy) ++stored[placement.ShardOf(id, copy)];
    }
  }
  EXPECT_GT(LanedCount(planned), 30);
  EXPECT_LE(std::ranges::max(stored), 2.0 * 40 * 2'000 / 60);
}

TEST(PlannerTest, SpendsNoMemoryWhenTheFanoutIsAlreadyLow) {
  const PlannedPlacement planned = Kestrel().Planned({.shards = 60});
  EXPECT_EQ(planned.plan, (Plan{60, 1}));
  EXPECT_EQ(LanedCount(planned), 0);
}

TEST(PlannerTest, FlatTrafficStaysWideUntilTheBudgetBuysEnough) {
  EXPECT_EQ(Flat().Planned({.shards = 180}).plan.lanes, 1);
  EXPECT_NEAR(Flat().Planned({.shards = 180, .memory_factor = 2.1}).estimate.fanout, 90, 0.1);
  EXPECT_EQ(Flat().Planned({.shards = 180, .memory_factor = 3.1}).plan.lanes, 3);
}

TEST(PlannerTest, WithoutTrafficEveryTableIsWideUnlessLanesAreAskedFor) {
  Workload workload = Kestrel();
  workload.traffic = {};
  EXPECT_EQ(workload.Planned({.shards = 180}).plan.lanes, 1);
  EXPECT_EQ(LanedCount(workload.Planned({.shards = 180, .lanes = 4})), 35);
}

TEST(PlannerTest, UnreadTablesAndTablesOfUnknownSizeStayWide) {
  const PlannedPlacement planned = Workload()
                                       .Add(1, 10'000'000, 0)
                                       .Add(1, 0, 50)
                                       .Add(1, 100, 0)
                                       .Add(1, 1000, 500)
                                       .Planned({.shards = 8, .lanes = 2});
  EXPECT_EQ(LanedCount(planned), 1);
  EXPECT_TRUE(planned.tables[3].laned);
}

TEST(PlannerTest, TheBudgetCountsBytesAsWellAsRows) {
  const Workload workload = Workload().Add(1, 10'000'000, 1, /*dim=*/4).Add(1, 100'000, 4000, /*dim=*/4096);
  EXPECT_EQ(LanedCount(workload.Planned({.shards = 180, .lanes = 4})), 0);
}

TEST(PlannerTest, RefusesImpossibleOptions) {
  EXPECT_FALSE(PlanPlacement({}, {}, {.shards = 0}).ok());
  EXPECT_FALSE(PlanPlacement({}, {}, {.shards = 4, .lanes = 5}).ok());
  EXPECT_FALSE(PlanPlacement({}, {}, {.shards = 4, .memory_factor = 0.5}).ok());
  EXPECT_TRUE(PlanPlacement({}, {}, {.shards = 1}).ok());
}

}  // namespace
}  // namespace sheaf
