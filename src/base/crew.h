// Threads for bulk work, which exist only while there is work for them.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>

#include "sheaf/status.h"

namespace sheaf {

// About size() threads work at once, counting the caller, however the calls nest. They have the priority of
// the caller. A crew of one starts no thread, and does its jobs in order. Thread-safe.
class Crew {
 public:
  explicit Crew(size_t size) : size_(size), spare_(static_cast<ptrdiff_t>(size) - 1) {}

  // Calls `job` for each number below `count`, beginning them in order, and waits. After a failure no more
  // are begun, and the first is returned. A job may call this too. If no thread can be had, the caller does
  // it all.
  Status ForEach(size_t count, const std::function<Status(size_t)>& job);

  size_t size() const { return size_; }

 private:
  class Shift;

  const size_t size_;
  std::atomic<ptrdiff_t> spare_;
};

}  // namespace sheaf
