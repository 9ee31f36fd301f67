#include "engine/detour.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

// A lookup with a longer deadline is judged as if it had this one.
constexpr Duration kLongestAllowed = 75ms;
// Shares of lookups that may be slow for ever.
constexpr double kToleratedThroughRouters = 0.1;
constexpr double kToleratedWithSparseTables = 0.5;
constexpr double kToleratedOnDetour = 0.5;
// A queue in a node harms other readers too, so it counts for this many slow lookups.
constexpr double kWeightOfQueue = 4;
// So that one lookup after a quiet spell decides nothing. Between two slow ones, the rest may have been held
// back.
constexpr Duration kMostTimePerRoutedLookup = 100ms;
constexpr Duration kMostTimeBetweenSlowLookups = 1s;
constexpr Duration kMostTimePerDetouredLookup = 20ms;
// The least is beyond what a stall or a cut-over causes.
constexpr Duration kLeastDebtToLeave = 200ms;
constexpr Duration kMostDebtToLeave = 1200ms;
constexpr Duration kLeastDebtToReturn = 100ms;
constexpr Duration kMostDebtToReturn = 400ms;
constexpr Duration kDebtToResume = 30ms;
constexpr Duration kQueueMemory = 100ms;
constexpr Duration kShortestDetour = 15s;
constexpr Duration kTrial = 2s;
constexpr Duration kMemory = 60s;
constexpr double kIdsPerShardOnTrial = 8;
constexpr int kMostQuadruplings = 2;

Duration Between(Duration least, Duration most, double factor) {
  return least + std::chrono::duration_cast<Duration>((most - least) * factor);
}

bool IsSlow(const Detour::Outcome& outcome) {
  return outcome.latency > std::min(outcome.allowed, kLongestAllowed) * 2 / 3;
}

}  // namespace

bool Detour::Outcome::HasQueued() const { return node_wait > std::min(allowed, kLongestAllowed) / 4; }

bool Detour::NeedsShards(Time now) const { return now < until_ + kMemory; }

void Detour::Owe(double weight, Duration most, Time now) {
  const Duration time = std::min(now - std::exchange(last_outcome_, now), most);
  debt_ = std::max(debt_ + std::chrono::duration_cast<Duration>(time * weight), Duration::zero());
}

void Detour::OnRouted(const Outcome& outcome, Time now) {
  if (IsTaken(now)) return;
  if (AreRoutersOnTrial() && outcome.latency < outcome.allowed)
    trial_left_ -= std::min(outcome.ids_per_shard, 1.0);
  if (outcome.HasQueued()) nodes_queued_at_ = now;
  if (!NeedsShards(now)) failures_ = 0;
  const bool is_bad = outcome.routed_only_sparse ? outcome.latency >= outcome.allowed : IsSlow(outcome);
  const double tolerated = outcome.routed_only_sparse ? kToleratedWithSparseTables : kToleratedThroughRouters;
  const bool blames_routers = is_bad && now > nodes_queued_at_ + kQueueMemory;
  const bool again = std::exchange(blamed_routers_, blames_routers) && blames_routers;
  Owe((blames_routers ? 1 : 0) - tolerated, again ? kMostTimeBetweenSlowLookups : kMostTimePerRoutedLookup,
      now);

  const bool on_trial = failures_ == 0 && now < until_ + kTrial;
  const Duration limit = Between(kLeastDebtToLeave, kMostDebtToLeave, limit_factor_) * (1 << (2 * failures_));
  if (debt_ < (on_trial ? kDebtToResume : limit)) return;
  resumptions_ = on_trial ? std::min(resumptions_ + 1, kMostQuadruplings) : 0;
  until_ =
      now + (Between(kShortestDetour, 2 * kShortestDetour, random_.Fraction()) * (1 << (2 * resumptions_)));
  debt_ = {};
  DrawLimit();
}

void Detour::OnRoutersLackShard(Time now) {
  until_ = std::max(until_, now + kShortestDetour);
  PutRoutersOnTrial();
}

void Detour::PutRoutersOnTrial() { trial_left_ = kIdsPerShardOnTrial; }

void Detour::OnDetoured(const Outcome& outcome, Time now) {
  if (!IsTaken(now)) return;
  const double slowness = IsSlow(outcome) ? 1 : 0;
  Owe((outcome.HasQueued() ? kWeightOfQueue : slowness) - kToleratedOnDetour, kMostTimePerDetouredLookup,
      now);
  if (now + kTrial > until_) failures_ = 0;  // it has lasted
  if (debt_ < Between(kLeastDebtToReturn, kMostDebtToReturn, limit_factor_)) return;
  failures_ = std::min(failures_ + 1, kMostQuadruplings);
  until_ = now;
  trial_left_ = 0;
  debt_ = {};
  DrawLimit();
}

}  // namespace sheaf
