#include "shard/shard_main.h"

#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <limits>

#include "base/log.h"
#include "base/thread.h"
#include "config/cluster_config.h"
#include "net/vitals.h"
#include "shard/address_guard.h"
#include "shard/shard_server.h"

namespace sheaf {
namespace {

constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();
constexpr int kMostLoadingThreads = 16;
constexpr int64_t kMaxReplica = 255;
constexpr int64_t kLeastRepairBytesPerS = 1024;
constexpr std::chrono::seconds kLongestScrubInterval = std::chrono::days(365);

std::optional<Seat> ReadWish(const ConfigFile& file) {
  const Seat seat{.shard = static_cast<uint32_t>(file.Integer("shard", 0, 0, kMaxShards - 1)),
                  .replica = static_cast<uint32_t>(file.Integer("replica", 0, 0, kMaxReplica))};
  if (file.Has("shard") != file.Has("replica")) file.Reject("shard", "and replica must be given together");
  return file.Has("shard") ? std::optional(seat) : std::nullopt;
}

NodeOptions ReadOptions(const ConfigFile& file, const NodeConfig& node) {
  NodeOptions options{.self = {.info = {.name = node.name, .address = node.advertise, .zone = node.zone},
                               .machine = node.machine,
                               .wish = ReadWish(file),
                               .boot = node.boot},
                      .controllers = node.controllers,
                      .seeds = node.seeds};
  options.memory_limit_bytes = file.Integer("memory_limit_bytes", PageHeap::kDefaultLimit, 1, kLargest);
  options.repair_bytes_per_s =
      file.Integer("repair_bytes_per_s", static_cast<int64_t>(options.repair_bytes_per_s),
                   kLeastRepairBytesPerS, kLargest);
  options.scrub_interval = std::chrono::seconds(
      file.Integer("scrub_interval_s", options.scrub_interval / 1s, 1, kLongestScrubInterval.count()));
  // Some of them always wait for the disk.
  options.loading_threads = std::min(AllowedCpuCount() + 2, kMostLoadingThreads);
  return options;
}

Status CheckReached(Reachability& reachability, const Catalog& catalog) {
  std::vector<NodeInfo> nodes;
  nodes.reserve(catalog.members.size());
  for (const auto& [name, member] : catalog.members) nodes.push_back(member.node.info);
  reachability.SetPeers(std::move(nodes));
  return reachability.Check();
}

}  // namespace

Status RunShard(const ConfigFile& file) {
  const NodeConfig node = NodeConfig::Read(file);
  ShardSettings settings{.node = ReadOptions(file, node),
                         .listen = node.listen,
                         .http_listen = node.http_listen,
                         .data_dir = node.data_dir,
                         .threads = static_cast<size_t>(file.Integer("threads", 1, 1, kMaxNodeThreads))};
  if (node.data_dir.empty()) file.Reject("data_dir", "is required");
  if (node.controllers.empty()) file.Reject("controllers", "is required");
  if (!file.Has("machine") && node.boot.empty())
    file.Reject("machine",
                "is required here: this container hides the kernel's boot ID, so its host is unknown");
  SHEAF_TRY(file.Check());
  SHEAF_ASSIGN(const Security security, node.LoadSecurity(Role::kShard));
  settings.node.cluster_name = security.identity().cluster().name;
  settings.node.vitals = [security] { return TakeVitals(security); };
  settings.node.watch_skipped = [security](NumberSet skipped) {
    security.identity().SetSkipped(std::move(skipped));
  };

  PrepareServerProcess();
  AddressGuard guard(settings.node.self.info, security.AsClient());
  SHEAF_TRY(guard.Check());
  settings.reachability = &guard.reachability();
  settings.node.check_reached = std::bind_front(CheckReached, std::ref(guard.reachability()));
  settings.node.process = guard.reachability().token().draw;
  settings.node.misses_are_faults = [&guard] { return guard.MissesAreFaults(); };
  settings.node.free_disk_bytes = [folder = settings.data_dir]() -> std::optional<uint64_t> {
    std::error_code error;
    const uint64_t bytes = std::filesystem::space(folder, error).available;
    return error ? std::nullopt : std::optional(bytes);
  };
  const auto halt = [] { kill(getpid(), SIGTERM); };
  SHEAF_ASSIGN(const auto server, ShardServer::Start(settings, security, halt));
  guard.Watch(halt);
  LogInfo("shard node ", node.name, " listens on ", server->address());
  WaitForStopSignal();
  SHEAF_TRY(server->Leave());
  return guard.Stop();
}

}  // namespace sheaf
