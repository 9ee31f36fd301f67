// One simulated cluster, and the checker that watches it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/fake_kv_store.h"
#include "sim/checker.h"
#include "sim/history_checker.h"
#include "sim/sim_controller.h"
#include "sim/sim_node.h"

namespace sheaf::sim {

struct Shape {
  uint32_t shards = 1;
  uint32_t replicas = 3;
  uint32_t spares = 0;
  uint32_t zones = 1;
  std::string cluster_name = "simulated";
  Duration replace_after = 5s;
};

// Whether the caller should try again.
bool IsUnanswered(const Status& reply);

struct World {
  // Draws the cluster's settings from the seed, and its shape unless given one, and starts everything.
  World(uint64_t seed, bool print, const std::optional<Shape>& given = std::nullopt);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // Calls one controller after another until a leader answers.
  void CallLeader(const LifeHandle& caller, uint16_t type, const Bytes& request, const ReplyTask& done);
  // The same for a status, and says who gave it.
  void FindLeader(const LifeHandle& caller,
                  const std::function<void(const std::string&, const ClusterStatus&)>& found);

  // From a controller that leads, if one does. Never from a paused one, whose status is out of date.
  Result<ClusterStatus> GetStatus() const;

  void StartAll();
  void RunInit(bool from_one);
  // Runs until `lack` no longer says what is wrong, and fails the run if that takes too long.
  void Await(const std::string& goal, const std::function<std::string()>& lack);
  // As in Checker.
  void ExpectLostHistories();

  const bool erases;
  const bool has_whole_lanes;
  const bool splits_plans;  // whether the planner takes any chance to split a plan
  const bool stages_saves;  // whether etcd takes so few writes at once that most saves need several
  Simulator simulator;
  Network network{simulator};
  FakeKvStore etcd;
  FakeKvStore other_etcd;  // for a controller that has been pointed at a restored copy
  std::vector<std::unique_ptr<SimController>> controllers;
  Checker::Nodes nodes;
  CommandChecker commands{simulator};
  Checker checker{simulator, nodes, commands};
  HistoryChecker history{simulator};
  LifeHandle outside = NewLife("outside");  // never paused or killed

  // Called when a change to the catalog has reached its first node, and when a witness has stored one.
  std::function<void()> on_news;

 private:
  using LeaderReplyTask = std::function<void(const std::string& leader, const Result<Bytes>&)>;

  Shape DrawShape();
  void CallFrom(size_t controller, const LifeHandle& caller, uint16_t type, const Bytes& request,
                const LeaderReplyTask& done);
  void OnCatalog(const std::string& node, const Catalog& catalog);
  void TickEtcd();

  size_t last_leader_ = 0;  // where a call begins; each then goes round by itself
};

}  // namespace sheaf::sim
