#include "model/cut_over.h"

namespace sheaf {

bool CutOverPlan::Hear(const CutOverTimes& times, Time now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(moments_, [&](const auto& entry) { return entry.second < now - kMostSlack; });
  bool is_news = false;
  for (const auto& [version, left_us] : times) {
    Time& moment = moments_.try_emplace(version, kNever).first->second;
    if (moment <= now + (left_us * 1us)) continue;
    moment = now + (left_us * 1us);
    is_news = true;
  }
  return is_news;
}

CutOverTimes CutOverPlan::Tell(Time now) const {
  const std::lock_guard lock(mutex_);
  CutOverTimes times;
  for (const auto& [version, moment] : moments_) {
    if (moment > now) times[version] = static_cast<uint32_t>((moment - now) / 1us);
  }
  return times;
}

CutOverPlan::CutOver CutOverPlan::NextAfter(Time time) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [version, moment] : moments_) {
    if (moment > time) return {version, moment};
  }
  return {};
}

}  // namespace sheaf
