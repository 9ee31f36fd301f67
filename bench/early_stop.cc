#include "bench/early_stop.h"

#include "bench/report.h"

namespace sheaf::bench {
namespace {

constexpr double kMargin = 1.25;  // A near thing is left for the exact gate.

}  // namespace

bool EarlyStop::IsLost(double time_s, uint64_t misses, bool is_switching) {
  const auto are_too_many = [&](uint64_t count, double span_s) {
    return static_cast<double>(count) > (1 - kGate) * kMargin * rate_ * span_s;
  };
  if (is_switching) {
    if (!cut_over_) cut_over_ = {time_s, misses};
    cut_over_->last_switching_s = time_s;
  } else if (cut_over_ && time_s >= cut_over_->last_switching_s + kCutOverTailS) {
    if (are_too_many(misses - cut_over_->misses_before, time_s - cut_over_->from_s)) return true;
    cut_over_.reset();
  }
  return are_too_many(misses, duration_s_);
}

}  // namespace sheaf::bench
