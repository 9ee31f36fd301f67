#include "cache/hot_list.h"

#include <gtest/gtest.h>

#include <numeric>

#include "cache/hot_messages.h"
#include "cache/id_counts.h"
#include "cache/traffic_tally.h"

namespace sheaf {
namespace {

const Manifest kManifest{.tables = {{"narrow", {32, ElementType::kUint8}, 1'000'000},
                                    {"wide", {512, ElementType::kUint8}, 1'000'000}}};

TEST(HotList, ACacheIsFilledByBytesWithTheHottestIdsOfTheTablesThatItsVersionHas) {
  const HotList list{.tables = {{"gone", 0.2F}, {"wide", 0.4F}, {"narrow", 0.4F}},
                     .ids = {1, 2, 3, 4, 5},
                     .table_of = {0, 1, 2, 2, 1},
                     .shares = {0.2F, 0.2F, 0.2F, 0.1F, 0.1F}};
  const ChosenIds chosen = ChooseIds(kManifest, {&list, &list}, 1000);
  EXPECT_EQ(chosen[0].size(), 2);
  ASSERT_EQ(chosen[1].size(), 1);
  EXPECT_EQ(chosen[1][0].id, 2);
  EXPECT_EQ(list.Head(kManifest, 1000).ids, (std::vector<uint64_t>{1, 2, 3, 4}));
  EXPECT_EQ(list.First(2).shares.size(), 2);
  EXPECT_EQ(list.First(9).ids, list.ids);
}

TEST(HotList, EvenTrafficIsNotWorthACache) {
  IdCounts counts(1000, 1);
  Random random(1);
  std::vector<uint64_t> ids(4000);
  for (int lookup = 0; lookup < 500; ++lookup) {
    for (uint64_t& id : ids) id = random.Below(1'000'000);
    counts.Observe("narrow", ids);
    const HotList list = counts.Rank(2, 1000);
    ASSERT_TRUE(ChooseIds(kManifest, {&list}, 32'000)[0].empty()) << lookup;
  }
}

TEST(HotList, AQuietReaderCachesOnlyWhatSavesMuchOrCrowdsAShard) {
  Manifest manifest = kManifest;
  manifest.plan.shards = 60;
  const Placement placement(manifest.plan, manifest.tables[0]);
  const auto kept = [&](CacheUse use, float hit_share, uint32_t shards) {
    HotList list{.tables = {{"narrow", 1}}};
    for (uint64_t id = 0; list.ids.size() < 500; ++id) {
      if (placement.ShardOf(id, 0) < shards) list.ids.push_back(id);
    }
    list.table_of.resize(500);
    list.shares.assign(500, hit_share / 500);
    return ChooseIds(manifest, {&list}, 32'000, use)[0].size();
  };
  EXPECT_EQ(kept(CacheUse::kBusy, 0.12F, 60), 500);
  EXPECT_EQ(kept(CacheUse::kQuiet, 0.12F, 60), 0);
  EXPECT_EQ(kept(CacheUse::kQuiet, 0.3F, 60), 500);
  EXPECT_EQ(kept(CacheUse::kQuiet, 0.04F, 1), 500);
}

TEST(HotList, AMalformedOneIsRefusedAndRepeatsAreHarmless) {
  HotList list{.tables = {{"wide", 1}, {"wide", 1}}, .ids = {7, 7}, .table_of = {0, 1}, .shares = {1, 1}};
  EXPECT_EQ(ChooseIds(kManifest, {&list}, 5000)[1].size(), 1);
  list.table_of[1] = 2;
  EXPECT_FALSE(list.Validate().ok());
  list.table_of = {0};
  EXPECT_FALSE(list.Validate().ok());
}

TEST(LookupSample, TheLargestLookupIsThinnedButCountsInFullForThePlanner) {
  std::vector<uint64_t> ids(500'000);
  std::iota(ids.begin(), ids.end(), 0);
  LookupSample sample = LookupSample::Of({"wide", "gone", "narrow"}, {499'998, 1, 1}, ids);
  EXPECT_TRUE(sample.Validate().ok());
  EXPECT_LE(sample.ids.size(), LookupSample::kUsualMostIds + 3);
  sample.lookups = 10;
  TrafficTally tally;
  tally.Add(sample, kManifest);
  EXPECT_EQ(tally.traffic().requests, 10);
  EXPECT_EQ(tally.traffic().ids, (std::map<std::string, uint64_t>{{"narrow", 10}, {"wide", 4'999'980}}));

  sample.ids.pop_back();
  EXPECT_FALSE(sample.Validate().ok());
  EXPECT_FALSE(LookupSample{.stride = 0}.Validate().ok());
}

TEST(HotList, OnlyARouterLearnsOverHalfAMillionRows) {
  EXPECT_EQ(RowsToLearn(kManifest, 1 << 30, /*for_router=*/false), 500'000);
  EXPECT_EQ(RowsToLearn(kManifest, 1 << 30, /*for_router=*/true), 2'000'000);
}

}  // namespace
}  // namespace sheaf
