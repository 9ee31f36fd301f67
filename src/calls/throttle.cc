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
// How the window follows the latency's distance from the target, in one period.
constexpr double kGain = 0.3;
constexpr double kMostError = 0.25;
constexpr Duration kRecoveryTime = 700ms;
// Lookups that are slow by nature look like a queue, so without late answers it ends in any case.
constexpr Duration kLongestHold = 30s;
constexpr Duration kLevelTime = 3s;
constexpr int kLevelPerSwing = 10;

}  // namespace

void Throttle::OnAnswered(Duration latency, Duration allowed, Time now) {
  if (engaged_) {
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

void Throttle::OnTooLate(Duration latency, Duration allowed, Time now) {
  if (!engaged_) {
    const Duration since_last = now - std::exchange(late_at_, now);
    late_for_ = strikes_ == 0 ? 0ns : late_for_ + std::min(since_last, kMostTimePerStrike);
    strikes_ = std::min(strikes_ + 1, kMostStrikes);
    if (strikes_ < kStrikesToEngage || late_for_ < kLeastTimeLate) return;
    engaged_ = true;
    strikes_ = 0;
    window_s_ = Seconds(kPadding + std::min(allowed, kLongestQueue)) / 2;
    steered_at_ = queued_at_ = held_at_ = now;
    recent_ = std::max(latency, std::min(allowed, kLongestQueue));
    needed_ = std::min(latency, allowed);
  }
  needed_ += std::max(std::min(latency, allowed) - needed_, Duration()) / kRecentMemory;
  late_at_ = level_since_ = now;
  allowed_ = allowed;
  Steer(std::max(latency, std::min(allowed, kLongestQueue)), allowed, now);
}

void Throttle::Steer(Duration latency, Duration allowed, Time now) {
  allowed = std::min(allowed, kLongestQueue);
  latency_ = latency;
  const double period_s = Seconds(kPadding + latency);
  recent_ += (latency - recent_) / kRecentMemory;
  if (ShowsAQueue(std::min(latency, recent_), allowed)) queued_at_ = now;
  const double target_s = std::clamp(kTargetOverUsual * Seconds(usual_), kTarget * Seconds(allowed),
                                     kHighestTarget * Seconds(allowed));
  LearnIfLevel(target_s, now);
  const double error = (target_s - Seconds(latency)) / period_s;
  const double periods = std::min(1.0, Seconds(now - std::exchange(steered_at_, now)) / period_s);
  window_s_ *= 1 + (kGain * periods * std::clamp(error, -kMostError, kMostError));
  window_s_ = std::clamp(window_s_, kLeastShare * Seconds(kPadding), 2 * Seconds(kPadding + allowed));
  EndIfDue(now);
}

// A latency that sending ever less does not lower is no queue: the network has become slower.
void Throttle::LearnIfLevel(double target_s, Time now) {
  if (Seconds(recent_) <= target_s || std::chrono::abs(recent_ - level_) * kLevelPerSwing > level_) {
    level_ = recent_;
    level_since_ = now;
  } else if (now - level_since_ >= kLevelTime) {
    usual_ = recent_;
  }
}

void Throttle::EndIfDue(Time now) {
  engaged_ = now - late_at_ < allowed_ + kLongestHold && now - held_at_ < 2 * kRecoveryTime;
}

bool Throttle::SeesOverload(Time now) const { return engaged_ && now - late_at_ < kLongestQueue; }

bool Throttle::TakeTurn(Time now) {
  // Slight at first, since queues also empty for a moment while the fleet finds its share.
  const double recovered = std::pow(Seconds(now - queued_at_) / Seconds(kRecoveryTime), 4);
  const double share = (window_s_ + (recovered * Seconds(kPadding))) / Seconds(kPadding + latency_);
  EndIfDue(now);
  if (share < 1) held_at_ = now;
  credit_ += engaged_ ? std::clamp(share, kLeastShare, 1.0) : 1;
  if (credit_ < 1) return false;
  credit_ -= 1;
  return true;
}

}  // namespace sheaf
