#include "model/governor.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace sheaf {
namespace {

// A window lasts for both. The past fades over the longer of the other two.
constexpr Duration kWindow = 10ms;
constexpr uint32_t kWindowCalls = 8;
constexpr Duration kMemory = 50ms;
constexpr double kMemoryCalls = 200;
constexpr Duration kLongestLull = 1s;  // A longer one would hide the demand that ends it.

constexpr uint32_t kShortestTimeUs = 1000;
constexpr uint32_t kLongestTimeUs = 10'000'000;  // also that of a call with no deadline
constexpr double kLeastShareSent = 0.03;         // so that no single call stands for a crowd
constexpr double kLateCallsCost = 0.5;

// Both are parts of the typical call's time.
constexpr double kTargetWait = 0.15;
constexpr double kAmpleTime = 4;

// For which a queue must stand, and grow. A burst fills fewer.
constexpr uint32_t kWindowsToBegin = 8;
constexpr uint32_t kWindowsToMeasure = 3;
constexpr Duration kShortestDrain = 70ms;
constexpr double kHardestPush = 0.7;
// The longer that a limit brings no queue, the likelier that it is far too low.
constexpr double kRisePerSecond = 0.5;
constexpr double kQuickening = 4;
constexpr double kHeeded = 0.9;  // of the share that it asks for

// A float's bits are near enough to its logarithm, and cost a call nothing.
uint32_t RoughLog(uint32_t number) { return std::bit_cast<uint32_t>(static_cast<float>(number)); }
double FromRoughLog(uint64_t log) { return std::bit_cast<float>(static_cast<uint32_t>(log)); }

}  // namespace

const Advice& Governor::OnCall(Time now, Duration waited, const ShardCallHeader& call) {
  if (!window_began_) {
    window_began_ = now;
    last_arrival_ = last_served_ = now - waited;
  }
  ++window_.calls;
  // A router or a busy client that sends less makes as many calls as before, but smaller ones.
  const double ids = std::max(call.id_count, 1U);
  window_.served += ids * (call.IsLateAfter(waited) ? kLateCallsCost : 1);
  window_.demand += ids / std::max(DecodeShare(call.share_sent), kLeastShareSent);
  window_.log_times +=
      RoughLog(call.remaining_us == 0 ? kLongestTimeUs
                                      : std::clamp(call.remaining_us, kShortestTimeUs, kLongestTimeUs));
  window_.waits += waited;
  window_.has_lull |= call.IsLateAfter(now - waited - std::exchange(last_served_, now));
  if (now - *window_began_ >= kWindow && window_.calls >= kWindowCalls) EndWindow(now, now - waited);
  return advice_;
}

void Governor::EndWindow(Time now, Time arrived) {
  const double length = Seconds(now - *window_began_);
  const double wait = Seconds(window_.waits) / window_.calls;
  const double time = FromRoughLog(window_.log_times / window_.calls) / 1e6;
  const double target = kTargetWait * time;
  const double keep = std::exp(-std::min(length / Seconds(kMemory), window_.calls / kMemoryCalls));
  demand_.Add(window_.demand, Seconds(std::min(arrived - last_arrival_, kLongestLull)), keep);

  if (wait <= target || window_.has_lull) {
    standing_windows_ = 0;
    // Until clients have heard of the last rise, the lack of a queue says nothing.
    const bool is_heeded = window_.served >= kHeeded * DecodeShare(advice_.share) * window_.demand;
    const double tried_s = is_heeded ? length : 0;
    calm_s_ += tried_s;
    const double rise = 1 + ((kRisePerSecond + (kQuickening * calm_s_)) * tried_s);
    if (limit_) *limit_ *= rise;
    capacity_.count *= rise;
  } else if (++standing_windows_ == 1) {  // This window may hold a pause, so it says nothing of the capacity.
    lowest_wait_s_ = wait;
  } else {
    lowest_wait_s_ = std::min(lowest_wait_s_, wait);
    capacity_.Add(window_.served, length, keep);
    if (standing_windows_ > (limit_ ? kWindowsToMeasure : kWindowsToBegin) &&
        wait >= lowest_wait_s_ + target && capacity_.per_second() * demand_.seconds < demand_.count) {
      limit_ = capacity_.per_second();
      calm_s_ = 0;
    }
  }

  const double push = std::max(kHardestPush, 1 - ((wait - target) / std::max(Seconds(kShortestDrain), time)));
  const double share = limit_ ? *limit_ * push * demand_.seconds / demand_.count : 1;
  if (share >= 1 && standing_windows_ == 0) {
    limit_.reset();
    capacity_ = {};
  }
  advice_ = {.share = EncodeShare(share),
             .share_up_to_ms = static_cast<uint16_t>(std::ceil(kAmpleTime * time * 1e3)),
             .queue_us = static_cast<uint32_t>(std::clamp<double>(wait * 1e6, 0, UINT32_MAX))};
  window_began_ = now;
  last_arrival_ = arrived;
  window_ = {};
}

}  // namespace sheaf
