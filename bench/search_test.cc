#include "bench/search.h"

#include <gmock/gmock.h>

#include <utility>
#include <vector>

namespace sheaf::bench {
namespace {

TEST(SearchTest, FindsTheLimitFromAboveAndBelowInFewProbes) {
  for (const double limit : {37.0, 2900.0, 123'456.0}) {
    int probes = 0;
    const double found = *ProbeForMaxRate(3200, [&](double rate, bool) -> Result<Verdict> {
      ++probes;
      return rate <= limit ? Verdict::kPassed : Verdict::kFailed;
    });
    EXPECT_LE(found, limit);
    EXPECT_GE(found * 1.04, limit);
    EXPECT_LE(probes, 15);
  }
}

TEST(SearchTest, AGoodGuessNeedsFewerProbes) {
  for (const double guess : {950.0, 1050.0}) {
    int probes = 0;
    const double found = *ProbeForMaxRate(guess, [&](double rate, bool) -> Result<Verdict> {
      ++probes;
      return rate <= 1000 ? Verdict::kPassed : Verdict::kFailed;
    });
    EXPECT_GE(found * 1.04, 1000);
    EXPECT_LE(probes, 5);
  }
}

TEST(SearchTest, OneStallDoesNotEndTheSearch) {
  bool stalls = true;
  const double found = *ProbeForMaxRate(100, [&](double rate, bool) -> Result<Verdict> {
    if (rate > 200 && std::exchange(stalls, false)) return Verdict::kFailed;
    return rate <= 1000 ? Verdict::kPassed : Verdict::kFailed;
  });
  EXPECT_GT(found, 950);
}

TEST(SearchTest, ConfirmationStepsDownUntilARunPassesOrIsBroken) {
  for (const Verdict at_last : {Verdict::kPassed, Verdict::kBroken}) {
    std::vector<double> tried;
    const auto confirm = [&](double rate) -> Result<Verdict> {
      tried.push_back(rate);
      return rate <= 900 ? at_last : Verdict::kNearMiss;
    };
    ASSERT_TRUE(ConfirmMaxRate(1000, confirm).ok());
    EXPECT_THAT(tried, testing::ElementsAre(1000, 950, 878));
  }
}

TEST(SearchTest, ConfirmationClimbsBackAfterALongStep) {
  double passed = 0;
  const auto confirm = [&](double rate) -> Result<Verdict> {
    if (rate > 620) return Verdict::kFailed;
    passed = rate;
    return Verdict::kPassed;
  };
  ASSERT_TRUE(ConfirmMaxRate(1000, confirm).ok());
  EXPECT_GE(passed * 1.1, 620);
}

}  // namespace
}  // namespace sheaf::bench
