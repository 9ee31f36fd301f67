#include "flight/pacing.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "flight/tuning.h"

namespace sheaf {

// A reader that sends little hears little, and must still find out that the overload has ended.
double Pacing::Share::At(Time now) const {
  if (now - heard_at > tuning::kShareLasts) return 1;
  const double doublings = std::min(Seconds(now - heard_at) / Seconds(tuning::kShareDoublesIn),
                                    refusals / tuning::kRefusalsPerDoubling);
  return std::min(1.0, std::max(DecodeShare(advice.share), tuning::kLeastShare) * std::exp2(doublings));
}

// Whichever replica spoke last speaks for the shard, since the others' word is older.
void Pacing::Keep(uint32_t shard, const Advice& advice, Time now) {
  std::erase_if(shares_, [&](const Share& share) {
    return share.shard == shard || now - share.heard_at > tuning::kShareLasts;
  });
  if (DecodeShare(advice.share) < 1) shares_.push_back({shard, advice, now});
}

// A reader that seldom asks cannot tell, and takes the servers' word. So a long gap counts as lost.
void Pacing::Tally(bool is_lost, Time now) {
  const Duration since = std::max<Duration>(now - std::exchange(tallied_at_, now), 0ns);
  const Duration served = is_lost ? 0ns : std::min(since, tuning::kLongestStep);
  credit_ = std::clamp(credit_ + served - since + (since / tuning::kLookupsPerLoss), -tuning::kMostDebt,
                       tuning::kMostCredit);
}

double Pacing::ShareFor(Duration time, Time now) const {
  if (credit_ > 0ns) return 1;
  double least = 1;
  for (const Share& share : shares_) {
    if (Heeds(share) && time <= share.advice.share_up_to_ms * 1ms) least = std::min(least, share.At(now));
  }
  return least;
}

double Pacing::ShareOf(ShardSpan shards, Time now) const {
  double least = 1;
  for (const Share& share : shares_) {
    if (shards.Has(share.shard)) least = std::min(least, share.At(now));
  }
  return least;
}

Advice Pacing::LeastAdvice(Time now) const {
  const auto least = std::ranges::min_element(
      shares_, {}, [&](const Share& share) { return Heeds(share) ? share.At(now) : HUGE_VAL; });
  if (least == shares_.end() || !Heeds(*least)) return {};
  return {.share = EncodeShare(least->At(now)), .share_up_to_ms = least->advice.share_up_to_ms};
}

bool Pacing::HasWindow(Time now) const {
  return now < ends_at_ && now < cut_at_ + tuning::kWindowLasts + (tuning::kAmpleTime * slow_for_);
}

bool Pacing::Admits(Duration time, Time now) {
  if (const double share = ShareFor(time, now); share < 1 && random_.Fraction() >= share) {
    for (Share& each : shares_) ++each.refusals;
    Tally(/*is_lost=*/true, now);
    return false;
  }
  if (!HasWindow(now) || time > tuning::kAmpleTime * slow_for_) return true;
  if (static_cast<double>(in_flight_) >= window_ || now < next_send_) {
    refused_at_ = now;
    Tally(/*is_lost=*/true, now);
    return false;
  }
  if (window_ < 1)
    next_send_ = now + std::chrono::duration_cast<Duration>(last_latency_ * ((1 / window_) - 1));
  return true;
}

// A slow network is no queue, so a flight is slow once it has used half of the time that it usually has
// spare.
void Pacing::OnAnswered(Time sent, Duration time, Time now) {
  const Duration latency = now - sent;
  if (latency >= time) return OnMissed(sent, time, now, /*was_queued=*/false);
  Tally(/*is_lost=*/false, now);
  answered_sent_at_ = std::max(answered_sent_at_, sent);
  const bool has_window = HasWindow(now);
  const bool are_others_late = has_window || (run_ && now - landed_at_ < tuning::kLongestStep);
  if (are_others_late && time > tuning::kAmpleTime * slow_for_ && 2 * latency < time) return;
  last_latency_ = latency;
  const Duration since = now - std::exchange(landed_at_, now);
  if (run_) {
    run_->late_for += since;
    run_->lead -= since / tuning::kFlightsPerMissUndone;
    if (has_window || run_->lead <= 0ns) run_.reset();
  }
  if (!typical_) typical_ = latency;
  if (!has_window || latency < *typical_)
    *typical_ +=
        (latency - *typical_) / (latency > *typical_ ? tuning::kSlowerMemory : tuning::kFasterMemory);

  if (2 * latency < std::min(*typical_, time) + time) {
    window_ += window_ < 1 ? tuning::kGrowthBelowOne : tuning::kWindowGrowth;
    was_slow_ = false;
    if (has_window && now - refused_at_ < tuning::kLongestStep)
      ends_at_ = std::min(ends_at_ + (tuning::kFlightsPerPrompt * since), EndOfTerm(now));
    // A shard that this flight did not need is seldom heard from, and speaks for few lookups.
    for (Share& share : shares_) {
      if (share.heard_at < sent) share.advice.share = EncodeShare(2 * DecodeShare(share.advice.share));
    }
  } else if (has_window && sent >= round_at_) {
    round_at_ = now;
    if (std::exchange(was_slow_, true)) Cut(/*for_a_miss=*/false, now);
  }
}

// More than the cluster can take makes most lookups late, and ever later until some buffer is full. Fewer
// may have another cause, and then each lookup that is held back is one more that is lost.
void Pacing::OnMissed(Time sent, Duration time, Time now, bool was_queued) {
  if (sent < moved_at_) return;
  Tally(/*is_lost=*/true, now);
  // If much later flights have been on time, a patient one was held by a server that had stopped.
  if (HasWindow(now) && time > tuning::kAmpleTime * slow_for_ &&
      answered_sent_at_ > sent + tuning::kLongestStep)
    return;
  const Duration latency = now - sent;
  const Duration since = std::min(now - std::exchange(landed_at_, now), tuning::kLongestStep);
  const bool is_clear = was_queued || 2 * latency > 3 * time;
  // A prompt refusal does not show that lookups with more time would fare as badly. A miss does, and callers
  // that are behind give each lookup whatever time is left, so that some have next to none.
  if (2 * latency < time) {
    if (!HasWindow(now)) slow_for_ = run_ ? std::min(slow_for_, time) : time;
  } else {
    slow_for_ = HasWindow(now) ? std::max(slow_for_, time) : time;
  }
  last_latency_ = HasWindow(now) ? std::max(slow_for_, time) : time;
  if (!run_) run_ = {.first_sent = sent, .first_latency = latency};
  if (sent > run_->first_sent) {
    if (is_clear) {
      run_->late_for += since;
      run_->lead += since;
    }
    // The queue that a stall leaves only shrinks.
    const Duration growth = std::clamp(latency - run_->first_latency, 0ns, 4 * (sent - run_->first_sent));
    if (run_->late_for + (tuning::kWeightOfGrowth * growth) >= tuning::kLongestBurst)
      Open(latency, time, now);
  }
  if (HasWindow(now) && sent >= round_at_) {
    round_at_ = now;
    if (std::exchange(was_slow_, true) || is_clear) Cut(/*for_a_miss=*/true, now);
  }
}

void Pacing::Open(Duration latency, Duration time, Time now) {
  if (!HasWindow(now)) {
    window_ = static_cast<double>(in_flight_ + 1) * Seconds(time) / Seconds(time + latency);
    cut_at_ = round_at_ = now;
    if (window_ > tuning::kNarrowWindow) Cut(/*for_a_miss=*/true, now);
  }
  ends_at_ = EndOfTerm(now);
  run_.reset();
}

Time Pacing::EndOfTerm(Time now) const { return now + tuning::kTerm + (tuning::kAmpleTime * slow_for_); }

// A wide window would take too many rounds to close gently, and a narrow one too long to open again.
void Pacing::Cut(bool for_a_miss, Time now) {
  window_ = std::min(window_, static_cast<double>(in_flight_ + 2));
  const double hard_cut = std::max(window_ * tuning::kCutAfterMiss, tuning::kNarrowWindow);
  window_ =
      std::max(tuning::kLeastShare, std::min(window_ * tuning::kWindowCut, for_a_miss ? hard_cut : window_));
  cut_at_ = now;
}

}  // namespace sheaf
