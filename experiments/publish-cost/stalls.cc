// Runs a command beside one light thread on each core, and counts how often those threads wake late, as a
// serving thread would. Usage: stalls [--real-time] COMMAND...
// With --real-time they wait only for the kernel and the hypervisor, and never for another thread's turn.
// Build: g++ -std=c++20 -O2 -pthread stalls.cc -o stalls
#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr auto kNap = 500us;
constexpr std::array kLimits = {1ms, 2ms, 4ms, 8ms};
std::array<std::atomic<int>, kLimits.size()> late_wakings;

void Watch(const std::stop_token& stop, int core, bool real_time) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
  prctl(PR_SET_TIMERSLACK, 1);
  const sched_param lowest{.sched_priority = 1};
  if (real_time) sched_setscheduler(0, SCHED_FIFO, &lowest);
  while (!stop.stop_requested()) {
    const auto due = std::chrono::steady_clock::now() + kNap;
    std::this_thread::sleep_until(due);
    const auto delay = std::chrono::steady_clock::now() - due;
    for (size_t i = 0; i < kLimits.size(); ++i) late_wakings[i] += delay > kLimits[i] ? 1 : 0;
  }
}

}  // namespace

int main(int argc, char** argv) {
  const bool real_time = argc > 1 && std::string_view(argv[1]) == "--real-time";
  char** command = argv + (real_time ? 2 : 1);
  pid_t child = 0;
  if (*command == nullptr || posix_spawnp(&child, *command, nullptr, nullptr, command, environ) != 0) {
    std::fprintf(stderr, "usage: stalls [--real-time] COMMAND...\n");
    return 2;
  }
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<std::jthread> watchers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) watchers.emplace_back(Watch, core, real_time);
  }
  int status = 0;
  waitpid(child, &status, 0);
  watchers.clear();
  std::printf("late by over 1, 2, 4, 8 ms: %d, %d, %d, %d\n", late_wakings[0].load(), late_wakings[1].load(),
              late_wakings[2].load(), late_wakings[3].load());
  return status == 0 ? 0 : 1;
}
