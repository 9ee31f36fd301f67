// A server's log, written by a thread of its own, so that a pipe which nobody drains stops nothing else.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <string>
#include <thread>

#include "base/clock.h"
#include "sheaf/status.h"

namespace sheaf {

// Thread-safe.
class LogQueue {
 public:
  static constexpr size_t kMostBytes = size_t{1} << 20;

  explicit LogQueue(int fd);
  // Waits until all is written.
  ~LogQueue();

  // Never waits. Beyond kMostBytes, lines are dropped, and the log later says how many.
  void Add(const std::string& line);
  // Waits until all is written, or for `patience`.
  void Drain(Duration patience);
  // Fails while a write has been blocked for some seconds.
  Status Check(Time now) const;

 private:
  void Run();

  const int fd_;
  mutable std::mutex mutex_;  // guards the fields below
  std::condition_variable changed_;
  std::string waiting_;
  size_t dropped_ = 0;
  Time writing_since_ = kNever;
  bool stopping_ = false;
  std::thread thread_;
};

// Gives standard error a queue for the rest of the process's life. An exit waits up to a second for it.
void QueueLog();
// Null before QueueLog.
LogQueue* StandardLogQueue();
// That queue's Check, if there is one.
Status CheckLog();

}  // namespace sheaf
