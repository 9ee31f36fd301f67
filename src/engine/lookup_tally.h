// How a client's lookups have ended, for its report to the servers.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "model/caller_messages.h"
#include "sheaf/lookup.h"

namespace sheaf {

// Any thread may call.
class LookupTally {
 public:
  void Record(const Answer& answer);
  // What has been recorded since the last call, if anything.
  std::optional<LookupReport> Take();

 private:
  std::array<std::atomic<uint64_t>, kLookupEndNames.size()> counts_{};
  std::mutex mutex_;
  Status last_error_;  // guarded by mutex_
};

}  // namespace sheaf
