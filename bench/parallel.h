#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/thread.h"
#include "sheaf/status.h"

namespace sheaf::bench {

// Calls job(0) to job(count - 1) on all the processors that the caller may use. After a failure no more jobs
// start, and that failure is returned.
inline Status InParallel(size_t count, const std::function<Status(size_t)>& job) {
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  Status first_failure;
  std::vector<std::jthread> threads(std::min(count, static_cast<size_t>(AllowedCpuCount())));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) {
        Status status = job(i);
        if (status.ok()) continue;
        next = count;
        const std::lock_guard lock(mutex);
        if (first_failure.ok()) first_failure = std::move(status);
      }
    });
  }
  for (std::jthread& thread : threads) thread.join();
  return first_failure;
}

}  // namespace sheaf::bench
