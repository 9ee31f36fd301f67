#include "net/send_pace.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

constexpr double kCut = 0.8;
// A cut needs this long to show in the queue.
constexpr Duration kCutInterval = 60ms;
// After t seconds without a queue, the limit grows by t times this multiple of itself each second.
constexpr double kAcceleration = 4;
// It also grows by this each second, whatever it is, so that a slow sender gains on a fast one.
constexpr double kStepBytesPerS = 512 << 10;
constexpr double kMostBytesPerS = 4e9;
constexpr Duration kThroughputMemory = 150ms;
constexpr double kLateAcksOfAQueue = 4;
constexpr double kBytesPerAck = 64 << 10;  // at most
constexpr Duration kToleranceMemory = 30s;
constexpr Duration kCycle = 4s;
constexpr Duration kLull = 1s;
constexpr Duration kDrain = 300ms;
constexpr double kLullShare = 0.5;

double Ratio(Duration a, Duration b) { return std::chrono::duration<double>(a) / b; }

}  // namespace

std::optional<double> SendPace::Next(Duration elapsed, Duration wall_clock, const SendProgress& progress) {
  elapsed = std::max(elapsed, kPeriod);
  const SendProgress last = std::exchange(last_, progress);
  const auto bytes = static_cast<double>(progress.acknowledged_bytes - last.acknowledged_bytes);
  throughput_ += (bytes / Ratio(elapsed, 1s) - throughput_) * Ratio(elapsed, elapsed + measured_);
  measured_ = std::min(measured_ + elapsed, kThroughputMemory);
  since_cut_ += elapsed;

  // A peer that is slow to read may put off an acknowledgement, but that then covers all that it has got.
  // Only one that leaves out old bytes proves that they are still on their way, and it takes proof to begin
  // limiting.
  const uint64_t old_bytes = std::exchange(sent_before_last_, last.sent_bytes);
  if (bytes > 0) late_acks_ = last.acknowledged_bytes < old_bytes ? late_acks_ + 1 : 0;
  const bool proven =
      (limit_ || (bytes > 0 && progress.acknowledged_bytes < old_bytes)) && late_acks_ >= LateAcksNeeded();
  // The smoothed delay outlasts its queue, so some bytes must also have been under way for a whole period.
  const Duration delay = progress.acknowledged_bytes < last.sent_bytes ? progress.queue_delay : 0ms;

  const int64_t cycle = wall_clock / kCycle;
  const Duration phase = wall_clock % kCycle;
  if (lull_ && (lull_->cycle != cycle || phase >= kLull)) EndLull();
  if (!lull_ && phase < kLull && limit_)
    lull_ = Lull{.cycle = cycle, .limit = std::max(Rate() * kLullShare, kLeastBytesPerS)};
  if (lull_) {
    lull_->length += elapsed;
    if (lull_->length >= kDrain) lull_->peak = std::max(lull_->peak.value_or(0ms), delay);
    return lull_->limit;
  }

  if (!proven || delay <= tolerance_.delay) {
    SpeedUp(elapsed);
    return limit_;
  }
  calm_ = {};
  if (since_cut_ >= kCutInterval) {
    since_cut_ = {};
    limit_ = std::max(Rate() * kCut, kLeastBytesPerS);
  }
  return limit_;
}

// A queue delays every packet, and a host's stall only those that it catches. But a slow sender hears too
// seldom to wait for the difference.
int SendPace::LateAcksNeeded() const {
  const double acks_per_s = limit_.value_or(kMostBytesPerS) / kBytesPerAck;
  return static_cast<int>(std::min(kLateAcksOfAQueue, acks_per_s * Ratio(kCutInterval / 2, 1s)));
}

double SendPace::Rate() const { return std::min(limit_.value_or(kMostBytesPerS), throughput_); }

void SendPace::EndLull() {
  // It takes two, because a sender that starts during one fills the queue until it has noticed.
  if (const std::optional<Duration> peak = lull_->peak) {
    tolerance_.delay = std::max(kTarget, 2 * std::min(*peak, tolerance_.last_peak));
    tolerance_.last_peak = *peak;
  }
  throughput_ = lull_->limit / kLullShare;
  lull_.reset();
}

void SendPace::SpeedUp(Duration elapsed) {
  calm_ += elapsed;
  tolerance_.clear = last_.queue_delay < tolerance_.delay / 4 ? tolerance_.clear + elapsed : 0ms;
  if (tolerance_.clear > kCycle) {
    const double kept = Ratio(kToleranceMemory, kToleranceMemory + elapsed);
    tolerance_.delay = std::max(kTarget, std::chrono::duration_cast<Duration>(tolerance_.delay * kept));
    tolerance_.last_peak = std::min(tolerance_.last_peak, tolerance_.delay / 2);
  }
  if (!limit_) return;
  *limit_ += (kStepBytesPerS + *limit_ * kAcceleration * Ratio(calm_, 1s)) * Ratio(elapsed, 1s);
  if (*limit_ >= kMostBytesPerS) limit_.reset();
}

void PathMemory::Note(const std::string& address, const SendPace& pace, Time now) {
  const std::lock_guard lock(mutex_);
  paths_[address] = {now, pace.tolerance()};
}

SendPace PathMemory::Resume(const std::string& address, Time now) const {
  const std::lock_guard lock(mutex_);
  const auto found = paths_.find(address);
  if (found == paths_.end()) return {};
  const auto& [noted, tolerance] = found->second;
  return now - noted < kToleranceMemory ? SendPace(tolerance) : SendPace();
}

}  // namespace sheaf
