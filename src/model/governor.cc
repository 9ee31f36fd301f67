#include "model/governor.h"

#include <algorithm>
#include <bit>
#include <cmath>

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

constexpr Duration kOnset = 100ms;
constexpr Duration kShortestDrain = 70ms;
constexpr double kHardestPush = 0.7;
constexpr double kRisePerSecond = 0.5;

// A float's bits are near enough to its logarithm, and cost a call nothing.
uint32_t RoughLog(uint32_t number) { return std::bit_cast<uint32_t>(static_cast<float>(number)); }
double FromRoughLog(uint64_t log) { return std::bit_cast<float>(static_cast<uint32_t>(log)); }

}  // namespace

const Advice& Governor::OnCall(Time now, Duration waited, const ShardCallHeader& call) {
  if (!window_began_) {
    window_began_ = now;
    last_arrival_ = now - waited;
  }
  ++window_.calls;
  window_.served += call.IsLateAfter(waited) ? kLateCallsCost : 1;
  window_.demand += 1 / std::max(DecodeShare(call.share_sent), kLeastShareSent);
  window_.log_times +=
      RoughLog(call.remaining_us == 0 ? kLongestTimeUs
                                      : std::clamp(call.remaining_us, kShortestTimeUs, kLongestTimeUs));
  window_.waits += waited;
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

  if (wait <= target) {
    stood_since_.reset();
    const double rise = 1 + (kRisePerSecond * length);
    if (limit_) *limit_ *= rise;
    capacity_.count *= rise;
  } else if (!stood_since_) {  // This window may hold a pause, so it says nothing of the capacity.
    stood_since_ = now;
    lowest_wait_s_ = wait;
  } else {
    lowest_wait_s_ = std::min(lowest_wait_s_, wait);
    capacity_.Add(window_.served, length, keep);
    const bool is_outrun = now - *stood_since_ >= kOnset && wait >= lowest_wait_s_ + target &&
                           capacity_.per_second() * demand_.seconds < demand_.count;
    if (limit_ || is_outrun) limit_ = capacity_.per_second();
  }

  const double push = std::max(kHardestPush, 1 - ((wait - target) / std::max(Seconds(kShortestDrain), time)));
  const double share = limit_ ? *limit_ * push * demand_.seconds / demand_.count : 1;
  if (share >= 1 && !stood_since_) {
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
