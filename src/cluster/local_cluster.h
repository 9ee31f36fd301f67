#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "sheaf/status.h"

namespace sheaf {

enum class ProcessRole : uint8_t { kEtcd, kController, kShard, kRouter };

// "etcd", "controller", "shard" or "router".
std::string_view ProcessRoleName(ProcessRole role);

// "127.0.0.1:port"
std::string LoopbackAddress(uint16_t port);

// One process of a local cluster. Nothing here changes for the life of the cluster's folder.
struct LocalProcess {
  std::string name;  // etcd-0, controller-0, shard-12-2, spare-0, router-0
  ProcessRole role = ProcessRole::kShard;
  // Counted from 0. Only shard nodes have a shard, and spares have neither. For the other roles `replica`
  // is the index within the role.
  std::optional<uint32_t> shard;
  std::optional<uint32_t> replica;
  uint16_t port = 0;        // Sheaf's protocol; for etcd, its clients.
  uint16_t http_port = 0;   // Metrics and readiness; 0 for etcd.
  uint16_t extra_port = 0;  // A router's gRPC service, or an etcd member's peers; otherwise 0.
  SHEAF_FIELDS(name, role, shard, replica, port, http_port, extra_port)

  std::string address() const { return LoopbackAddress(port); }
};

std::vector<std::string> NamesOf(const std::vector<LocalProcess>& processes);

// What to create. A cluster keeps these for life, except that it can gain nodes and routers.
struct LocalClusterOptions {
  uint32_t shards = 4;
  uint32_t replicas = 3;
  uint32_t routers = 2;
  uint32_t spares = 0;
  bool insecure = false;
  uint32_t router_threads = 0;  // 0 leaves the router's default.
  bool router_cache = true;
  bool router_defences = true;  // Hedging and steering.
  // Lines of TOML appended to the configuration file of every process of the role.
  std::string shard_config;
  std::string router_config;
  std::string controller_config;
  SHEAF_FIELDS(shards, replicas, routers, spares, insecure, router_threads, router_cache, router_defences,
               shard_config, router_config, controller_config)

  bool operator==(const LocalClusterOptions&) const = default;
};

// A cluster of real, detached processes on loopback, described wholly by one folder:
//
//   DIR/layout             the processes and their ports
//   DIR/new                until its first cluster is founded, whose versions start at 1
//   DIR/client.toml        what clients pass as --cluster; has the read, publish and admin rights
//   DIR/certs/             as MakeClusterCertificates leaves it
//   DIR/config/NAME.toml   edits stay, and take effect at the process's next start
//   DIR/logs/NAME.log
//   DIR/run/NAME.lock      held by the running process
//   DIR/data/NAME/         may be erased while the process is stopped
//
// This object is only a handle: the processes outlive it, and any number of handles in any processes and
// threads may work on one folder. Processes inherit the caller's session, namespaces, CPU affinity and
// environment, and are not its children.
class LocalCluster {
 public:
  // Lays out a new cluster in `dir`, which may exist but must not hold one. Starts nothing. `program` is the
  // `sheaf` executable that will run the roles.
  static Result<LocalCluster> Create(const std::filesystem::path& dir, const LocalClusterOptions& options,
                                     const std::filesystem::path& program);
  static Result<LocalCluster> Open(const std::filesystem::path& dir, const std::filesystem::path& program);
  static bool Exists(const std::filesystem::path& dir);

  // Gives a folder of the first release its name; whatever starts a process does so first. It fails, and
  // changes nothing, while that release's processes run.
  Status NameIfUnnamed() const;

  // Starts whatever is not running, and returns once the cluster can take a publish and serve lookups.
  Status Up() const;

  // Starts the named processes unless they are running, and returns once each is listening. Works with an
  // erased data folder, and with the rest of the cluster down. If every data folder is empty, and enough now
  // runs, it founds a cluster, or warns that it cannot.
  //
  // An erased etcd member rejoins as soon as the others have a quorum. If two were erased, the third is
  // restarted as a cluster of one for them to join. If all were, they form a new, empty cluster.
  Status Start(const std::vector<std::string>& names) const;
  // As Start, without waiting for them to listen.
  Status Launch(const std::vector<std::string>& names) const;

  // Ends the named processes, paused ones too, and returns once they are gone: SIGTERM, then SIGKILL.
  Status Stop(const std::vector<std::string>& names) const;
  // As Stop, with SIGKILL at once.
  Status Kill(const std::vector<std::string>& names) const;
  // Stops every process. The folder stays.
  Status Down() const;

  // The process's id, or nullopt if it is not running. Never a stale or reused id.
  std::optional<pid_t> Pid(const std::string& name) const;
  // If the process is not running, an error with the end of its log.
  Status CheckRunning(const std::string& name) const;
  // Sends a signal to a running process; an error if it is not running. SIGSTOP waits until it has stopped.
  Status Signal(const std::string& name, int signal) const;
  // As LockHolder::Pause, for a pause that must last a given time.
  Status Pause(const std::string& name) const;

  // Adds unplaced shard nodes and routers to the folder, and returns their names. Starts nothing.
  Result<std::vector<std::string>> Add(uint32_t spares, uint32_t routers);

  const std::vector<LocalProcess>& processes() const { return processes_; }
  Result<LocalProcess> Find(std::string_view name) const;
  std::vector<LocalProcess> WithRole(ProcessRole role) const;
  // Random.
  const std::string& name() const { return name_; }
  const LocalClusterOptions& options() const { return options_; }

  const std::filesystem::path& dir() const { return dir_; }  // Absolute.
  const std::filesystem::path& program() const { return program_; }
  std::filesystem::path RunDir() const;
  std::filesystem::path LockPath(const std::string& name) const;
  std::filesystem::path ClientConfigPath() const;
  std::filesystem::path CertsDir() const;
  std::filesystem::path ConfigPath(const std::string& name) const;
  std::filesystem::path DataDir(const std::string& name) const;
  std::filesystem::path LogPath(const std::string& name) const;

 private:
  LocalCluster(const std::filesystem::path& dir, const std::filesystem::path& program);

  Status StartProcesses(const std::vector<std::string>& names) const;
  // Writes the configuration files, or updates the addresses in those that exist, then the layout.
  Status Save() const;
  Status SaveLayout() const;

  std::filesystem::path dir_;
  std::filesystem::path program_;
  std::string name_;
  LocalClusterOptions options_;
  std::vector<LocalProcess> processes_;
};

}  // namespace sheaf
