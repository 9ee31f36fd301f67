#include "bench/search.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace sheaf::bench {
namespace {

constexpr double kPrecision = 1.04;
constexpr double kFirstStride = 1.08;
constexpr double kLongestStride = 2;
constexpr double kConfirmedPrecision = 1.1;  // Full runs are slow.
constexpr double kFirstStepDown = 0.05;
constexpr double kStepGrowth = 1.5;
constexpr double kLargestStepDown = 0.6;

}  // namespace

Result<double> ProbeForMaxRate(double guess, const Probe& probe) {
  double good = 0, bad = INFINITY, stride = kFirstStride;
  for (double rate = std::round(guess); rate >= kLowestRate;) {
    const bool bracketed = good > 0 && bad < INFINITY;
    SHEAF_ASSIGN(Verdict verdict, probe(rate, !bracketed && stride == kLongestStride));
    // The first failure caps the whole search, so it has to be seen twice.
    if (verdict == Verdict::kNearMiss || (verdict == Verdict::kFailed && good > 0 && !bracketed)) {
      SHEAF_ASSIGN(verdict, probe(rate, false));
    }
    if (verdict == Verdict::kBroken) return rate;
    (verdict == Verdict::kPassed ? good : bad) = rate;
    if (bad <= std::max(good * kPrecision, good + 1)) break;
    rate = std::round(good == 0 ? rate / stride : bad == INFINITY ? rate * stride : std::sqrt(good * bad));
    stride = std::min(stride * stride, kLongestStride);
  }
  return std::max(good, kLowestRate);
}

Status ConfirmMaxRate(double rate, const Confirmation& confirm) {
  double good = 0, bad = rate;
  for (double step = kFirstStepDown; rate >= kLowestRate; step *= kStepGrowth) {
    SHEAF_ASSIGN(const Verdict verdict, confirm(rate));
    (verdict == Verdict::kPassed ? good : bad) = rate;
    if (verdict == Verdict::kBroken || bad <= std::max(good * kConfirmedPrecision, good + 1)) break;
    rate = good > 0 ? std::round(std::sqrt(good * bad))
                    : std::floor(rate * (1 - std::min(step, kLargestStepDown)));
  }
  return {};
}

}  // namespace sheaf::bench
