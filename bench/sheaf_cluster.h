// The Sheaf cluster under test: one that the benchmark starts and removes, or one that it is pointed at.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/usage.h"
#include "bench/workload.h"
#include "cluster/local_cluster.h"
#include "config/cluster_config.h"
#include "protocol/admin_messages.h"

namespace sheaf::bench {

struct Published {
  uint64_t version = 0;
  double cpu_s = 0;  // The publisher's.
};

// Thread-safe.
class SheafCluster {
 public:
  static Result<std::unique_ptr<SheafCluster>> Open(const SystemOptions& options, const Layout& layout);
  SheafCluster(const SheafCluster&) = delete;
  SheafCluster& operator=(const SheafCluster&) = delete;
  ~SheafCluster();

  // For ClientOptions::cluster.
  const std::string& path() const { return path_; }
  const ClusterConfig& config() const { return config_; }
  // Null if its processes are out of our reach.
  const LocalCluster* local() const { return local_ ? &*local_ : nullptr; }
  std::vector<ServerProcess> RunningProcesses() const;
  Result<ClusterStatus> GetStatus() const;

  // These run the `sheaf` program, as a user would.
  Result<Published> Publish(const Workload& workload, size_t version) const;
  Result<Published> Rebalance(std::optional<uint32_t> lanes) const;

  // Starts a local process again, on the cores that it had.
  Status Start(const LocalProcess& process) const;

 private:
  SheafCluster(SystemOptions options, Layout layout)
      : options_(std::move(options)), layout_(std::move(layout)) {}

  Status StartOwn();
  CoreList CoresOf(const LocalProcess& process) const;
  void PinNodeThreads(const LocalProcess& process) const;
  Result<Published> RunSheaf(std::vector<std::string> arguments) const;

  const SystemOptions options_;
  const Layout layout_;
  std::string path_;
  ClusterConfig config_;
  std::optional<LocalCluster> local_;
};

}  // namespace sheaf::bench
