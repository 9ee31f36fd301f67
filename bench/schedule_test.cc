#include "bench/schedule.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "bench/test_workload.h"

namespace sheaf::bench {
namespace {

// 1,000 empty requests. With `timed`, the first 800 arrive in the first half of the run, and the rest at 90%.
Workload Trace(TestWorkload& files, bool timed) {
  files.Write("requests/lengths.npy", "<u4", {1000, 2}, std::vector<uint32_t>(2000));
  files.WriteIds("requests/ids.npy", {});
  std::vector<double> at(1000, 0.9);
  for (size_t i = 0; i < 800; ++i) at[i] = static_cast<double>(i) / 1600;
  if (timed) files.Write("requests/at.npy", "<f8", {1000}, at);
  return *files.Open();
}

double CountBetween(const std::vector<Attempt>& schedule, Duration from, Duration until) {
  return static_cast<double>(std::ranges::count_if(
      schedule, [&](const Attempt& attempt) { return attempt.due >= from && attempt.due < until; }));
}

TEST(ScheduleTest, AnUntimedTraceIsLoopedWithPoissonArrivals) {
  TestWorkload files;
  const auto schedule = MakeSchedule(Trace(files, false), {.rate = 5000, .duration_s = 10, .clients = 4});
  EXPECT_NEAR(CountBetween(schedule, 0s, 10s), 50'000, 1000);
  double long_gaps = 0;
  for (size_t i = 1; i < schedule.size(); ++i) {
    ASSERT_EQ(schedule[i].request, (schedule[i - 1].request + 1) % 1000);
    if (schedule[i].due - schedule[i - 1].due > 200us) ++long_gaps;
  }
  EXPECT_NEAR(long_gaps / 50'000, std::exp(-1), 0.01);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(schedule, 3, &Attempt::client)), 12'500, 500);
}

TEST(ScheduleTest, ATimedTraceKeepsItsShapeAtAnyRate) {
  TestWorkload files;
  const Workload workload = Trace(files, true);
  for (const double rate : {25.0, 100.0, 5550.0}) {
    const auto schedule = MakeSchedule(workload, {.rate = rate, .duration_s = 10});
    EXPECT_TRUE(std::ranges::is_sorted(schedule, {}, &Attempt::due));
    EXPECT_NEAR(CountBetween(schedule, 0s, 5010ms), rate * 8, 1);
    EXPECT_NEAR(CountBetween(schedule, 8999ms, 9010ms), rate * 2, 1);
  }
}

TEST(ScheduleTest, NoRequestCrossesAJump) {
  TestWorkload files;
  files.spec.jumps_s = {0.75};
  for (const Attempt& attempt : MakeSchedule(Trace(files, true), {.rate = 2000, .duration_s = 8})) {
    ASSERT_EQ(attempt.due < 2s, attempt.request < 400);
  }
}

TEST(ScheduleTest, ASpikeMultipliesTheMiddleThird) {
  TestWorkload files;
  const auto schedule = MakeSchedule(Trace(files, false), {.rate = 5000, .duration_s = 3, .spike_factor = 2});
  EXPECT_TRUE(std::ranges::is_sorted(schedule, {}, &Attempt::due));
  EXPECT_NEAR(CountBetween(schedule, 1s, 2s), 10'000, 400);
  EXPECT_NEAR(CountBetween(schedule, 2s, 3s), 5000, 300);
}

TEST(ScheduleTest, TheWarmUpKeepsToTheFirstTenth) {
  TestWorkload files;
  const auto schedule = MakeWarmUp(Trace(files, false), {.rate = 1000, .duration_s = 1});
  EXPECT_EQ(std::ranges::max(schedule, {}, &Attempt::request).request, 99);
}

}  // namespace
}  // namespace sheaf::bench
