#include "routing/flight.h"

#include <algorithm>

namespace sheaf {

Flight::Flight(std::shared_ptr<const Routes> routes, const std::shared_ptr<const VersionRoutes>& version,
               std::shared_ptr<const Ticket> ticket)
    : routes_(std::move(routes)),
      batch_(std::make_shared<Batch>(version,
                                     version->number() == routes_->warm_version ? routes_->cache : nullptr)),
      shared_(ticket && ticket->shared),
      ticket_(std::move(ticket)),
      lacking_(version->manifest().plan.shards) {}

Flight::~Flight() {
  for (const PendingLookup& lookup : lookups_) {
    if (lookup.done) lookup.Cancel();
  }
}

void Flight::Board(PendingLookup lookup) {
  if (const Status added = batch_->Add(lookup.request, !lookup.fills_cache); !added.ok())
    return lookup.Fail(added);
  earliest_deadline_ = std::min(earliest_deadline_, lookup.deadline);
  latest_deadline_ = std::max(latest_deadline_, lookup.deadline);
  lookups_.push_back(std::move(lookup));
}

std::vector<uint32_t> Flight::TakeOff() {
  std::vector<uint32_t> shards = batch_->ShardsNeeded();
  for (const uint32_t shard : shards) lacking_[shard] = true;
  calls_active_ = shards.size();
  return shards;
}

bool Flight::OnCallEnd(uint32_t shard, Status outcome) {
  const std::lock_guard lock(mutex_);
  if (outcome.ok()) {
    lacking_[shard] = false;
  } else {
    failures_.resize(lacking_.size());
    failures_[shard] = std::move(outcome);
  }
  return --calls_active_ == 0;
}

Flight::Arrivals Flight::Settle(Time now) {
  const std::lock_guard lock(mutex_);
  Arrivals arrivals;
  earliest_deadline_ = kNever;
  for (size_t member = 0; member < lookups_.size(); ++member) {
    PendingLookup& lookup = lookups_[member];
    if (!lookup.done) continue;
    if (AnswerPtr answer = AnswerOf(member, now)) {
      arrivals.lookups.push_back({.done = std::exchange(lookup.done, nullptr), .answer = std::move(answer)});
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, lookup.deadline);
    }
  }
  arrivals.ticket = earliest_deadline_ == kNever ? std::move(ticket_) : ticket_;
  return arrivals;
}

AnswerPtr Flight::AnswerOf(size_t member, Time now) const {
  if (calls_active_ == 0 && failures_.empty()) return batch_->AnswerOf(member, {});
  const PendingLookup& lookup = lookups_[member];
  const bool outwaits_failures = lookup.request.allow_partial && now < lookup.deadline;
  std::optional<uint32_t> lacking;
  std::optional<Status> failure;
  batch_->AnyShardOf(member, [&](uint32_t shard) {
    if (!lacking_[shard]) return false;
    lacking = shard;
    failure = failures_.empty() ? std::nullopt : failures_[shard];
    return !failure || !outwaits_failures;
  });
  if (!lacking) return batch_->AnswerOf(member, {});
  if (!failure && now < lookup.deadline) return nullptr;
  if (lookup.request.allow_partial) return batch_->AnswerOf(member, lacking_);
  return FailedAnswer(failure.value_or(Status(Code::kDeadlineExceeded, "no reply before the deadline"))
                          .Within(Cat("replicas of shard ", *lacking)));
}

std::vector<PendingLookup> Flight::Abandon() {
  std::shared_ptr<const Ticket> ticket;  // released after the lock
  const std::lock_guard lock(mutex_);
  ticket.swap(ticket_);
  earliest_deadline_ = kNever;
  std::erase_if(lookups_, [](const PendingLookup& lookup) { return !lookup.done; });
  return std::exchange(lookups_, {});
}

Time Flight::earliest_deadline() const {
  const std::lock_guard lock(mutex_);
  return earliest_deadline_;
}

}  // namespace sheaf
