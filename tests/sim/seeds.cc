#include "sim/seeds.h"

#include <atomic>
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/thread.h"
#include "cli/command.h"

namespace sheaf::sim {
namespace {

struct Flags {
  uint64_t first = 1;
  uint64_t seeds = 10'000;
  uint32_t threads = AllowedCpuCount();
  std::optional<uint64_t> replay;
};

Status RunSeeds(Simulation simulate, const Flags& flags) {
  std::atomic<uint64_t> taken = 0;
  std::mutex mutex;
  uint64_t failures = 0;                   // guarded by mutex
  std::map<std::string, uint64_t> counts;  // guarded by mutex
  const auto work = [&] {
    for (uint64_t index = taken++; index < flags.seeds; index = taken++) {
      const uint64_t seed = flags.first + index;
      // Names the seed in a debugger or a core file, should a check stop the process.
      NameThread(Cat("seed ", seed));
      const RunResult result = simulate(seed, /*print=*/false);
      const std::scoped_lock lock(mutex);
      for (const auto& [what, count] : result.counts) counts[what] += count;
      if (result.failure.empty()) continue;
      ++failures;
      std::puts(Cat("seed ", seed, ": ", result.failure).c_str());
    }
  };
  {
    std::vector<std::jthread> helpers;
    while (helpers.size() + 1 < flags.threads) helpers.emplace_back(work);
    work();
  }
  for (const auto& [what, count] : counts) std::puts(Cat(what, ": ", count).c_str());
  if (failures > 0)
    return Error(Code::kInternal, failures, " of ", flags.seeds, " seeds failed; try --replay");
  std::puts(Cat(flags.seeds, " seeds passed").c_str());
  return {};
}

Status Replay(Simulation simulate, uint64_t seed) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const RunResult result = simulate(seed, /*print=*/true);
  return result.failure.empty() ? Status() : Error(Code::kInternal, result.failure);
}

}  // namespace

int SeedsMain(const std::string& name, const std::string& summary, Simulation simulate, int argc,
              char** argv) {
  Command command(name, summary);
  auto& flags = command.MakeFlags<Flags>();
  command.Option("--first", &flags.first, "The first seed")
      .Option("--seeds", &flags.seeds, "How many seeds to run")
      .Option("--threads", &flags.threads, "How many to run at once")
      .Option("--replay", &flags.replay, "Run this seed alone, and print what happens")
      .OnRun([&flags, simulate] {
        return flags.replay ? Replay(simulate, *flags.replay) : RunSeeds(simulate, flags);
      });
  return command.Main(argc, argv);
}

}  // namespace sheaf::sim
