// Turns floors that name another cluster's versions into a number of this cluster's (journal/mirror.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "model/view.h"

namespace sheaf {

// Thread-safe.
class SourceFloor {
 public:
  // Takes "CLUSTER:N".
  Status Raise(std::string_view floor);

  // Whether the local floor says it all. It takes no lock.
  bool is_settled() const { return is_settled_.load(std::memory_order_acquire); }
  uint64_t local() const { return local_.load(std::memory_order_acquire); }
  // kVersionUnavailable while the view shows no version that is as new as some floor.
  Status Settle(const View& view);

  // The local floor `number` as "CLUSTER:N". A floor that is not settled is newer still.
  std::string Name(uint64_t number, const View& view);

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> unsettled_;  // by cluster; guarded by mutex_
  std::atomic<bool> is_settled_ = true;
  std::atomic<uint64_t> local_ = 0;
};

}  // namespace sheaf
