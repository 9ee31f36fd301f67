// One simulated cluster, and the checker that watches it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/fake_kv_store.h"
#include "sim/checker.h"
#include "sim/sim_controller.h"
#include "sim/sim_node.h"

namespace sheaf::sim {

struct World {
  // Draws the cluster's size and settings from the seed, and starts everything.
  World(uint64_t seed, bool print);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // Calls one controller after another until a leader answers.
  void CallLeader(const LifeHandle& caller, uint16_t type, const Bytes& request, const ReplyTask& done);

  // From a controller that leads, if one does.
  Result<ClusterStatus> GetStatus() const;

  const bool splits_plans;  // whether the planner takes any chance to split a plan
  Simulator simulator;
  Network network{simulator};
  FakeKvStore etcd;
  std::vector<std::unique_ptr<SimController>> controllers;
  Checker::Nodes nodes;
  Checker checker{simulator, nodes};
  LifeHandle outside = NewLife("outside");  // never paused or killed

  // Called when a change to the catalog has reached its first node.
  std::function<void()> on_news;

 private:
  void OnCatalog(const Catalog& catalog);
  void TickEtcd();

  size_t leader_guess_ = 0;
};

}  // namespace sheaf::sim
