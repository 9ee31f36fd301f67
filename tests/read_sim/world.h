// What all the processes of one run share: the tables, the versions and the servers.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "batch/routes.h"
#include "calls/hedged_caller.h"
#include "model/shard_call.h"
#include "read_sim/machine.h"

namespace sheaf::read_sim {

// Rows are 8 bytes and few, so that runs are quick. Each costs what the many that it stands for would.
inline constexpr uint32_t kDenseTable = 0;
inline constexpr uint32_t kSparseTable = 1;
inline constexpr size_t kRealRowBytes = 64;
inline constexpr std::array<size_t, 2> kRealRowsPerId = {100, 5};  // by table
inline constexpr uint64_t kHotIds = 8;                             // of the dense table; they are cached

// 0 for a missing row.
inline uint64_t RowOf(uint64_t version, uint32_t table, uint64_t id) {
  return (id + version) % 50 == 0 ? 0 : Mix(Mix(version + table) ^ id) | 1;
}

size_t RealRowsOf(const ShardCall& call);

// A shard node or a router.
class Server {
 public:
  // A reply, and how many real rows it stands for.
  using Respond = std::function<void(Result<Bytes> reply, size_t real_rows)>;

  virtual ~Server() = default;
  // From a task of its process. The call is not a probe.
  virtual void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) = 0;
  virtual Health health() const { return Health::kServing; }

  Process process;
};

class World {
 public:
  static constexpr Plan kPlan{.shards = 60, .lanes = 3, .wide_shards = 30};
  static constexpr uint32_t kReplicas = 3;
  static constexpr uint32_t kNodes = kPlan.shards * kReplicas;

  // It has the shard nodes, and version 1. The routers are to be added to `servers`.
  explicit World(const Scenario& asked);

  Machine& AddMachine(double link_bytes_per_s) { return machines_.emplace_back(simulator, link_bytes_per_s); }
  // Retires all but the last version.
  void Publish();

  const Scenario scenario;
  sim::Simulator simulator;
  Network network;
  Routes routes;                 // the newest; each reader has a turn and an order of routers of its own
  std::vector<Server*> servers;  // by PeerId
  HedgedCaller::Counters counters;

 private:
  std::deque<Machine> machines_;
  std::vector<std::unique_ptr<Server>> nodes_;
};

}  // namespace sheaf::read_sim
