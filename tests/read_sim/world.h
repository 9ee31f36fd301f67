// What all the processes of one run share: the tables, the versions and the servers.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/log_hook.h"
#include "batch/routes.h"
#include "model/cut_over.h"
#include "model/shard_call.h"
#include "net/frame.h"
#include "read_sim/machine.h"

namespace sheaf::read_sim {

class Node;
class Reader;
class Router;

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

// The IDs of one lookup.
struct Ids {
  std::array<uint32_t, 2> lengths{};  // by table
  std::vector<uint64_t> values;

  Request ToRequest(Duration deadline) const;
  // Whether each row is the version's, or is marked unavailable in an answer that is not complete.
  Status Check(const Answer& answer) const;
};

// What the leader has decided, of one model's name.
struct Catalog {
  uint64_t sequence = 0;
  uint32_t model = 1;  // the serial of the last to have the name
  // The leader's. All servers share it, as if its word took no time.
  std::shared_ptr<CutOverPlan> cut_overs = std::make_shared<CutOverPlan>();
  Routes routes;  // each reader has a turn and an order of routers of its own

  bool Has(uint32_t serial) const { return serial == model && routes.has_model; }
  bool WasDropped(uint32_t serial) const { return serial <= model && !Has(serial); }
};
using CatalogPtr = std::shared_ptr<const Catalog>;

// A shard node or a router.
class Server {
 public:
  // A reply, and how many real rows it stands for.
  using Respond = std::function<void(Result<Bytes> reply, size_t real_rows)>;

  virtual ~Server() = default;
  virtual Thread ThreadOf(uint64_t /*caller*/) { return {process}; }
  // From a task of that thread. The call is not a probe.
  virtual void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) = 0;
  virtual Health HealthAt(Time now) const = 0;
  virtual const CatalogPtr& catalog() const = 0;

  Process process;
};

class World {
 public:
  static constexpr uint32_t kReplicas = 3;  // one in each zone

  // It has the servers, and version 1.
  explicit World(const Scenario& asked, bool print = false);
  ~World();

  Machine& AddMachine(double link_bytes_per_s) {
    return machines_.emplace_back(simulator, link_bytes_per_s,
                                  Duration(Mix(machines_.size()) % Duration(1s).count()));
  }
  // The shard nodes' come first, and then the routers'.
  Machine& MachineAt(size_t position) { return machines_[position]; }
  // Retires all but the last version, or makes the model anew. With Scenario::leases, nobody is told.
  void Publish();
  void Drop();
  // Something has happened that readers may take a while to get over.
  template <class... Parts>
  void Disturb(const Parts&... what) {
    disturbed_at = simulator.now();
    simulator.Trace(what...);
  }

  const Peer& PeerAt(PeerId id) const { return (*catalog->routes.peers)[id]; }
  static std::string ZoneOf(uint32_t position) { return Cat("zone-", position % kReplicas); }
  std::span<const std::unique_ptr<Node>> ReplicasOf(uint32_t shard) const {
    return std::span(nodes).subspan(size_t{shard} * kReplicas, kReplicas);
  }

  const Scenario scenario;
  sim::Simulator simulator;
  Network network;
  CatalogPtr catalog;  // the newest
  Time disturbed_at;
  uint64_t calls = 0;  // by all readers
  uint64_t hedges = 0;

 private:
  const ThreadLogHook trace_log_ = [this](std::string_view /*level*/, std::string_view text) {
    simulator.Trace("  log: ", text);
  };
  const ThreadLogHook* const earlier_log_ = std::exchange(thread_log_hook, &trace_log_);
  std::deque<Machine> machines_;

 public:
  std::vector<Reader*> readers;  // the routers' too
  std::vector<Server*> servers;  // by PeerId: the nodes, shard by shard, and then the routers
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<std::unique_ptr<Router>> routers;
};

}  // namespace sheaf::read_sim
