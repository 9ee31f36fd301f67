// The calling thread's place in the scheduler, and the process's life.
#pragma once

#include <csignal>
#include <span>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// While one lives, the calling thread takes only the signals that its own faults raise, and a thread that it
// starts keeps that for good. So the host's signals go to the host's threads.
class BlockSignals {
 public:
  BlockSignals();
  BlockSignals(const BlockSignals&) = delete;
  BlockSignals& operator=(const BlockSignals&) = delete;
  ~BlockSignals();

 private:
  sigset_t before_{};
};

// Shown by top and perf; cut to 15 bytes.
void NameThread(const std::string& name);

// For bulk work that must go on even when the processors are full. The thread gets the share that `niceness`
// gives it, in turns too short to hold up a server. Threads that it starts inherit this.
void RunInShortTurns(int niceness);

// Of the calling thread: the higher, the less of a busy processor it gets.
int SchedulingRank();

Status PinThread(std::span<const int> cpus);

// The processors that this thread may run on.
std::vector<int> AllowedCpus();

// How many threads can be kept busy: one for each of those, or fewer under a control group's quota.
int AllowedCpuCount();

// For a role's main function, before it starts any thread: holds back SIGTERM and SIGINT for
// WaitForStopSignal(), ignores SIGPIPE, queues the log, and raises the limit on open files.
void PrepareServerProcess();
// Meanwhile it keeps ServerLimits() up to date.
void WaitForStopSignal();

// Lets the process open as many files as its hard limit allows.
void RaiseOpenFileLimit();

}  // namespace sheaf
