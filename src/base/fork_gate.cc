#include "base/fork_gate.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/clock.h"

namespace sheaf {
namespace {

constexpr Duration kLongestWait = 2s;
constexpr Duration kPollInterval = 50us;

// Its threads count themselves on different cache lines, and it has no lock that a child could inherit.
class Gate {
 public:
  void Enter() {
    for (++OwnCount(); closed_; ++OwnCount()) {
      --OwnCount();
      while (closed_) std::this_thread::sleep_for(kPollInterval);
    }
  }
  void Leave() { OwnCount().fetch_sub(1, std::memory_order_release); }

  // Whether all but `own` holders left in time.
  bool Close(int own, Time deadline) {
    closed_ = true;
    for (;; std::this_thread::sleep_for(kPollInterval)) {
      int inside = 0;
      for (const Slot& slot : slots_) inside += slot.count;
      if (inside == own) return true;
      if (Now() >= deadline) return false;
    }
  }
  void Open() { closed_ = false; }
  void ForgetAllBut(int own) {
    for (Slot& slot : slots_) slot.count = 0;
    OwnCount() = own;
  }

 private:
  struct alignas(kCacheLineBytes) Slot {
    std::atomic<int> count = 0;
  };

  std::atomic<int>& OwnCount() {
    static std::atomic<size_t> threads = 0;
    static thread_local const size_t kOwn = threads++;
    return slots_[kOwn % slots_.size()].count;
  }

  std::array<Slot, 64> slots_{};
  std::atomic<bool> closed_ = false;
};

// By HoldForks::By.
constinit std::array<Gate, 3> gates;
constinit thread_local std::array<bool, 3> holds{};

constinit std::mutex forking;
bool all_left = true;  // guarded by `forking`
// These change only in a child, before it has a second thread.
uint64_t forks_so_far = 0;
bool may_have_lost_a_lock = false;

void BeforeFork() {
  forking.lock();
  gates.back().Close(0, Now() + kForkWaitsForResolver);  // first, so that the loops run meanwhile
  const Time deadline = Now() + kLongestWait;
  all_left = true;
  for (size_t by = 0; by + 1 < gates.size(); ++by) all_left &= gates[by].Close(holds[by] ? 1 : 0, deadline);
}

void AfterFork() {
  for (Gate& gate : gates) gate.Open();
  forking.unlock();
}

void InChild() {
  ++forks_so_far;
  may_have_lost_a_lock |= !all_left;
  for (size_t by = 0; by < gates.size(); ++by) gates[by].ForgetAllBut(holds[by] ? 1 : 0);
  AfterFork();
}

[[maybe_unused]] const int kRegistered = pthread_atfork(BeforeFork, AfterFork, InChild);

// Returns whether that is a change.
bool SetHold(HoldForks::By by, bool hold) {
  const auto index = static_cast<size_t>(by);
  if (std::exchange(holds[index], hold) == hold) return false;
  hold ? gates[index].Enter() : gates[index].Leave();
  return true;
}

}  // namespace

HoldForks::HoldForks(By by)
    : by_(by), outermost_(!holds[static_cast<size_t>(By::kLoop)] && SetHold(by, true)) {}

HoldForks::~HoldForks() {
  if (outermost_) SetHold(by_, false);
}

AllowForks::AllowForks()
    : held_as_caller_(SetHold(HoldForks::By::kCaller, false)),
      held_as_loop_(SetHold(HoldForks::By::kLoop, false)) {}

AllowForks::~AllowForks() {
  if (held_as_caller_) SetHold(HoldForks::By::kCaller, true);
  if (held_as_loop_) SetHold(HoldForks::By::kLoop, true);
}

bool AwaitLoopTurns() {
  BeforeFork();
  const bool have_ended = all_left;
  AfterFork();
  return have_ended;
}

ProcessGuard::ProcessGuard() : forks_(forks_so_far) {}

bool ProcessGuard::forked() const { return forks_ != forks_so_far; }

Status ProcessGuard::Check() const {
  if (forked())
    return {Code::kInvalidArgument, "this object was made before fork(); make a new one in this process"};
  if (may_have_lost_a_lock)
    return {Code::kInvalidArgument, "this process was forked while Sheaf was busy, so it cannot use Sheaf"};
  return {};
}

}  // namespace sheaf
