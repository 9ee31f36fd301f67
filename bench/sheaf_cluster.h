// The Sheaf cluster under test: one that the benchmark starts and removes, or one that it is pointed at.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/tally.h"
#include "bench/usage.h"
#include "bench/workload.h"
#include "cluster/local_cluster.h"
#include "config/cluster_config.h"

namespace sheaf::bench {

struct Published {
  uint64_t version = 0;
  double cpu_s = 0;  // The publisher's.
};

// From `sheaf status`.
struct ClusterState {
  struct Server {
    std::string address;
    std::optional<uint32_t> shard;  // None for a router.
  };

  uint32_t replicas = 0;
  std::string leader;
  std::vector<Server> servers;
};

// The current version, from `sheaf versions`.
struct VersionState {
  uint32_t shards = 0;
  uint32_t lanes = 0;
  uint32_t wide_shards = 0;
  uint64_t rows = 0;
};

// A line for a configuration file.
std::string ZoneSetting(uint32_t zone);

// Thread-safe.
class SheafCluster {
 public:
  static Result<std::unique_ptr<SheafCluster>> Open(const SystemOptions& options, const Layout& layout,
                                                    uint64_t router_cache_bytes);
  SheafCluster(const SheafCluster&) = delete;
  SheafCluster& operator=(const SheafCluster&) = delete;
  ~SheafCluster();

  // For ClientOptions::cluster.
  const std::string& path() const { return path_; }
  const ClusterConfig& config() const { return config_; }
  // Null if its processes are out of our reach.
  const LocalCluster* local() const { return local_ ? &*local_ : nullptr; }
  std::vector<ServerProcess> RunningProcesses() const;

  // These run the `sheaf` program, as a user would.
  Result<ClusterState> GetState() const;
  Result<VersionState> GetVersion() const;
  Result<uint64_t> GetNextNumber() const;
  // `earlier` has the versions that are published so far.
  Result<Published> Publish(const Workload& workload, size_t version, const VersionMap& earlier) const;
  Result<Published> Rebalance(std::optional<uint32_t> lanes) const;
  // With --rollout: those are for the next day's model from now on; and the one before it is dropped.
  void BeginNextDay() { ++day_; }
  Status DropYesterday() const;
  std::string model() const;

  // Starts local processes again, together, on the cores that they had.
  Status Start(const std::vector<LocalProcess>& processes) const;
  uint32_t ZoneOf(const LocalProcess& process) const {
    return process.replica.value_or(0) % layout_.replicas;
  }

 private:
  SheafCluster(SystemOptions options, Layout layout)
      : options_(std::move(options)), layout_(std::move(layout)) {}

  std::vector<std::string> InModel(std::vector<std::string> arguments) const;
  Status LaunchRouters(const std::vector<LocalProcess>& processes) const;
  Status StartOwn(uint64_t router_cache_bytes);
  Result<Published> PublishSeeded(const Workload& workload, size_t version, const VersionMap& earlier) const;
  CoreList CoresOf(const LocalProcess& process) const;
  Status PinNodeThreads(const LocalProcess& process) const;
  // `read` makes the result from the printed JSON and the CPU seconds, and may throw.
  template <class T, class Read>
  Result<T> RunSheaf(std::vector<std::string> arguments, Read read) const;

  const SystemOptions options_;
  const Layout layout_;
  std::string path_;
  std::atomic<uint32_t> day_ = 0;
  ClusterConfig config_;
  std::optional<LocalCluster> local_;
};

}  // namespace sheaf::bench
