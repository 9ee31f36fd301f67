#include "engine/steering.h"

#include <algorithm>

#include "model/call_cost.h"

namespace sheaf {
namespace {

constexpr Duration kShortestStayInLane = 250ms;
constexpr Duration kLongestStayInLane = 8s;
constexpr Duration kLaneMemory = 2 * kLongestStayInLane;
// A version that has gone leaves the view within this time.
constexpr Duration kRefusalsToLeaveLane = 1s;
// More than a router allows itself to fetch a view, and less than it holds a call that waits for one.
constexpr Duration kLongestRouterLag = 750ms;
constexpr Duration kSeparationTime = 5s;
constexpr Duration kPauseOverLimit = 200ms;

}  // namespace

void Steering::SetRoutes(const Routes& routes) {
  turn_ = routes.turn;
  first_refusal_.clear();
  routers_lack_since_.clear();
  const VersionPtr was_newest = std::exchange(newest_, routes.Newest());
  if (!newest_) return;
  if (!gathering_ && (options_.all_lanes ? newest_->manifest().plan.split() : options_.is_automatic))
    gathering_.emplace(turn_);
  if (!options_.is_automatic) return;
  if (!was_newest || was_newest->manifest().plan != newest_->manifest().plan)
    detour_.emplace(Mix(turn_) + options_.thread);
}

bool Steering::GathersOn(uint32_t shard) const {
  if (!gathering_ || gathering_->IsSpread(shard)) return false;
  if (!options_.all_lanes) return true;
  if (!newest_) return false;
  const Plan& plan = newest_->manifest().plan;
  return IsSparse(plan, Placement(plan, {.laned = true}).CopyOn(shard).has_value());
}

void Steering::Advance(bool sees_overload, Time now) {
  if (options_.all_lanes) ++lanes_passed_;
  if (now - left_lane_at_ >= kLaneMemory) lanes_changed_ |= std::exchange(keeps_last_lane_, false);
  if (!gathering_) return;
  if (sees_overload) gathering_->OnOverload(now);
  gathering_changed_ |= gathering_->Advance(now);
}

void Steering::OnOutcome(const BatchPath& path, const Detour::Outcome& outcome, Time now) {
  if (gathering_ && outcome.HasQueued()) gathering_->OnQueueInNode(now);
  if (!detour_) return;
  if (path.calls_a_router) {
    detour_->OnRouted(outcome, now);
  } else if (path.is_detour) {
    detour_->OnDetoured(outcome, now);
  }
}

void Steering::OnCrowded(uint32_t shard, Time now) {
  gathering_changed_ |= gathering_ && gathering_->OnCrowded(shard, now);
}

void Steering::OnShardLost(const VersionRoutes& version, uint32_t shard, bool refused, Time now) {
  const Plan& plan = version.manifest().plan;
  if (options_.all_lanes || plan.lanes == 1 || Placement(plan, {.laned = true}).CopyOn(shard) != LaneOf(plan))
    return;
  if (refused && (!newest_ || newest_->identity() != version.identity())) {
    const Time first = first_refusal_.try_emplace(version.identity(), now).first->second;
    if (now - first < kRefusalsToLeaveLane) return;
  }
  const Duration stayed = now - left_lane_at_;
  if (stayed < least_stay_) return;
  least_stay_ =
      std::clamp(stayed < kLaneMemory ? 2 * least_stay_ : 0ns, kShortestStayInLane, kLongestStayInLane);
  left_lane_at_ = now;
  ++lanes_passed_;
  keeps_last_lane_ = lanes_changed_ = true;
}

void Steering::OnRoutersLackShard(Time now) {
  if (detour_) detour_->OnRoutersLackShard(now);
}

bool Steering::OnRoutersLackVersion(const VersionRoutes& version, Time asked, Time now) {
  Time& since = routers_lack_since_.try_emplace(version.identity(), asked).first->second;
  since = std::min(since, asked);
  return now - since >= kLongestRouterLag;
}

void Steering::OnRouterFailedACall(Time now) {
  separate_until_ = now + kSeparationTime;
  if (detour_) detour_->PutRoutersOnTrial();
}

void Steering::OnOverLimit(const Status& refusal, Time now) {
  limited_until_ = now + kPauseOverLimit;
  over_limit_ = refusal;
}

}  // namespace sheaf
