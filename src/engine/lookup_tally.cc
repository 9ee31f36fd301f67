#include "engine/lookup_tally.h"

#include <utility>

namespace sheaf {

void LookupTally::Record(const Answer& answer) {
  const Status& status = answer.status();
  const bool is_whole = status.ok() && answer.complete();
  meter_.CountOutcome(status.code(), is_whole);
  if (status.ok() && answer.in_doubt()) meter_.CountInDoubt();
  if (is_whole) return;
  const LookupEnd outcome = EndOf(status, /*complete=*/false);
  // One example of each kind is enough for a report.
  const bool is_first = counts_[static_cast<size_t>(outcome)].fetch_add(1, std::memory_order_relaxed) == 0;
  if (!is_first || status.ok() || outcome == LookupEnd::kCancelled) return;
  const std::lock_guard lock(mutex_);
  last_error_ = {status.code(), status.message().substr(0, kMaxCallerErrorBytes)};
}

std::optional<LookupReport> LookupTally::Take() {
  const uint64_t whole = meter_.whole_answers();
  counts_[static_cast<size_t>(LookupEnd::kOk)] += whole - whole_reported_.exchange(whole);
  LookupReport report;
  uint64_t total = 0;
  for (std::atomic<uint64_t>& count : counts_) total += report.outcomes.emplace_back(count.exchange(0));
  if (total == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  report.last_error = std::exchange(last_error_, {});
  return report;
}

}  // namespace sheaf
