#include "bench/generate.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <unordered_map>

#include "base/file.h"
#include "base/status.h"
#include "bench/popularity.h"
#include "bench/reference.h"
#include "bench/trace_growth.h"
#include "model/manifest.h"

namespace sheaf::bench {
namespace {

constexpr uint32_t kSampledRequests = 100;

Workload Generated(const std::string& name, const TempDir& dir) {
  SHEAF_CHECK(
      Generate({.name = name, .scale = 0.01, .dim = name == "varied" ? std::nullopt : std::optional(4U)},
               dir.path())
          .ok());
  return *Workload::Open(dir.path());
}

void ForEachId(const Workload& workload, uint32_t request,
               const std::function<void(size_t, uint64_t)>& visit) {
  size_t at = 0;
  for (size_t table = 0; table < workload.table_names().size(); ++table) {
    for (uint32_t i = 0; i < workload.lengths(request)[table]; ++i) visit(table, workload.ids(request)[at++]);
  }
}

class SharesTest : public testing::TestWithParam<const char*> {};

TEST_P(SharesTest, TheHottestRowsDrawThirtyPercentAndTwoPercentHaveNoRow) {
  const TempDir dir;
  const Workload workload = Generated(GetParam(), dir);
  Reference reference(workload);
  const auto tables = *reference.TablesAt(0);
  std::unordered_map<const std::byte*, double> shares;  // By row; null stands for all absent IDs.
  for (uint32_t request = 0; request < kSampledRequests; ++request) {
    ASSERT_EQ(workload.ids(request).size(), 4000);
    ForEachId(workload, request, [&](size_t t, uint64_t id) { shares[tables[t].Find(id)] += 1 / 4e5; });
  }
  EXPECT_NEAR(shares.extract(nullptr).mapped(), 0.02, 0.002);
  std::vector<double> sorted;
  for (const auto& [row, share] : shares) sorted.push_back(share);
  std::ranges::sort(sorted, std::greater());
  EXPECT_NEAR(std::accumulate(sorted.begin(), sorted.begin() + 200, 0.0), 0.30, 0.01);
}

INSTANTIATE_TEST_SUITE_P(Standard, SharesTest, testing::Values("kestrel", "flat"));

TEST(GenerateTest, KestrelsExponentIsAboutPointEightAtFullSize) {
  std::vector<TableLoad> tables(5, {2'800'000, 4});
  tables.insert(tables.end(), 10, {450'000, 150});
  tables.insert(tables.end(), 15, {97'000, 140});
  tables.insert(tables.end(), 10, {4500, 38});
  EXPECT_NEAR(FitExponent(tables), 0.8, 0.03);
}

TEST(GenerateTest, EachStormHitsOneShardWhateverTheShardCount) {
  const TempDir dir;
  const Workload workload = Generated("storm", dir);
  const auto busiest = [&](double time_s, uint32_t shards) {
    const auto first =
        std::ranges::lower_bound(workload.arrivals(), time_s / 60) - workload.arrivals().begin();
    std::vector<std::set<std::pair<size_t, uint64_t>>> distinct(shards);
    ForEachId(workload, static_cast<uint32_t>(first), [&](size_t t, uint64_t id) {
      distinct[Placement({shards, 1}, {workload.table_names()[t]}).ShardOf(id, 0)].emplace(t, id);
    });
    const auto most = std::ranges::max_element(distinct, {}, [](const auto& ids) { return ids.size(); });
    return std::pair(most - distinct.begin(), most->size());
  };
  for (const uint32_t shards : {13U, 60U, 180U}) {
    EXPECT_LT(busiest(4, shards).second, 400);
    EXPECT_THAT(busiest(5, shards), testing::Pair(0, testing::Ge(500)));
    EXPECT_THAT(busiest(40, shards), testing::Pair(shards - 1, testing::Ge(500)));
  }
}

TEST(GenerateTest, GustyMixesSizesAndComesInBursts) {
  const TempDir dir;
  const Workload workload = Generated("gusty", dir);
  std::map<size_t, double> shares;
  for (uint32_t request = 0; request < workload.requests(); ++request)
    shares[workload.ids(request).size()] += 1.0 / workload.requests();
  using testing::DoubleNear, testing::Pair;
  EXPECT_THAT(shares,
              testing::ElementsAre(Pair(100, DoubleNear(0.5, 0.05)), Pair(4000, DoubleNear(0.45, 0.05)),
                                   Pair(20'000, DoubleNear(0.05, 0.02))));
  for (const double duration_s : {4.0, 60.0}) {
    const auto schedule = MakeSchedule(workload, {.rate = 5000, .duration_s = duration_s});
    const auto in_bursts =
        std::ranges::count_if(schedule, [](const Attempt& attempt) { return attempt.due % 400ms < 25ms; });
    EXPECT_NEAR(static_cast<double>(schedule.size()) / duration_s, 5000, 150);
    EXPECT_NEAR(static_cast<double>(in_bursts) / (duration_s * 25 / 400), 20'000, 1000);
  }
  const auto steady = MakeSchedule(workload, {.rate = 4000, .duration_s = 4, .skips_bursts = true});
  EXPECT_NEAR(
      std::ranges::count_if(steady, [](const Attempt& attempt) { return attempt.due % 400ms < 25ms; }), 1000,
      100);
}

TEST(GenerateTest, GustysHotRowsDriftAndAreAllNewAtThirtyFiveSeconds) {
  const StandardTraffic traffic = *StandardTraffic::Make({.name = "gusty"});
  const WorkloadSpec spec{.jumps_s = traffic.jumps_s()};
  const auto kept_share = [&](double before_s, double after_s) {
    double kept = 0, all = 0;
    for (size_t t = 0; t < traffic.tables().size(); ++t) {
      const std::vector<uint32_t> before = traffic.HotPositions(t, spec.PhaseAt(before_s));
      for (const uint32_t position : traffic.HotPositions(t, spec.PhaseAt(after_s))) {
        kept += static_cast<double>(std::ranges::count(before, position));
        ++all;
      }
    }
    return kept / all;
  };
  EXPECT_NEAR(kept_share(6, 8), 0.9, 0.01);
  EXPECT_NEAR(kept_share(0, 34), 0.6, 0.01);
  EXPECT_EQ(kept_share(34.9, 35), 0);
}

TEST(GenerateTest, HeavyHasAnswersOfEightHundredKilobytesAndNoHotRows) {
  const TempDir dir;
  ASSERT_TRUE(Generate({.name = "heavy", .scale = 0.004}, dir.path()).ok());
  const Workload workload = *Workload::Open(dir.path());
  double bytes = 0;
  ForEachId(workload, 0, [&](size_t t, uint64_t) {
    bytes += static_cast<double>(workload.spec().tables[t].shape.row_bytes());
  });
  EXPECT_NEAR(bytes, 800e3, 10e3);
  EXPECT_EQ(*workload.RowBytes(), bytes * 20);  // 2,000 rows a table, of which a request reads 100.
  std::map<std::pair<size_t, uint64_t>, int> reads;
  for (uint32_t request = 0; request < kSampledRequests; ++request)
    ForEachId(workload, request, [&](size_t t, uint64_t id) { ASSERT_LT(++reads[std::pair(t, id)], 25); });
}

TEST(GenerateTest, VariedKeepsToItsRangesAndDrawsEveryKind) {
  using testing::AllOf, testing::Ge, testing::Le;
  std::set<std::tuple<Shape::Sizes, Shape::HotSet, bool, uint64_t, bool>> kinds;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const Shape shape = *Shape::Of({.name = "varied", .seed = seed});
    double rows = 0, bytes = 0;
    std::set<uint32_t> dims;
    for (const Shape::Table& table : shape.tables) {
      rows += table.load.rows;
      bytes += 2.0 * table.dim * table.load.ids_per_request;
      dims.insert(table.dim);
    }
    const auto [smallest, largest] = std::ranges::minmax(shape.loads(), {}, &TableLoad::rows);
    ASSERT_THAT(shape.tables.size(), AllOf(Ge(10), Le(120)));
    ASSERT_NEAR(rows, 20e6, 100);
    ASSERT_NEAR(1.0 * largest.rows / smallest.rows, 1e5, 1e4);
    ASSERT_THAT(bytes, AllOf(Ge(100e3), Le(900e3)));
    ASSERT_THAT(shape.exponent, AllOf(Ge(0.5), Le(1.1)));
    kinds.emplace(shape.sizes, shape.hot_set, shape.has_gusts,
                  std::min<uint64_t>(shape.tables[0].id_stride, 2), dims.size() == 1);
  }
  EXPECT_EQ(kinds.size(), 2 * 3 * 2 * 3 * 2);
}

TEST(GenerateTest, VariedsRequestsAreAsItDrew) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const TempDir dir;
    const Recipe recipe{.name = "varied", .scale = 0.002, .seed = seed};
    const Shape shape = *Shape::Of(recipe);
    SCOPED_TRACE(shape.Describe());
    ASSERT_TRUE(Generate(recipe, dir.path()).ok());
    const Workload workload = *Workload::Open(dir.path());
    Reference reference(workload);
    const auto tables = *reference.TablesAt(0);
    double ids = 0, absent = 0, longest = 0;
    for (uint32_t request = 0; request < workload.requests(); ++request) {
      longest = std::max(longest, static_cast<double>(workload.ids(request).size()) / shape.ids());
      ForEachId(workload, request, [&](size_t t, uint64_t id) {
        ++ids;
        absent += tables[t].Find(id) == nullptr ? 1 : 0;
      });
    }
    EXPECT_NEAR(ids / workload.requests() / shape.ids(), 1, 0.1);
    EXPECT_NEAR(absent / ids, shape.absent_share, 0.005);
    EXPECT_THAT(longest,
                shape.sizes == Shape::Sizes::kEven ? testing::DoubleEq(1) : testing::DoubleNear(8, 2));
    EXPECT_EQ(workload.spec().bursts.has_value(), shape.has_gusts);
    EXPECT_EQ(workload.spec().jumps_s.empty(), shape.hot_set == Shape::HotSet::kSteady);
  }
}

class GrowthTest : public testing::TestWithParam<const char*> {};

TEST_P(GrowthTest, NoRequestIsSentTwiceInTwoSeconds) {
  const TempDir dir;
  Workload workload = Generated(GetParam(), dir);
  const LoadShape shape{.rate = 700, .duration_s = 30, .spike_factor = 1.5};
  EXPECT_LT(ShortestRepeatS(workload, MakeSchedule(workload, shape)), 2);
  TraceGrowth growth = *TraceGrowth::For(workload);
  ASSERT_TRUE(growth.GrowFor(shape).ok());
  EXPECT_GE(ShortestRepeatS(workload, MakeSchedule(workload, shape)), 2);
  std::set<uint64_t> contents;
  for (uint32_t request = 0; request < workload.requests(); ++request)
    contents.insert(Checksum(std::as_bytes(workload.ids(request))));
  EXPECT_EQ(contents.size(), workload.requests());
}

INSTANTIATE_TEST_SUITE_P(Standard, GrowthTest, testing::Values("kestrel", "storm", "gusty", "varied"));

TEST(GenerateTest, ATraceThatWasReplacedDoesNotGrow) {
  const TempDir dir;
  std::vector<uint64_t> ids(size_t{Generated("flat", dir).requests()} * 4000, 7);
  ASSERT_TRUE(
      WriteNpy(dir.path() + "/requests/ids.npy", "<u8", {ids.size()}, std::as_bytes(std::span(ids))).ok());
  Workload workload = *Workload::Open(dir.path());
  ASSERT_TRUE(TraceGrowth::For(workload)->GrowFor({.rate = 2000, .duration_s = 60}).ok());
  EXPECT_EQ(workload.requests(), ids.size() / 4000);
}

TEST(GenerateTest, QuantisedRowsHaveTheirOwnWidth) {
  const TempDir dir;
  Recipe recipe{.name = "flat", .scale = 0.0001, .dim = 128, .dtype = "int4_rowwise"};
  ASSERT_TRUE(Generate(recipe, dir.path()).ok());
  const Workload workload = *Workload::Open(dir.path());
  EXPECT_EQ(workload.spec().tables[0].shape.row_bytes(), 68);
  EXPECT_TRUE(Reference(workload).TablesAt(0).ok());
  recipe.dim = 5;
  EXPECT_EQ(Generate(recipe, dir.path()).code(), Code::kInvalidArgument);
}

TEST(GenerateTest, RepeatsItselfAndReplacesNothingButItsOwnWork) {
  const TempDir dir;
  const Recipe options{.name = "flat", .scale = 0.0001, .dim = 4};
  ASSERT_TRUE(Generate(options, dir.path()).ok());
  const std::string first = *ReadFile(dir.path() + "/v4/t07/vectors.npy");
  ASSERT_TRUE(Generate(options, dir.path()).ok());
  EXPECT_EQ(*ReadFile(dir.path() + "/v4/t07/vectors.npy"), first);
  EXPECT_NE(*ReadFile(dir.path() + "/v1/t07/vectors.npy"), first);

  ASSERT_TRUE(WriteFile(dir.path() + "/notes", "mine").ok());
  EXPECT_EQ(Generate(options, dir.path()).code(), Code::kConflict);
  EXPECT_TRUE(Workload::Open(dir.path()).ok());
}

}  // namespace
}  // namespace sheaf::bench
