#include "bench/search.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace sheaf::bench {
namespace {

constexpr double kPrecision = 1.04;
constexpr double kHighestRate = 5e6;
constexpr double kFirstStepDown = 0.05;
constexpr double kStepGrowth = 1.5;
constexpr double kLargestStepDown = 0.6;

}  // namespace

Result<double> ProbeForMaxRate(double guess, const Probe& probe) {
  double good = 0, bad = INFINITY;
  for (double rate = std::round(guess); rate >= kLowestRate && rate <= kHighestRate;) {
    const bool bracketed = good > 0 && bad < INFINITY;
    SHEAF_ASSIGN(Verdict verdict, probe(rate, !bracketed));
    // The first failure caps the whole search, so it has to be seen twice.
    if (verdict == Verdict::kNearMiss || (verdict == Verdict::kFailed && good > 0 && !bracketed)) {
      SHEAF_ASSIGN(verdict, probe(rate, false));
    }
    if (verdict == Verdict::kBroken) return rate;
    (verdict == Verdict::kPassed ? good : bad) = rate;
    if (bad <= std::max(good * kPrecision, good + 1)) break;
    rate = std::round(good == 0 ? rate / 2 : bad == INFINITY ? rate * 2 : std::sqrt(good * bad));
  }
  return std::max(good, kLowestRate);
}

Status ConfirmMaxRate(double rate, const Confirmation& confirm) {
  for (double step = kFirstStepDown; rate >= kLowestRate;
       step = std::min(step * kStepGrowth, kLargestStepDown)) {
    SHEAF_ASSIGN(const Verdict verdict, confirm(rate));
    if (verdict == Verdict::kPassed || verdict == Verdict::kBroken) break;
    rate = std::floor(rate * (1 - step));
  }
  return {};
}

}  // namespace sheaf::bench
