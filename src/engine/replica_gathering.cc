#include "engine/replica_gathering.h"

#include <utility>

namespace sheaf {
namespace {

constexpr Duration kMeanTimeToSpread = 500ms;
constexpr Duration kShortestSpread = 3s;

}  // namespace

Time ReplicaGathering::DrawReturn(Time now) {
  return now + std::chrono::duration_cast<Duration>(kShortestSpread * (1 + random_.Fraction()));
}

bool ReplicaGathering::Advance(Time now) {
  last_gap_ = now - std::exchange(last_batch_, now);
  const bool all_were_spread = std::exchange(all_are_spread_, now < all_spread_until_);
  const size_t returned =
      std::erase_if(spread_until_, [&](const auto& entry) { return now >= entry.second; });
  return returned > 0 || all_were_spread != all_are_spread_;
}

bool ReplicaGathering::OnCrowded(uint32_t shard, Time now) {
  if (!IsSpread(shard) && random_.Fraction() * Seconds(kMeanTimeToSpread) >= Seconds(last_gap_)) return false;
  return spread_until_.insert_or_assign(shard, DrawReturn(now)).second;
}

void ReplicaGathering::OnOverload(Time now) {
  if (now >= queues_explain_until_) all_spread_until_ = DrawReturn(now);
}

void ReplicaGathering::OnQueueInNode(Time now) {
  queues_explain_until_ = now + kShortestSpread;
  all_spread_until_ = now;
}

}  // namespace sheaf
