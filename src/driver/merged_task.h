// Work for a loop that any number of requests can share.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>

#include "net/event_loop.h"

namespace sheaf {

// A run begins after every request. The task rests between runs, so it takes about a fifth of the loop's
// time at most. The loop must stop before this is destroyed.
class MergedTask {
 public:
  explicit MergedTask(std::function<void()> task) : task_(std::move(task)) {}

  // From any thread, always with the same loop.
  void Request(EventLoop& loop) {
    if (!requested_.exchange(true)) loop.Post([this, &loop] { loop.At(rested_at_, [this] { Run(); }); });
  }

 private:
  static constexpr Duration kLongestRest =
      50ms;  // A run may have been long only because the process stalled.

  void Run() {
    requested_.exchange(false);  // Unlike a store, it sees what the requesters wrote.
    const Time began = Now();
    task_();
    const Time ended = Now();
    rested_at_ = ended + std::min(4 * (ended - began), kLongestRest);
  }

  const std::function<void()> task_;
  std::atomic<bool> requested_ = false;
  Time rested_at_;
};

}  // namespace sheaf
