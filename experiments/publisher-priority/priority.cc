// What each scheduling class for background work costs a serving thread on the same core, and what the
// background work gets when that core is saturated. journal/publisher-priority.md has the results.
//
//   g++ -O2 -std=c++20 -pthread priority.cc -o priority && taskset -c 5 ./priority
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Clock = std::chrono::steady_clock;

constexpr auto kPeriod = 1ms;
constexpr int kPeriods = 3000;
// A longer gap between two readings of the clock means that the thread was off the core.
constexpr auto kLongestStep = 20us;

struct Class {
  const char* name;
  int policy;
  int nice;
};

template <typename Step>
void Spin(Step step) {
  for (Clock::time_point before = Clock::now();;) {
    const Clock::time_point now = Clock::now();
    if (!step(now, now - before < kLongestStep ? now - before : 0ns)) return;
    before = now;
  }
}

// A request of `work` arrives each period. Its delay counts only the time for which the background thread ran
// while it waited, so other programs on the machine disturb it little.
void Measure(const Class& background, Clock::duration work) {
  const Clock::time_point start = Clock::now() + 10ms;
  std::vector<Clock::duration> delays(kPeriods);
  std::atomic<int> served = 0;
  Clock::duration background_time{};
  std::thread hog([&] {
    const sched_param none{};
    sched_setscheduler(0, background.policy, &none);
    setpriority(PRIO_PROCESS, gettid(), background.nice);
    Spin([&](Clock::time_point now, Clock::duration ran) {
      if (now > start) background_time += ran;
      for (int i = served; i < kPeriods && start + i * kPeriod < now; ++i) delays[i] += ran;
      return served < kPeriods;
    });
  });
  for (; served < kPeriods; ++served) {
    std::this_thread::sleep_until(start + served.load() * kPeriod);
    Spin([left = work](Clock::time_point, Clock::duration ran) mutable { return (left -= ran) > 0ns; });
  }
  hog.join();
  std::ranges::sort(delays);
  const auto milliseconds = [](Clock::duration time) {
    return std::chrono::duration<double, std::milli>(time).count();
  };
  std::printf("%-8s server load %3.0f%%: p99 delay %7.2f ms, background gets %5.1f%% of the server's time\n",
              background.name, 100 * milliseconds(work), milliseconds(delays[kPeriods * 99 / 100]),
              100 * milliseconds(background_time) / milliseconds(work * kPeriods));
}

}  // namespace

int main() {
  for (const Clock::duration work : {300us, 700us, 1000us}) {
    for (const Class& background : {Class{"idle", SCHED_IDLE, 0}, Class{"nice 19", SCHED_BATCH, 19},
                                    Class{"nice 10", SCHED_BATCH, 10}, Class{"normal", SCHED_OTHER, 0}}) {
      Measure(background, work);
    }
  }
}
