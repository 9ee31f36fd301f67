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

// Sends batches of random requests through the real hash, lane by lane.
PlanEstimate Simulate(const PlannedPlacement& planned, const Traffic& traffic) {
  constexpr uint32_t kBatches = 20;
  Random random(1);
  std::vector<double> served(planned.plan.shards);
  PlanEstimate seen;
  for (uint32_t batch = 0; batch < kBatches; ++batch) {
    std::set<uint32_t> called;
    for (uint32_t request = 0; request < kBatchRequests; ++request) {
      std::set<uint32_t> touched;
      for (const TableEntry& table : planned.tables) {
        const Placement placement(planned.plan, table);
        for (uint64_t i = traffic.ids.at(table.name); i > 0; --i) {
          const uint32_t shard = placement.ShardOf(random.Next(), batch % placement.copies());
          touched.insert(shard);
          ++served[shard];
        }
      }
      seen.fanout += static_cast<double>(touched.size()) / (kBatches * kBatchRequests);
      called.merge(touched);
    }
    seen.batch_fanout += static_cast<double>(called.size()) / kBatches;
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
       {PlannerOptions{.shards = 180}, PlannerOptions{.shards = 61, .lanes = 2},
        PlannerOptions{.shards = 60}}) {
    const PlannedPlacement planned = Kestrel().Planned(options);
    const PlanEstimate seen = Simulate(planned, Kestrel().traffic);
    EXPECT_NEAR(seen.fanout, planned.estimate.fanout, 0.5);
    EXPECT_NEAR(seen.batch_fanout, planned.estimate.batch_fanout, 1.5);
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

TEST(PlannerTest, KestrelOn60ShardsKeepsItsWideTablesOnHalfOfThem) {
  const PlannedPlacement planned = Kestrel().Planned({.shards = 60});
  EXPECT_EQ(planned.plan, (Plan{60, 5, 30}));
  EXPECT_EQ(LanedCount(planned), 24);
  EXPECT_NEAR(planned.estimate.batch_fanout, 36, 1e-6);
  EXPECT_NEAR(planned.estimate.stored_ratio, 1.28, 0.01);
  EXPECT_NEAR(planned.estimate.largest_shard_ratio, 1.86, 0.01);
  EXPECT_NEAR(planned.estimate.busiest_shard_ratio, 1.17, 0.01);
}

TEST(PlannerTest, AFixedLaneCountIsKept) {
  EXPECT_EQ(Kestrel().Planned({.shards = 60, .lanes = 1}).plan, (Plan{60, 1}));
  EXPECT_EQ(Kestrel().Planned({.shards = 60, .lanes = 2}).plan, (Plan{60, 2}));  // split, it would call 45
  EXPECT_EQ(Kestrel().Planned({.shards = 60, .lanes = 6}).plan, (Plan{60, 6, 30}));
}

TEST(PlannerTest, SpendsNoMemoryWhenLanesWouldSpareFewCalls) {
  const Workload small_requests = Workload().Add(1, 10'000'000, 1).Add(1, 100'000, 2);
  for (const PlannedPlacement& planned : {Flat().Planned({.shards = 60}), Kestrel().Planned({.shards = 4}),
                                          small_requests.Planned({.shards = 1000})}) {
    EXPECT_EQ(planned.plan, Plan{planned.plan.shards});
    EXPECT_EQ(LanedCount(planned), 0);
  }
}

TEST(PlannerTest, EverySplitPlanKeepsItsLimits) {
  Random random(1);
  int split_plans = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    SCOPED_TRACE(trial);
    Workload workload;
    for (uint32_t group = random.Below(6); group < 6; ++group) {
      workload.Add(static_cast<int>(1 + random.Below(4)), uint64_t{1000} << random.Below(16),
                   random.Below(300), 8 << random.Below(4));
    }
    PlannerOptions options{.shards = 1 + random.Below(200)};
    if (random.Below(4) == 0) options.lanes = 1 + random.Below(std::min(options.shards, 8U));
    PlannedPlacement planned = workload.Planned(options);
    ASSERT_TRUE(ValidatePlan(planned.plan).ok());
    EXPECT_TRUE(options.lanes == 0 || planned.plan.lanes == options.lanes);
    if (!planned.plan.split()) continue;
    ++split_plans;

    options.worthwhile_batch_share = 0;
    const PlanEstimate rival = workload.Planned(options).estimate;
    EXPECT_LE(planned.estimate.batch_fanout, 0.7 * rival.batch_fanout);
    EXPECT_LE(planned.estimate.fanout, std::max(60.0, rival.fanout));
    EXPECT_LE(planned.estimate.stored_ratio, std::max(1.4, rival.stored_ratio));
    EXPECT_LE(planned.estimate.busiest_shard_ratio, 1.25);
    EXPECT_LT(planned.estimate.largest_shard_ratio, 2);
    for (uint32_t shard = 0; shard < options.shards; ++shard) {
      EXPECT_TRUE(std::ranges::any_of(planned.tables, [&](const TableEntry& table) {
        return Placement(planned.plan, table).CopyOn(shard).has_value();
      }));
    }
    planned.tables.push_back({.name = "added later", .shape = {64, ElementType::kUint8}, .rows = 1ULL << 40});
    EXPECT_LE(EstimatePlacement(planned.plan, planned.tables, {}).largest_shard_ratio, 2);
  }
  EXPECT_GT(split_plans, 100);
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
  EXPECT_FALSE(workload.Planned({.shards = 60, .lanes = 5}).plan.split());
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
