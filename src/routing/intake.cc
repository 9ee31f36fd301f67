#include "routing/intake.h"

#include <algorithm>

namespace sheaf {
namespace {

// The size of a full batch, and how each one moves it.
constexpr size_t kLeastFullBytes = size_t{4} << 20;
constexpr size_t kMostFullBytes = size_t{8} << 20;
constexpr int kQuickPercent = 25;
constexpr size_t kFullBytesShrink = size_t{1} << 10;
constexpr size_t kFullBytesGrowth = 9 * kFullBytesShrink;
// The limit on work in flight, for each thread, and how a batch's bytes move it.
constexpr size_t kMostThreadBytes = size_t{12} << 20;
constexpr size_t kLeastThreadBytes = size_t{4} << 20;
constexpr size_t kIdleThreadBytes = size_t{384} << 10;
constexpr size_t kBatchPercent = 75;
constexpr int kSlowPercent = 90;
constexpr size_t kBytesPerShrink = 3;
constexpr size_t kBytesPerGrowth = 10;
constexpr Duration kOverloadMemory = 10ms;
constexpr size_t kQueueBytes = size_t{1} << 30;  // of answers; what waits is only the IDs
constexpr size_t kBytesPerLookup = 4096;
constexpr size_t kLeastRowBytes = 48;  // below this, the cost of an ID is not its row
// A lookup follows the last batch by at most as long as its own messages would take, and a small share of its
// time. Where batches are slow, so are messages.
constexpr Duration kLeastWindowPerShard = 35us;
constexpr int kBatchTimePerWindow = 4;
constexpr int kDeadlinePerWindow = 8;
constexpr int kDeadlinePerWait = 3;
// Smaller batches say little of a thread's speed. The memories are in batches.
constexpr size_t kLeastTimedBytes = size_t{1} << 20;
constexpr double kEngineMemory = 32;
constexpr double kThreadMemory = 4;
constexpr double kPassedOverMemory = 256;
constexpr double kMostSlowness = 3;
constexpr double kOrdinarySlowness = 1.25;

Time ShedAt(const PendingLookup& lookup) {
  return lookup.arrived + ((lookup.deadline - lookup.arrived) / kDeadlinePerWait);
}

}  // namespace

Intake::Intake(size_t threads)
    : threads_(threads), full_bytes_(kLeastFullBytes), limit_(kMostThreadBytes * threads) {}

void Intake::SetShape(size_t row_bytes, uint32_t shards) {
  row_bytes_ = row_bytes;
  shards_ = shards;
}

void Intake::Add(PendingLookup lookup) {
  const size_t ids = lookup.request.ids.size();
  const Duration per_shard =
      std::max(kLeastWindowPerShard, batch_time_.mean() / kBatchTimePerWindow / shards_);
  const Duration window = std::min<Duration>(per_shard * std::min<size_t>(ids, shards_),
                                             (lookup.deadline - lookup.arrived) / kDeadlinePerWindow);
  const size_t bytes = kBytesPerLookup + (ids * std::max(row_bytes_, kLeastRowBytes));
  leave_by_ = std::min(leave_by_, last_departure_ + window);
  shed_at_ = std::min(shed_at_, ShedAt(lookup));
  queued_bytes_ += bytes;
  queue_.push_back({.lookup = std::move(lookup), .bytes = bytes, .window = window});
}

void Intake::Finished(const Load& load, Time now) {
  threads_[load.thread].bytes -= load.bytes;
  bytes_in_flight_ -= load.bytes;
  batch_time_.Add(std::min(now - load.left, 2 * batch_time_.mean()));
  LearnSlowness(load, now);
  if (load.quick_until) {
    full_bytes_ = now < *load.quick_until ? full_bytes_ + kFullBytesGrowth : full_bytes_ - kFullBytesShrink;
    full_bytes_ = std::clamp(full_bytes_, kLeastFullBytes, kMostFullBytes);
  }
  limit_ = now > load.slow_after ? limit_ - std::min(limit_, load.bytes / kBytesPerShrink)
                                 : limit_ + (load.bytes / kBytesPerGrowth);
  limit_ = std::clamp(limit_, kLeastThreadBytes * threads_.size(), kMostThreadBytes * threads_.size());
}

void Intake::LearnSlowness(const Load& load, Time now) {
  for (Thread& thread : threads_) thread.slowness += (1 - thread.slowness) / kPassedOverMemory;
  if (load.bytes < kLeastTimedBytes || now <= load.left) return;
  const double ns_per_byte = static_cast<double>((now - load.left) / 1ns) / static_cast<double>(load.bytes);
  if (ns_per_byte_ == 0) ns_per_byte_ = ns_per_byte;
  const double slowness = std::min(ns_per_byte / ns_per_byte_, kMostSlowness);
  ns_per_byte_ *= 1 + ((slowness - 1) / kEngineMemory);
  threads_[load.thread].slowness += (slowness - threads_[load.thread].slowness) / kThreadMemory;
}

Intake::Decisions Intake::Decide(Time now) {
  Decisions decisions;
  while (!queue_.empty()) {
    const std::optional<size_t> thread = FreeThread();
    if (!thread && queued_bytes_ < BatchBytes()) break;  // the first to be free will take them all
    const bool full = !thread || bytes_in_flight_ >= limit_;
    if (full || now < overloaded_until_) {
      decisions.decide_again_at = Shed(now, decisions.refused);
      if (!decisions.refused.empty()) overloaded_until_ = now + kOverloadMemory;
      if (full || queue_.empty()) break;
    }
    if (queued_bytes_ < BatchBytes() && bytes_in_flight_ > 0 && now < leave_by_) {
      decisions.decide_again_at = leave_by_;
      break;
    }
    decisions.dispatches.push_back(TakeBatch(*thread, /*newest_first=*/now < overloaded_until_, now));
  }
  return decisions;
}

// On a machine where even one full batch a thread is slow, batches shrink with the limit.
size_t Intake::BatchBytes() const {
  return std::min(full_bytes_, limit_ / threads_.size() * kBatchPercent / 100);
}

// The least loaded of those that are not at work. Ties go round, so that every thread's connections stay
// warm, unless one thread is clearly quicker.
std::optional<size_t> Intake::FreeThread() const {
  std::optional<size_t> best;
  for (size_t step = 0; step < threads_.size(); ++step) {
    const size_t next = (next_thread_ + step) % threads_.size();
    const Thread& thread = threads_[next];
    if (thread.bytes >= kIdleThreadBytes && !thread.waiting) continue;
    const Thread& rival = threads_[best.value_or(next)];
    const bool quicker = thread.bytes == rival.bytes && thread.slowness * kOrdinarySlowness < rival.slowness;
    if (!best || thread.bytes < rival.bytes || quicker) best = next;
  }
  return best;
}

PendingLookup Intake::Remove(Waiting& waiting) {
  queued_bytes_ -= waiting.bytes;
  return std::move(waiting.lookup);
}

Intake::Dispatch Intake::TakeBatch(size_t thread, bool newest_first, Time now) {
  Dispatch dispatch{.load = {.thread = thread, .left = now},
                    .shared = bytes_in_flight_ < kIdleThreadBytes * (threads_.size() - 1)};
  Load& load = dispatch.load;
  const double share = std::clamp(kOrdinarySlowness / threads_[thread].slowness, 0.5, 1.0);
  const auto most_bytes = static_cast<size_t>(static_cast<double>(BatchBytes()) * share);
  while (!queue_.empty() && load.bytes < most_bytes) {
    Waiting& next = newest_first ? queue_.back() : queue_.front();
    load.bytes += next.bytes;
    dispatch.lookups.push_back(Remove(next));
    newest_first ? queue_.pop_back() : queue_.pop_front();
  }
  // Neither one hurried lookup nor one patient one should speak for every batch.
  const Time deadline = dispatch.lookups[dispatch.lookups.size() / 2].deadline;
  load.slow_after = now + ((deadline - now) * kSlowPercent / 100);
  if (load.bytes >= BatchBytes()) load.quick_until = now + ((deadline - now) * kQuickPercent / 100);
  last_departure_ = now;
  leave_by_ = queue_.empty() ? kNever : queue_.front().lookup.arrived + queue_.front().window;
  threads_[load.thread].bytes += load.bytes;
  threads_[load.thread].waiting = false;
  bytes_in_flight_ += load.bytes;
  next_thread_ = (load.thread + 1) % threads_.size();
  return dispatch;
}

// Returns when it should next be called.
Time Intake::Shed(Time now, std::vector<PendingLookup>& refused) {
  for (; queued_bytes_ > kQueueBytes && queue_.size() > 1; queue_.pop_back())
    refused.push_back(Remove(queue_.back()));
  if (now < shed_at_) return shed_at_;
  shed_at_ = kNever;
  Duration shortest_wait = Duration::max();
  std::erase_if(queue_, [&](Waiting& waiting) {
    if (now < ShedAt(waiting.lookup)) {
      shed_at_ = std::min(shed_at_, ShedAt(waiting.lookup));
      shortest_wait = std::min(shortest_wait, ShedAt(waiting.lookup) - waiting.lookup.arrived);
      return false;
    }
    refused.push_back(Remove(waiting));
    return true;
  });
  // Each pass reads the whole queue, which is longer if lookups are patient.
  constexpr Duration kLeastInterval = 200us;
  constexpr int kPassesPerWait = 32;
  shed_at_ = std::max(shed_at_,
                      now + std::clamp(shortest_wait / kPassesPerWait, kLeastInterval, kOverloadMemory / 2));
  return shed_at_;
}

std::vector<PendingLookup> Intake::TakeAll() {
  std::vector<PendingLookup> all;
  for (; !queue_.empty(); queue_.pop_front()) all.push_back(Remove(queue_.front()));
  return all;
}

}  // namespace sheaf
