// Dividing one machine's processors as if it were several machines.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/thread.h"
#include "sheaf/status.h"

namespace sheaf::bench {

using CoreList = std::vector<int>;

// How many cores each role kept busy.
struct CoreLoad {
  double clients = 0, routers = 0, servers = 0;
};

struct CoreCounts {
  uint32_t clients = 0, routers = 0;  // The servers have the rest.
  bool operator==(const CoreCounts&) const = default;
};

struct CoreSplit {
  CoreList clients, routers, servers;
  bool is_split = false;  // If not, each list holds every core.

  // With no client cores nothing is split. With no router cores the routers share the servers'.
  static Result<CoreSplit> Make(const CoreList& all, uint32_t client_cores, uint32_t router_cores);

  // The split that leaves the fullest role the most room, if that is clearly more than this one leaves.
  // Routers that have cores of their own get one in all, or a multiple of `router_count`. `nodes` is 0 if the
  // servers are as many as their cores.
  std::optional<CoreCounts> BetterFor(const CoreLoad& load, uint32_t router_count, uint32_t nodes = 0) const;
};

// The `index`th of `count` even shares of the cores. Shares overlap only if there are too few cores.
CoreList ShareOfCores(const CoreList& cores, size_t index, size_t count);

// The core for one replica of a shard. A shard's replicas get different cores, of which there must be enough.
// No core gets two nodes while another has none.
int CoreOfReplica(const CoreList& cores, size_t shard, size_t shards, size_t replica, size_t replicas);

// Confines the process's threads that have this name. False if there is none.
bool PinThreads(pid_t pid, std::string_view name, const CoreList& cores);

// Confines the calling thread, and what it starts, until the end of the scope.
class ScopedCores {
 public:
  explicit ScopedCores(const CoreList& cores);
  ScopedCores(const ScopedCores&) = delete;
  ScopedCores& operator=(const ScopedCores&) = delete;
  ~ScopedCores();

 private:
  CoreList before_;
};

// For the load generators of every back end, and all that is set for them: the thread's sleeps end when they
// are due, not up to 50 us later.
void WakeOnTime();

// For the threads that begin and end faults: the caller also runs ahead of busy threads, where the process
// may do so. What it starts does not inherit this.
void KeepTimeExactly();

}  // namespace sheaf::bench
