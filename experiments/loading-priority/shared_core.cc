// Sixteen serving threads share one core with background threads, as the nodes of a local cluster do. Prints
// the calls' latency and the background's share of the core. journal/loading-priority.md has the results.
//
//   g++ -O2 -std=c++20 -pthread shared_core.cc -o shared_core
//   taskset -c 5 ./shared_core LOAD_PERCENT SERVING_SLICE_US THREADS idle|batch NICE SLICE_US YIELD_US
//
// A slice of 0 is the kernel's default, and a YIELD_US of 0 never yields.
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr int kServers = 16;
constexpr auto kCall = 70us;
constexpr auto kRun = 4s;
// A longer gap between two readings of the clock means that the thread was off the core.
constexpr auto kLongestStep = 5us;

void Schedule(uint32_t policy, int nice, uint64_t slice_us) {
  const struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t slice_ns, deadline, period;
  } attributes{sizeof attributes, policy, 0, nice, 0, slice_us * 1000, 0, 0};
  if (syscall(SYS_sched_setattr, 0, &attributes, 0) != 0) std::perror("sched_setattr");
}

void Work(Clock::duration left) {
  for (Clock::time_point before = Clock::now(); left > 0ns;) {
    const Clock::time_point now = Clock::now();
    if (now - before < kLongestStep) left -= now - before;
    before = now;
  }
}

std::vector<Clock::duration> Serve(int seed, double load, Clock::time_point start) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::mt19937 random(seed);
  std::exponential_distribution<> gap_us(load / kServers / Microseconds(kCall).count());
  std::vector<Clock::duration> latencies;
  for (Clock::time_point due = start; due < start + kRun;) {
    due += std::chrono::duration_cast<Clock::duration>(Microseconds(gap_us(random)));
    std::this_thread::sleep_until(due);
    Work(kCall);
    latencies.push_back(Clock::now() - due);
  }
  return latencies;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const auto number = [&](size_t i) { return std::stoi(words.at(i)); };
  const Clock::time_point start = Clock::now() + 200ms;
  std::atomic<int64_t> background_us = 0;
  std::vector<std::vector<Clock::duration>> results(kServers);
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < kServers; ++i) {
      threads.emplace_back([&, i] {
        Schedule(SCHED_OTHER, 0, number(1));
        results[i] = Serve(i, number(0) / 100.0, start);
      });
    }
    for (int i = 0; i < number(2); ++i) {
      threads.emplace_back([&] {
        // The idle class takes no slice, but keeps the one that the thread had.
        Schedule(SCHED_BATCH, number(4), number(5));
        if (words.at(3) == "idle") Schedule(SCHED_IDLE, number(4), 0);
        const bool yields = number(6) > 0;
        const std::chrono::microseconds step(yields ? number(6) : 100);
        std::this_thread::sleep_until(start);
        for (; Clock::now() < start + kRun; background_us += step.count()) {
          Work(step);
          if (yields) sched_yield();
        }
      });
    }
  }
  std::vector<Clock::duration> all;
  for (const auto& result : results) all.insert(all.end(), result.begin(), result.end());
  std::ranges::sort(all);
  const auto at = [&](double share) { return Microseconds(all[all.size() * share]).count() / 1000; };
  for (const std::string& word : words) std::printf("%7s", word.c_str());
  std::printf(":  p50 %6.2f  p99 %6.2f  p99.9 %6.2f ms, background %4.1f%%\n", at(0.5), at(0.99), at(0.999),
              100 * background_us / Microseconds(kRun).count());
}
