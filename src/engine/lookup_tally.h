// How a client's lookups have ended, for its metrics and its report to the servers.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "batch/lookup_meter.h"
#include "model/caller_messages.h"
#include "sheaf/lookup.h"

namespace sheaf {

// Any thread may call.
class LookupTally {
 public:
  void Record(const Answer& answer);
  // What has been recorded since the last call, if anything.
  std::optional<LookupReport> Take();

  LookupMeter& meter() { return meter_; }
  const LookupMeter& meter() const { return meter_; }

 private:
  LookupMeter meter_;
  // Since the last report. Whole answers are counted only in the meter, to spare them a cache line.
  std::array<std::atomic<uint64_t>, kLookupEndNames.size()> counts_{};
  std::atomic<uint64_t> whole_reported_ = 0;
  std::mutex mutex_;
  Status last_error_;  // guarded by mutex_
};

}  // namespace sheaf
