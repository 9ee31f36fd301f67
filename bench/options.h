// What `sheaf-bench run` was asked for. README.md explains each flag.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "bench/cores.h"

namespace sheaf::bench {

enum class PathChoice : uint8_t { kDefault, kRouters, kDirect };

// The system under test, and how the machine is divided. Empty values take defaults.
struct SystemOptions {
  std::string backend = "sheaf";
  std::optional<uint32_t> shards, replicas, routers, router_threads;
  std::optional<uint32_t> node_threads;
  std::optional<uint32_t> lanes;
  bool whole_lanes = false;
  std::optional<uint32_t> rankers, threads;
  std::optional<uint32_t> client_cores, router_cores;
  std::optional<uint32_t> batch_us, keys_per_command;  // For a peer.
  bool zones = false;                                  // One for each replica.
  bool no_pin = false;
  bool processes = false;
  bool direct = false;
  bool routed = false;
  bool no_rebalance = false;
  bool rollout = false;
  double cache_factor = 1;
  bool no_cache = false;
  bool no_defences = false;
  bool insecure = false;
  double delay_ms = 0;
  double loss_percent = 0;
  std::optional<uint32_t> mtu;
  bool no_offloads = false;
  std::string logs_dir;

  std::string cluster;             // An existing one.
  std::optional<uint64_t> loaded;  // The version in which it already holds the workload.
  bool follow = false;             // Another load generator publishes and watches the servers.
  // Other machines' `sheaf-bench write` upload a seeded workload, into drafts of this name.
  std::optional<uint32_t> writers;
  std::string drafts;

  std::filesystem::path program;   // `sheaf`
  std::filesystem::path work_dir;  // The run's own folder.

  bool is_sheaf() const { return backend == "sheaf"; }
  bool has_bad_network() const { return delay_ms > 0 || loss_percent > 0 || mtu; }
  PathChoice path() const {
    return direct ? PathChoice::kDirect : routed ? PathChoice::kRouters : PathChoice::kDefault;
  }
};

// The options with their defaults worked out.
struct Layout {
  CoreSplit cores;
  CoreList network_cores;  // The delay line's own, if it has any.
  bool pin = false;
  uint32_t shards = 0;
  uint32_t replicas = 0;
  uint32_t threads_per_node = 1;  // One for each core of its own, as on a machine of its own.
  uint32_t routers = 0;
  uint32_t clients = 0;
  uint32_t threads_per_client = 0;
  uint32_t batch_us = 0;
  uint32_t keys_per_command = 0;
  // Of the bytes in a version's rows.
  double router_cache_share = 0;
  double client_cache_share = 0;
};

// What a workload has quiet rankers send through routers, which an operator would size them for.
enum class RouterWork : uint8_t { kSparseTables, kSmallLookups, kEverything };

// Also refuses options that make no sense together.
Result<Layout> MakeLayout(const SystemOptions& options, const CoreList& all_cores,
                          RouterWork router_work = RouterWork::kSparseTables);

}  // namespace sheaf::bench
