// Threads that serve lookups, and lend each other a hand.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "net/event_loop.h"

namespace sheaf {

class Crew {
 public:
  // Thread i is called `name`-i. If there are `cpus`, it runs on cpus[i % size].
  Crew(const std::string& name, size_t threads, std::span<const int> cpus);

  size_t size() const { return loops_.size(); }
  EventLoop& loop(size_t thread) const { return *loops_[thread]; }

  // On one of the threads. Calls work(0) to work(count - 1). Moving data between processors is dear, so
  // others are asked to help only once the first pieces show that the rest would take long. Each takes the
  // next piece when it is free, so nothing waits for a thread that is busy with something else. Whoever
  // finishes the last piece destroys `work`, and calls `then` if there is one.
  void Share(size_t count, size_t most_helpers, std::function<void(size_t)> work,
             std::function<void()> then = {});

  // Runs what has been posted, and ends the threads.
  void Stop();

 private:
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::atomic<size_t> next_helper_ = 0;
};

}  // namespace sheaf
