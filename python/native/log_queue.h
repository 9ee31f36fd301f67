// Carries a client's log to Python's `logging`, since the client's threads never wait for the GIL.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sheaf/client.h"

namespace sheaf::python {

class LogQueue {
 public:
  // Any thread. Of many lines that nobody delivers, the oldest are dropped.
  void Add(LogLevel level, std::string_view text);
  // With the GIL: gives what has been added to the logger "sheaf.client".
  void Deliver() {
    if (has_lines_.load(std::memory_order_relaxed)) DeliverAll();
  }

 private:
  void DeliverAll();

  std::atomic<bool> has_lines_ = false;
  std::mutex mutex_;
  std::vector<std::pair<LogLevel, std::string>> lines_;  // guarded by mutex_
};

}  // namespace sheaf::python
