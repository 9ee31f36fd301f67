#include "model/version_news.h"

#include <algorithm>

namespace sheaf {

VersionNews::VersionNews(double turn)
    : slack_(CutOverPlan::kLeastSlack + std::chrono::duration_cast<Duration>(
                                            turn * (CutOverPlan::kMostSlack - CutOverPlan::kLeastSlack))) {}

void VersionNews::Update(uint64_t newest, const CutOverPlan& plan, Time now, uint64_t overdue) {
  newest = std::max(newest, overdue);
  const CutOverPlan::CutOver awaited = plan.NextAfter(now - slack_);
  const uint64_t required = std::clamp(std::max(required_.load(), awaited.version - 1), overdue, newest);
  due_ = required < newest ? awaited.moment + slack_ : kNever;
  grace_ms_ = required < newest && awaited.moment > now ? (awaited.moment - now) / 1ms : 0;
  // In this order, a reply that requires a version also tells of it.
  if (newest > newest_) newest_ = newest;
  required_ = required;
  newest_ = newest;
}

}  // namespace sheaf
