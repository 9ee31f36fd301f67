// Makes fork() safe in a host whose other threads are inside the library.
//
// A child inherits locks but not the threads that hold them, and OpenSSL and the C++ runtime have locks for
// the whole process. So fork() first waits until no thread holds the gate. If it gives up, after 2 s, the
// child's library refuses all work.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "sheaf/status.h"

namespace sheaf {

// A resolver that takes longer is waiting for the network, with no lock, so the child may work.
inline constexpr Duration kForkWaitsForResolver = 250ms;

// While one lives, its thread may take process-wide locks. Only a resolver may wait for the network, and none
// for the host.
class HoldForks {
 public:
  // A caller may wait for a loop, so fork() lets the loops run until the callers are out. On a loop's thread,
  // a caller's hold adds nothing.
  enum class By : uint8_t { kCaller, kLoop, kResolver };

  explicit HoldForks(By by = By::kCaller);
  HoldForks(const HoldForks&) = delete;
  HoldForks& operator=(const HoldForks&) = delete;
  ~HoldForks();

 private:
  By by_;
  bool outermost_;
};

// Suspends the thread's hold, if it has one, while it sleeps, runs the host's code, or waits for a loop that
// may be running it. The thread must have no lock that a loop could want.
class AllowForks {
 public:
  AllowForks();
  AllowForks(const AllowForks&) = delete;
  AllowForks& operator=(const AllowForks&) = delete;
  ~AllowForks();

 private:
  bool held_as_caller_;
  bool held_as_loop_;
};

// Waits until every other thread has ended the hold that it is in. False if that takes over 2 s.
bool AwaitLoopTurns();

// Tells an object with threads that it is a child's copy, which can be neither used nor destroyed.
class ProcessGuard {
 public:
  ProcessGuard();

  bool forked() const;
  // kInvalidArgument if forked(), or if this process is the child of a fork() that gave up waiting.
  Status Check() const;

 private:
  uint64_t forks_;
};

}  // namespace sheaf
