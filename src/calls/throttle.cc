#include "calls/throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sheaf {
namespace {

// The figures behind these are in journal/read-policy.md.
constexpr int kStrikesToEngage = 3;
constexpr int kMostStrikes = 8;
constexpr Duration kLeastTimeLate = 400ms;      // beyond what a burst or a stall leaves behind
constexpr Duration kMostTimePerStrike = 100ms;  // a peer that wakes gives all its late answers at once
constexpr int kWeightOfGrowth = 3;
// A quiet reader acts on an answer only at its next lookup. Unpadded, a fleet of them would swing together.
constexpr Duration kPadding = 30ms;
// A longer queue gains nothing, and the news of it would come too late to steer by.
constexpr Duration kLongestQueue = 100ms;
constexpr double kLeastShare = 0.1;
// Latencies, as shares of the time allowed.
constexpr double kTarget = 0.6;
constexpr double kNoQueue = 0.3;
constexpr double kHighestTarget = 0.9;
// The same, over the usual latency. They count where the network is slow.
constexpr double kTargetOverUsual = 1.5;
constexpr double kNoQueueOverUsual = 1.3;
constexpr int kJitterOverUsual = 3;
// How the window follows the latency's distance from the target, in one period.
constexpr double kGain = 0.3;
constexpr double kMostError = 0.25;
constexpr Duration kRecoveryTime = 700ms;
// Lookups that are slow by nature look like a queue, so without late answers it ends in any case.
constexpr Duration kLongestHold = 30s;
constexpr Duration kFirstHold = 1500ms;  // before a trial
constexpr int kHoldGrowth = 4;

}  // namespace

void Throttle::OnAnswered(Duration latency, Duration allowed, Time now, Duration queued) {
  if (engaged_) {
    // No trial is needed while servers' queues explain one answer in three.
    if (2 * queued > latency) trial_at_ = std::min(now + hold_, trial_at_ + (3 * (now - steered_at_)));
    needed_ += (latency - needed_) / kRecentMemory;
    Steer(latency, allowed, now);
  } else if (strikes_ > 0) {
    strikes_ = ShowsAQueue(latency, allowed) ? strikes_ - 1 : strikes_ / 2;
  } else {
    // A plain mean at first. Then it rises slowly, so that a growing queue does not pass for the usual.
    usual_weight_ = std::min(usual_weight_ + 1, kUsualMemory);
    const Duration most = usual_weight_ == 1 ? latency : (2 * usual_) + 1ms;
    usual_ += (std::min(latency, most) - usual_) / usual_weight_;
  }
}

bool Throttle::ShowsAQueue(Duration latency, Duration allowed) const {
  return Seconds(latency) >
         std::max(kNoQueue * Seconds(std::min(allowed, kLongestQueue)), kNoQueueOverUsual * Seconds(usual_));
}

void Throttle::OnTooLate(Duration latency, Duration allowed, Time now, Duration queued) {
  const bool may_be_distance = queued < latency / 4 && latency < allowed + std::min(allowed, kLongestQueue);
  if (!engaged_ && may_be_distance) {
    strikes_ = std::max(strikes_ - 1, 0);
    return;
  }
  if (!engaged_) {
    const Duration step = std::min(now - std::exchange(late_at_, now), kMostTimePerStrike);
    // The queue that a stall leaves only shrinks.
    const bool runs_away = latency > std::max(std::exchange(latency_, latency), 2 * allowed);
    late_for_ = strikes_ == 0 ? 0ns : late_for_ + (step * (runs_away ? kWeightOfGrowth : 1));
    strikes_ = std::min(strikes_ + 1, kMostStrikes);
    if (strikes_ < kStrikesToEngage || late_for_ < kLeastTimeLate) return;
    engaged_ = true;
    hold_ = kFirstHold;
    trial_at_ = now + hold_;
    window_s_ = Seconds(kPadding + std::min(allowed, kLongestQueue)) / 2;
    steered_at_ = queued_at_ = held_at_ = now;
    recent_ = std::max(latency, std::min(allowed, kLongestQueue));
    needed_ = std::min(latency, allowed);
  }
  needed_ += std::max(std::min(latency, allowed) - needed_, Duration()) / kRecentMemory;
  late_at_ = now;
  allowed_ = allowed;
  // A full link's queue stays short while readers hold back. So now only a network that was slow before is
  // believed.
  Steer(std::max(latency, std::min(allowed, kLongestQueue)), allowed, now,
        may_be_distance && latency < kJitterOverUsual * usual_);
}

void Throttle::Steer(Duration latency, Duration allowed, Time now, bool may_be_distance) {
  allowed = std::min(allowed, kLongestQueue);
  latency_ = latency;
  const double period_s = Seconds(kPadding + latency);
  recent_ += (latency - recent_) / kRecentMemory;
  if (ShowsAQueue(std::min(latency, recent_), allowed)) queued_at_ = now;
  const double target_s = std::clamp(kTargetOverUsual * Seconds(usual_), kTarget * Seconds(allowed),
                                     kHighestTarget * Seconds(allowed));
  strikes_ = std::clamp(strikes_ + (latency >= allowed && !may_be_distance ? 1 : -1), 0, kMostStrikes);
  if (strikes_ >= kStrikesToEngage) PutOffTrial(now);
  const double error = (target_s - Seconds(latency)) / period_s;
  const double periods = std::min(1.0, Seconds(now - std::exchange(steered_at_, now)) / period_s);
  window_s_ *= 1 + (kGain * periods * std::clamp(error, -kMostError, kMostError));
  window_s_ = std::clamp(window_s_, kLeastShare * Seconds(kPadding), 2 * Seconds(kPadding + allowed));
  EndIfDue(now);
}

// A trial that fails shows that the queue is real, so the next comes later.
void Throttle::PutOffTrial(Time now) {
  if (now > trial_at_) hold_ = std::min(kHoldGrowth * hold_, kLongestHold);
  trial_at_ = now + hold_;
}

void Throttle::EndIfDue(Time now) {
  engaged_ = now - late_at_ < allowed_ + kLongestHold && now - held_at_ < 2 * kRecoveryTime;
  if (!engaged_) strikes_ = 0;
}

bool Throttle::SeesOverload(Time now) const { return engaged_ && now - late_at_ < kLongestQueue; }

bool Throttle::TakeTurn(Time now) {
  // Slight at first, since queues also empty for a moment while the fleet finds its share.
  const double recovered =
      std::pow(Seconds(now - std::min(queued_at_, trial_at_)) / Seconds(kRecoveryTime), 4);
  const double share = (window_s_ + (recovered * Seconds(kPadding))) / Seconds(kPadding + latency_);
  EndIfDue(now);
  if (share < 1) held_at_ = now;
  credit_ += engaged_ ? std::clamp(share, kLeastShare, 1.0) : 1;
  if (credit_ < 1) return false;
  credit_ -= 1;
  return true;
}

}  // namespace sheaf
