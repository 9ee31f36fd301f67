// Says why a lookup failed, and where a slow one's time went. None of it decides what becomes of a lookup.
#pragma once

#include <optional>
#include <string>

#include "engine/pending_batch.h"

namespace sheaf {

// Of a call that has failed, or is still open at a deadline.
Status WhyUnanswered(const PendingBatch& batch, const PendingBatch::Call& call, Time now);
// Of a batch whose word will not do.
Status WhyUnconfirmed(const PendingBatch& batch, Time now);
// Adds any notable delay in this process.
AnswerPtr FailureOf(const PendingBatch& batch, const PendingLookup& lookup, const Status& why);
// For a router's reply.
RouterDelays DelaysOf(const PendingBatch& batch, const PendingBatch::Entry& entry, const Answer& answer,
                      Time now);
// For a request that asks for it.
LookupTiming TimingOf(const PendingBatch& batch, const PendingBatch::Entry& entry, Time now);

// Gives a line about a slow lookup, at most once a second.
class SlowLookups {
 public:
  // A large lookup is allowed the time that its rows take.
  static bool IsSlow(const PendingLookup& lookup, Time now) {
    const Duration generous = 20ms + (static_cast<int64_t>(lookup.request.ids.size()) * 1us);
    return now - lookup.arrived > std::min(generous, (lookup.deadline - lookup.arrived) / 2);
  }
  // For one that is, and that the batch has just answered.
  std::optional<std::string> Report(const PendingBatch& batch, const Answered& answered, Time now);

 private:
  Time next_at_;
  uint64_t unreported_ = 0;
};

}  // namespace sheaf
