#include "model/version_news.h"

#include <algorithm>

namespace sheaf {

VersionNews::VersionNews(double turn)
    : slack_(CutOverPlan::kLeastSlack + std::chrono::duration_cast<Duration>(
                                            turn * (CutOverPlan::kMostSlack - CutOverPlan::kLeastSlack))) {}

void VersionNews::Update(uint64_t newest, const CutOverPlan& plan, Time now, uint64_t overdue) {
  newest = std::max(newest, overdue);
  // A short grace is a small delta's, whose writer soon has another. So its slack is hardly spread.
  constexpr int kLessSpread = 8;
  const auto end_of = [&](const CutOverPlan::CutOver& cut_over) {
    if (cut_over.moment == kNever) return kNever;
    if (cut_over.moment >= now + CutOverPlan::kTimeToPrepare) has_long_grace_ = cut_over.version;
    const Duration spread =
        (slack_ - CutOverPlan::kLeastSlack) / (cut_over.version == has_long_grace_ ? 1 : kLessSpread);
    return cut_over.moment + CutOverPlan::kLeastSlack + spread;
  };
  CutOverPlan::CutOver awaited = plan.NextAfter(now - slack_);
  while (end_of(awaited) <= now) awaited = plan.NextAfter(awaited.moment);
  const uint64_t required = std::clamp(std::max(required_.load(), awaited.version - 1), overdue, newest);
  due_ = required < newest ? end_of(awaited) : kNever;
  grace_ms_ = required < newest && awaited.moment > now ? (awaited.moment - now) / 1ms : 0;
  // In this order, a reply that requires a version also tells of it.
  if (newest > newest_) newest_ = newest;
  required_ = required;
  newest_ = newest;
}

}  // namespace sheaf
