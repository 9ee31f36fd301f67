#include "bench/cores.h"

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "base/file.h"
#include "base/status.h"

namespace sheaf::bench {
namespace {

// The cores come from AllowedCpus, so this fails only for a thread that has ended.
void Pin(pid_t thread, const CoreList& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof set, &set);
}

}  // namespace

Result<CoreSplit> CoreSplit::Make(const CoreList& all, uint32_t client_cores, uint32_t router_cores) {
  if (client_cores == 0) return CoreSplit{all, all, all, false};
  if (size_t{client_cores} + router_cores >= all.size()) {
    return Error(Code::kInvalidArgument, client_cores, " client and ", router_cores,
                 " router cores leave none of ", all.size(), " for the servers");
  }
  const auto routers = all.begin() + client_cores, servers = routers + router_cores;
  CoreSplit split{{all.begin(), routers}, {routers, servers}, {servers, all.end()}, true};
  if (router_cores == 0) split.routers = split.servers;
  return split;
}

std::optional<CoreCounts> CoreSplit::BetterFor(const CoreLoad& load, uint32_t router_count,
                                               uint32_t nodes) const {
  constexpr double kRoomForFew = 1.4;  // Routers, or a few large nodes, take over from one that has stopped.
  constexpr double kClearGain = 1.1, kIdle = 0.25;
  const CoreCounts now{static_cast<uint32_t>(clients.size()),
                       routers == servers ? 0 : static_cast<uint32_t>(routers.size())};
  const auto all = static_cast<uint32_t>(now.clients + now.routers + servers.size());
  // Of the servers' work, on their fullest core. Many nodes even out.
  const auto server_share = [&](uint32_t cores) {
    if (nodes == 0 || nodes > 2 * all) return 1.0 / cores;
    return (nodes > cores ? std::ceil(1.0 * nodes / cores) : 1 / std::floor(1.0 * cores / nodes)) *
           kRoomForFew / nodes;
  };
  const auto fullest = [&](CoreCounts counts) {
    return std::max({load.clients / counts.clients,
                     load.servers * server_share(all - counts.clients - counts.routers),
                     counts.routers == 0 ? 0 : kRoomForFew * load.routers / counts.routers});
  };
  CoreCounts best = now;
  for (CoreCounts counts; counts.routers < all; ++counts.routers) {
    if ((counts.routers == 0) != (now.routers == 0) ||
        (counts.routers > 1 && counts.routers % router_count != 0))
      continue;
    for (counts.clients = all - counts.routers - 1; counts.clients > 0; --counts.clients)
      best = std::ranges::min(best, counts, {}, fullest);
  }
  return fullest(now) > std::max(kIdle, kClearGain * fullest(best)) ? std::optional(best) : std::nullopt;
}

CoreList ShareOfCores(const CoreList& cores, size_t index, size_t count) {
  const size_t first = index * cores.size() / count;
  const size_t end = std::max((index + 1) * cores.size() / count, first + 1);
  return {cores.begin() + static_cast<ptrdiff_t>(first), cores.begin() + static_cast<ptrdiff_t>(end)};
}

// A reader takes the replicas in turn from one shard to the next. Its choices are spread evenly over the
// cores, and the nodes of one core have their stand-ins on different cores, as on well-planned machines. The
// steps between a shard's replicas never add up to a full circle.
int CoreOfReplica(const CoreList& cores, size_t shard, size_t shards, size_t replica, size_t replicas) {
  SHEAF_CHECK(cores.size() >= replicas);
  const size_t turn = (replica + replicas - (shard % replicas)) % replicas;
  if (shards < cores.size()) return cores[(shard + (turn * cores.size() / replicas)) % cores.size()];
  const size_t longest_step = replicas == 1 ? 1 : (cores.size() - 1) / (replicas - 1);
  const size_t step = 1 + (shard / cores.size() % longest_step);
  return cores[(shard + (turn * step)) % cores.size()];
}

bool PinThreads(pid_t pid, std::string_view name, const CoreList& cores) {
  bool found = false;
  std::error_code gone;
  std::filesystem::directory_iterator thread(Cat("/proc/", pid, "/task"), gone);
  for (; !gone && thread != std::filesystem::directory_iterator(); thread.increment(gone)) {
    const auto id = ParseNumber<pid_t>(thread->path().filename().string());
    const Result<std::string> its_name = ReadFile(thread->path() / "comm");
    if (!id || !its_name.ok() || *its_name != Cat(name, "\n")) continue;
    Pin(*id, cores);
    found = true;
  }
  return found;
}

ScopedCores::ScopedCores(const CoreList& cores) : before_(AllowedCpus()) { Pin(0, cores); }
ScopedCores::~ScopedCores() { Pin(0, before_); }

void WakeOnTime() { prctl(PR_SET_TIMERSLACK, 1); }

void KeepTimeExactly() {
  WakeOnTime();
  const sched_param lowest_real_time{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest_real_time);
}

}  // namespace sheaf::bench
