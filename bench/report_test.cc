#include "bench/report.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "bench/cluster_meter.h"
#include "bench/early_stop.h"

namespace sheaf::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A minute with 100 requests in each 10 ms, all on time.
Tally Flawless() {
  Tally tally{.rate = 10'000, .duration_s = 60, .deadline_ms = 12};
  tally.ticks.assign(6000, {.offered = 100, .on_time = 100});
  tally.slices.resize(600);
  return tally;
}

void LoseAll(Tally& tally, size_t from_tick, size_t until_tick) {
  for (size_t tick = from_tick; tick < until_tick; ++tick) tally.ticks[tick].on_time = 0;
}

TEST(GateTest, TakesExactlyOnePercentOfMisses) {
  Tally tally = Flawless();
  LoseAll(tally, 0, 60);
  EXPECT_THAT(GateFailures(tally), IsEmpty());
  --tally.ticks[60].on_time;
  EXPECT_THAT(GateFailures(tally), ElementsAre(HasSubstr("of requests were on time")));
}

TEST(GateTest, HoldsWithinEachCutOverUntilTwoSecondsAfterTheLastSwitch) {
  Tally tally = Flawless();
  tally.versions = {{.name = "v2", .delta = true, .started_s = 10, .switched_s = 11}};
  LoseAll(tally, 1300, 1310);
  EXPECT_THAT(GateFailures(tally), IsEmpty());
  LoseAll(tally, 1290, 1300);
  EXPECT_THAT(GateFailures(tally), ElementsAre(HasSubstr("in the cut-over to v2")));
}

TEST(GateTest, ADeltaHasEightSecondsAndARebuildTwenty) {
  Tally tally = Flawless();
  tally.versions = {{.name = "slow delta", .delta = true, .started_s = 10, .switched_s = 18.1},
                    {.name = "rebuild", .started_s = 20, .switched_s = 39.9},
                    {.name = "never seen", .started_s = 50}};
  EXPECT_THAT(GateFailures(tally), ElementsAre(HasSubstr("slow delta"), HasSubstr("never seen")));
}

TEST(GateTest, AFaultThatCouldNotBeAppliedFailsTheRun) {
  Tally tally = Flawless();
  tally.problems = {"could not isolate"};
  EXPECT_THAT(ReportJson(tally).text(), HasSubstr(R"("passed": false)"));
}

TEST(ReportTest, MissesCountAsInfinitelyLate) {
  Latencies latencies;
  for (int i = 1; i <= 995; ++i) latencies.Add(i * 10us);
  EXPECT_NEAR(latencies.QuantileMs(0.5, 1000), 5, 0.05);
  EXPECT_NEAR(latencies.QuantileMs(0.99, 1000), 9.9, 0.1);
  EXPECT_EQ(latencies.QuantileMs(0.999, 1000), INFINITY);
}

TEST(ReportTest, TheWorstTwoSecondsNeedNotBeginOnASecond) {
  Tally tally = Flawless();
  LoseAll(tally, 155, 165);
  LoseAll(tally, 345, 355);
  EXPECT_THAT(ReportJson(tally).text(), HasSubstr(R"("worst_2s_on_time_share": 0.9,)"));
}

TEST(ReportTest, CountsWhatCachesFetchedInTheWorstCutOverOnly) {
  Tally tally = Flawless();
  tally.versions = {{.name = "v2", .started_s = 1, .switched_s = 1.5},
                    {.name = "v3", .started_s = 6, .switched_s = 7}};
  tally.cache_fetched_bytes = {900, 1, 2, 4, 900, 900, 10, 20, 40, 900};
  EXPECT_THAT(ReportJson(tally).text(), HasSubstr(R"("worst_cutover_cache_fetched_bytes": 70,)"));
}

TEST(ReportTest, OneVoidPartMakesTheWholeVoidThoughItPassed) {
  Tally whole = Flawless(), part = Flawless();
  part.is_void = true;
  ASSERT_TRUE(whole.Merge(part).ok());
  EXPECT_THAT(ReportJson(whole).text(), HasSubstr(R"("passed": true, "void": true)"));
  EXPECT_THAT(Summary(whole), HasSubstr("VOID"));
}

TEST(EarlyStopTest, GivesUpOnlyOnceTheRunOrAFinishedCutOverHasClearlyFailed) {
  EXPECT_FALSE(EarlyStop(1000, 60).IsLost(1, 600, false));
  EXPECT_TRUE(EarlyStop(1000, 60).IsLost(1, 800, false));
  for (const uint64_t in_cut_over : {30U, 50U}) {
    EarlyStop judge(1000, 60);
    EXPECT_FALSE(judge.IsLost(10, 100, true));
    EXPECT_FALSE(judge.IsLost(11, 100 + in_cut_over, true));
    EXPECT_FALSE(judge.IsLost(12, 100 + in_cut_over, false));
    EXPECT_EQ(judge.IsLost(13, 100 + in_cut_over, false), in_cut_over == 50);
  }
  Tally stopped = Flawless();
  stopped.stopped_early = true;
  EXPECT_THAT(GateFailures(stopped), ElementsAre(HasSubstr("stopped early")));
}

TEST(ReportTest, GivesGoodputInASpikeAndTheTimeToRecover) {
  Tally tally = Flawless();
  tally.spike_factor = 2;
  LoseAll(tally, 3000, 4070);
  EXPECT_THAT(ReportJson(tally).text(), HasSubstr(R"("spike_goodput": 5000, "spike_recovery_s": 0.7)"));
}

TEST(ReportTest, SavedPartsAddUpAndTheSlowestClientSetsTheSwitch) {
  Tally publisher = Flawless(), follower = Flawless();
  publisher.versions = {{.name = "v2", .delta = true, .started_s = 10, .switched_s = 11}};
  follower.versions = {{.name = "v2", .delta = true, .switched_s = 19}};
  const TempDir dir;
  ASSERT_TRUE(publisher.Save(dir.path() + "/part").ok());
  ASSERT_TRUE(follower.Merge(*Tally::Load(dir.path() + "/part")).ok());
  EXPECT_EQ(follower.rate, 20'000);
  EXPECT_EQ(follower.Between(0, 1).offered, 20'000);
  EXPECT_THAT(GateFailures(follower), ElementsAre(HasSubstr("v2 did not reach every client")));

  publisher.duration_s = 30;
  EXPECT_FALSE(follower.Merge(publisher).ok());
}

TEST(ReportTest, AFollowerOfAStreamIsJudgedByTheDeltasThatWereConfirmed) {
  Tally publisher = Flawless(), follower = Flawless();
  publisher.stream = {.confirmed = {{.due_s = 10}}, .rankers = 1};
  publisher.versions = {{.delta = true, .started_s = 10, .switched_s = 11, .first_s = 11}};
  follower.stream = {.rankers = 5};
  follower.versions = {{.delta = true, .switched_s = 12, .first_s = 10.5}, {.delta = true}};
  ASSERT_TRUE(follower.Merge(publisher).ok());
  EXPECT_THAT(GateFailures(follower), testing::IsEmpty());
  EXPECT_EQ(follower.stream->rankers, 6);
  EXPECT_THAT(ReportJson(follower).text(), testing::AllOf(HasSubstr(R"("first_ranker": {"p50_s": 0.5,)"),
                                                          HasSubstr(R"("visible": {"p50_s": 2,)")));
}

TEST(BalanceTest, TheSettledFigureLeavesOutTwoSecondsAfterAJump) {
  const std::vector<double> jumps_s = {1};
  const Balance balance = Balance::OfLoad({{1, 1}, {4, 0}, {3, 1}, {5, 3}}, jumps_s);
  EXPECT_EQ(balance.worst_second, 2);
  EXPECT_EQ(balance.worst_settled_second, 1.25);
  EXPECT_DOUBLE_EQ(balance.busiest, 13.0 / 9);
}

TEST(CounterHistoryTest, SpreadsGrowthOverGapsAndSurvivesARestart) {
  const Time start;
  CounterHistory history;
  history.Add(start, 500);
  history.Add(start + 2s, 700);
  history.Add(start + 3s, 30);
  EXPECT_EQ(history.Growth(start, start + 1s), 100);
  EXPECT_EQ(history.Growth(start - 1s, start + 9s), 230);
}

TEST(CounterHistoryTest, CreditsNothingToTheTimeThatANodeWasCutOff) {
  const Time start;
  CounterHistory history;
  history.Add(start, 0);
  history.Add(start + 4s, 100);
  history.Add(start + 5s, 200);
  EXPECT_EQ(history.Growth(start, start + 4s), 0);
  EXPECT_EQ(history.Growth(start + 4s, start + 5s), 100);
}

}  // namespace
}  // namespace sheaf::bench
