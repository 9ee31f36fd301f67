#include "engine/lookup_queue.h"

#include <algorithm>

#include "base/memory_ledger.h"

namespace sheaf {
namespace {

constexpr size_t kFullBatchBytes = size_t{4} << 20;
constexpr Duration kWindow = 1ms;
constexpr Duration kBudgetPoll = 500us;
constexpr int kDeadlinePerCycle = 5;
constexpr size_t kLookupsWorthWaitingFor = 4;
constexpr int kDeadlinePerWait = 3;
// The limit on bytes in flight, for each thread, and how a lookup's bytes move it.
constexpr size_t kLeastThreadBytes = size_t{6} << 20;
constexpr size_t kMostThreadBytes = size_t{12} << 20;
constexpr size_t kBytesPerShrink = 3;
constexpr size_t kBytesPerGrowth = 10;
constexpr size_t kNearlyIdleBytes = size_t{1} << 20;
// What a lookup counts for. A large one has only some of its calls out at a time, and never fills a thread.
constexpr size_t kBytesPerLookup = size_t{4} << 10;
constexpr size_t kLeastRowBytes = 48;  // below this, the cost of an ID is not its row
constexpr size_t kMostLookupBytes = size_t{5} << 20;
// Of answers. What waits is only the IDs.
constexpr MemoryPart kWaiting{.most_bytes = size_t{1} << 30, .one_in = 4};
// Each pass walks the whole queue, and the longer that lookups wait, the longer it is.
constexpr Duration kLeastShedInterval = 500us;
constexpr int kWaitPerShedInterval = 64;

Duration PatienceOf(const PendingLookup& lookup) { return std::min(lookup.patience, kWindow); }

Time ShedAt(const PendingLookup& lookup) {
  return lookup.arrived + ((lookup.deadline - lookup.arrived) / kDeadlinePerWait);
}

}  // namespace

LookupQueue::LookupQueue(size_t threads, std::shared_ptr<SharedBudget> budget)
    : budget_(std::move(budget)),
      thread_bytes_(threads),
      burdens_(threads),
      limit_(kMostThreadBytes * threads) {}

LookupQueue::~LookupQueue() {
  budget_->Leave(this);
  budget_->Release(bytes_in_flight_);
}

void LookupQueue::Add(PendingLookup lookup, size_t row_bytes) {
  lookup.admitted_bytes = std::min(
      kMostLookupBytes, kBytesPerLookup + std::max(row_bytes, lookup.request.ids.size() * kLeastRowBytes));
  lookup.waived_bytes = 0;
  patience_ += PatienceOf(lookup);
  leave_by_ = std::min(leave_by_, lookup.arrived + ((lookup.deadline - lookup.arrived) / kDeadlinePerCycle));
  shed_at_ = std::min(shed_at_, ShedAt(lookup));
  waiting_bytes_ += lookup.admitted_bytes;
  uint64_t& turn = last_turns_[lookup.caller];
  turn = std::max(turn, turn_) + lookup.admitted_bytes;
  waiting_.emplace(turn, std::move(lookup));
}

void LookupQueue::Release(size_t thread, size_t bytes, size_t late_bytes) {
  thread_bytes_[thread] -= bytes + std::exchange(burdens_[thread], 0);
  bytes_in_flight_ -= bytes;
  budget_->Release(bytes);
  limit_ += (bytes - late_bytes) / kBytesPerGrowth;
  limit_ -= std::min(limit_, late_bytes / kBytesPerShrink);
  limit_ =
      std::clamp(limit_, kLeastThreadBytes * thread_bytes_.size(), kMostThreadBytes * thread_bytes_.size());
}

void LookupQueue::Burden(size_t thread, size_t bytes) {
  burdens_[thread] += bytes;
  thread_bytes_[thread] += bytes;
}

LookupQueue::Decisions LookupQueue::Decide(Time now, std::optional<size_t> own_thread) {
  Decisions decisions;
  while (!waiting_.empty()) {
    const std::optional<size_t> thread = ChooseThread(own_thread);
    const Time leave_by = std::min(leave_by_, last_departure_ + Cycle());
    if (thread && waiting_bytes_ < kFullBatchBytes && now < leave_by) {
      decisions.decide_again_at = leave_by;
      break;
    }
    if (!thread) budget_->Leave(this);
    if (!thread || !budget_->TakeTurn(this, bytes_in_flight_)) {
      if (now >= shed_at_ || waiting_bytes_ > kWaiting.bytes()) Shed(now, decisions.refused);
      decisions.is_blocked = !waiting_.empty();
      // Nothing tells it of what other queues release.
      decisions.decide_again_at =
          thread && decisions.is_blocked ? std::min(shed_at_, now + kBudgetPoll) : shed_at_;
      break;
    }
    decisions.dispatches.push_back(TakeBatch(*thread));
    last_departure_ = now;
    last_batch_size_ = decisions.dispatches.back().lookups.size();
  }
  return decisions;
}

Duration LookupQueue::Cycle() const {
  // A lookup comes half-way through a cycle, on average.
  const int factor = last_batch_size_ >= kLookupsWorthWaitingFor ? 2 : 1;
  return std::max(factor * patience_ / std::ssize(waiting_), bytes_in_flight_ > 0 ? kWindow : 0ns);
}

std::optional<size_t> LookupQueue::ChooseThread(std::optional<size_t> own_thread) const {
  if (own_thread && thread_bytes_[*own_thread] < kNearlyIdleBytes) return own_thread;
  const auto least = std::ranges::min_element(thread_bytes_);
  if (*least >= std::min(limit_, SharedBudget::kBytes.bytes()) / thread_bytes_.size()) return std::nullopt;
  return least - thread_bytes_.begin();
}

LookupQueue::Dispatch LookupQueue::TakeBatch(size_t thread) {
  Dispatch dispatch{.thread = thread};
  size_t bytes = 0;
  for (; !waiting_.empty() && bytes < kFullBatchBytes; waiting_.erase(waiting_.begin())) {
    auto& [turn, lookup] = *waiting_.begin();
    if (bytes > 0 && lookup.admitted_bytes >= kFullBatchBytes)
      break;  // so that the others need not wait for it
    turn_ = std::max(turn_, turn - lookup.admitted_bytes);
    bytes += lookup.admitted_bytes;
    patience_ -= PatienceOf(lookup);
    dispatch.lookups.push_back(std::move(lookup));
  }
  waiting_bytes_ -= bytes;
  thread_bytes_[thread] += bytes;
  bytes_in_flight_ += bytes;
  budget_->Take(bytes);
  ForgetIfEmpty();
  return dispatch;
}

void LookupQueue::Shed(Time now, Lookups& refused) {
  const size_t most = kWaiting.bytes();
  const size_t room = waiting_bytes_ > most ? most / 2 : most;
  waiting_bytes_ = 0;
  shed_at_ = kNever;
  last_turns_.clear();
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    auto& [turn, lookup] = *next;
    if (now >= ShedAt(lookup) || lookup.cancelled() || waiting_bytes_ > room) {
      patience_ -= PatienceOf(lookup);
      refused.push_back(std::move(lookup));
      next = waiting_.erase(next);
      continue;
    }
    waiting_bytes_ += lookup.admitted_bytes;
    const Duration interval =
        std::max(kLeastShedInterval, (ShedAt(lookup) - lookup.arrived) / kWaitPerShedInterval);
    shed_at_ = std::min(shed_at_, std::max(ShedAt(lookup), now + interval));
    last_turns_[lookup.caller] = turn;
    ++next;
  }
  ForgetIfEmpty();
}

void LookupQueue::ForgetIfEmpty() {
  if (!waiting_.empty()) return;
  budget_->Leave(this);
  last_turns_.clear();
  patience_ = 0ns;
  leave_by_ = shed_at_ = kNever;
}

Lookups LookupQueue::TakeAll() {
  Lookups all;
  for (; !waiting_.empty(); waiting_.erase(waiting_.begin()))
    all.push_back(std::move(waiting_.begin()->second));
  waiting_bytes_ = 0;
  ForgetIfEmpty();
  return all;
}

}  // namespace sheaf
