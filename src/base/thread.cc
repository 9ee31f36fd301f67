#include "base/thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <cstdint>

#include "base/cgroup.h"
#include "base/log_queue.h"
#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {
namespace {

// A thread that wakes waits for the running one's turn to end, which by default takes about 3 ms. Linux
// before 6.12 ignores this.
constexpr uint64_t kShortTurnNs = 400'000;

// The argument of sched_setattr, which the C library does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t real_time_priority = 0;
  uint64_t turn_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

sigset_t StopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

BlockSignals::BlockSignals() {
  sigset_t signals;
  sigfillset(&signals);
  // SIGPROF is how profilers sample a thread.
  for (const int own : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT, SIGPROF})
    sigdelset(&signals, own);
  pthread_sigmask(SIG_BLOCK, &signals, &before_);
}

BlockSignals::~BlockSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

void NameThread(const std::string& name) { pthread_setname_np(pthread_self(), name.substr(0, 15).c_str()); }

void RunInShortTurns(int niceness) {
  const SchedulingAttributes attributes{.policy = SCHED_BATCH,
                                        .niceness = std::max(niceness, getpriority(PRIO_PROCESS, 0)),
                                        .turn_ns = kShortTurnNs};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

int SchedulingRank() {
  constexpr int kBeyondNiceness = 100;
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  if (policy == SCHED_IDLE) return kBeyondNiceness;
  return policy == SCHED_FIFO || policy == SCHED_RR ? -kBeyondNiceness : getpriority(PRIO_PROCESS, 0);
}

Status PinThread(std::span<const int> cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0) return ErrnoError("cannot run on the chosen processors");
  return {};
}

std::vector<int> AllowedCpus() {
  cpu_set_t set;
  SHEAF_CHECK(sched_getaffinity(0, sizeof set, &set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

int AllowedCpuCount() {
  const double quota = CgroupReader().Read().value_or(CgroupLimits()).cpus;
  return static_cast<int>(std::clamp(std::ceil(quota), 1.0, static_cast<double>(AllowedCpus().size())));
}

void PrepareServerProcess() {
  const sigset_t signals = StopSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  for (const int ignored : {SIGPIPE, SIGHUP}) (void)std::signal(ignored, SIG_IGN);
  QueueLog();
  RaiseOpenFileLimit();
  ReviewServerLimits();
}

void WaitForStopSignal() {
  const sigset_t signals = StopSignals();
  constexpr timespec kReviewPeriod{.tv_nsec = 500'000'000};
  while (sigtimedwait(&signals, nullptr, &kReviewPeriod) < 0) ReviewServerLimits();
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace sheaf
