#include "sim/world.h"

#include <array>

#include "sim/simulation.h"

namespace sheaf::sim {
namespace {

constexpr uint32_t kControllers = 3;
constexpr uint32_t kMostShards = 3;
constexpr uint64_t kSeedsPerSplittingWorld = 3;
constexpr size_t kWritesWhenStaging = 2;
// A split plan needs three shards.
constexpr uint32_t kExtraShardsToSplit = 2;
// No cluster and no table here is large enough for a split plan to be worthwhile.
constexpr PlannerOptions kEagerPlanner{.memory_factor = 10, .busiest_shard_ratio = 5, .worthwhile_share = 5};
constexpr uint32_t kMostSpares = 3;
constexpr double kTwoReplicasChance = 0.1;
constexpr std::array<uint32_t, 3> kScanBytes = {64, 500, 1 << 20};
// A save has several witnesses, and should draw no more ambushes than its coming into force does.
constexpr double kWitnessNewsChance = 0.2;
constexpr Duration kRecoveryLimit = 90s;
constexpr Duration kEtcdTick = 200ms;
constexpr Duration kCallTimeout = kControlHold + 1s;
constexpr Duration kRetryPause = 100ms;
constexpr uint64_t kSeedsPerErasingLanes = 5;

}  // namespace

bool IsUnanswered(const Status& reply) {
  const Code code = reply.code();
  return code == Code::kNotLeader || code == Code::kUnavailable || code == Code::kDeadlineExceeded;
}

Shape World::DrawShape() {
  Random& random = simulator.random();
  return {
      .shards = 1 + random.Below(kMostShards) + (splits_plans || has_whole_lanes ? kExtraShardsToSplit : 0),
      .replicas = simulator.Chance(kTwoReplicasChance) ? 2U : 3U,
      .spares = random.Below(kMostSpares + 1),
      .replace_after = simulator.Between(3s, 30s)};
}

World::World(uint64_t seed, bool print, const std::optional<Shape>& given)
    : erases(seed >= kFirstErasureSeed),
      has_whole_lanes(seed >= kFirstWholeLanesSeed &&
                      (!erases || (!given && seed % kSeedsPerErasingLanes == 0))),
      splits_plans(!given && !has_whole_lanes && seed % kSeedsPerSplittingWorld == 0),
      stages_saves(!given && seed % 2 == 1),
      simulator(seed, print) {
  if (stages_saves) etcd.set_max_writes(kWritesWhenStaging);
  Random& random = simulator.random();
  const Shape shape = given ? *given : DrawShape();
  ControlOptions control{.cluster_name = shape.cluster_name,
                         .shards = shape.shards,
                         .replicas = shape.replicas,
                         .retire_after = simulator.Between(1s, 6s),
                         .replace_after = shape.replace_after};
  const bool has_trainers = FeatureSeed(seed) >= kFirstTrainerSeed && FeatureSeed(seed) < kFirstHandoverSeed;
  if (has_trainers) control.keys_per_page = 8;
  if (splits_plans) control.planner = kEagerPlanner;
  NodeOptions options{.cluster_name = shape.cluster_name,
                      .repair_bytes_per_s = 1024 + random.Below(1 << 15),
                      .scan_bytes = simulator.Pick(kScanBytes),
                      .scrub_interval = simulator.Between(10s, 60s)};
  for (uint32_t i = 0; i < kControllers; ++i) {
    control.name = Cat("controller", i);
    options.controllers.push_back(control.name);
    controllers.push_back(std::make_unique<SimController>(simulator, network, etcd, control));
    controllers.back()->has_wall_clock = has_trainers;
    controllers.back()->on_written = [this](const Catalog& catalog) {
      history.OnWritten(catalog);
      commands.OnCatalog(catalog);
      checker.OnWritten(catalog);
    };
  }
  const uint32_t node_count = control.shards * control.replicas + shape.spares;
  for (uint32_t i = 0; i < node_count; ++i) options.seeds.push_back(Cat("host", i));
  for (uint32_t i = 0; i < node_count; ++i) {
    const std::string name = Cat("node", i);
    options.self = {.info = {.name = name, .address = options.seeds[i], .zone = Cat("zone", i % shape.zones)},
                    .machine = name};
    nodes.push_back(std::make_unique<SimNode>(
        simulator, network, options, [this, name](const Catalog& catalog) { OnCatalog(name, catalog); }));
    nodes.back()->on_store_changed = [this, &node = *nodes.back()](Time decided) {
      checker.OnStoreChanged(node, decided);
    };
    nodes.back()->on_witnessed = [this, name](const WitnessState& durable) {
      history.OnWitnessed(name, durable);
      if (on_news && simulator.Chance(kWitnessNewsChance)) on_news();
    };
  }
  simulator.Trace(control.shards, " shards x ", control.replicas, " replicas on ", node_count, " nodes");
  for (const auto& controller : controllers) controller->Start();
  for (const auto& node : nodes) node->Start();
  TickEtcd();
  RunInit(/*from_one=*/given || seed < kFirstRolloutSeed);
}

World::~World() {
  for (const auto& controller : controllers) controller->Kill();
  simulator.DropEvents();
}

void World::StartAll() {
  simulator.Trace("everything restarts");
  for (const auto& controller : controllers) controller->Start();
  for (const auto& node : nodes) node->Start();
}

void World::Await(const std::string& goal, const std::function<std::string()>& lack) {
  if (!simulator.RunUntil(kRecoveryLimit, [&] { return lack().empty(); })) simulator.Fail(goal, ": ", lack());
}

void World::ExpectLostHistories() {
  checker.ExpectLostHistories();
  history.ExpectLostHistories();
}

void World::OnCatalog(const std::string& node, const Catalog& catalog) {
  if (!checker.Counts(node, catalog)) return;
  history.OnInForce(catalog);
  if (on_news && Supersedes(catalog.stamp, checker.newest().stamp)) on_news();
  commands.OnCatalog(catalog);
  checker.OnCatalog(node, catalog);
}

// Like an installer's job, it repeats the call until it is told that there is a cluster.
void World::RunInit(bool from_one) {
  CallLeader(outside, kInit, Encode(Init{.from_one = from_one}), [this](const Result<Bytes>& reply) {
    if (!reply.ok() && reply.status().code() != Code::kConflict) simulator.Fail("init: ", reply.status());
  });
}

void World::TickEtcd() {
  etcd.AdvanceTime(kEtcdTick);
  other_etcd.AdvanceTime(kEtcdTick);
  simulator.After(outside, kEtcdTick, [this] { TickEtcd(); });
}

void World::CallFrom(size_t controller, const LifeHandle& caller, uint16_t type, const Bytes& request,
                     const LeaderReplyTask& done) {
  const std::string& name = controllers[controller]->name();
  network.Call(caller, name, type, request, kCallTimeout, [=, this](const Result<Bytes>& reply) {
    if (IsUnanswered(reply.status())) {
      return simulator.After(caller, kRetryPause, [=, this] {
        CallFrom((controller + 1) % controllers.size(), caller, type, request, done);
      });
    }
    last_leader_ = controller;
    done(name, reply);
  });
}

void World::CallLeader(const LifeHandle& caller, uint16_t type, const Bytes& request, const ReplyTask& done) {
  CallFrom(last_leader_, caller, type, request,
           [done](const std::string&, const Result<Bytes>& reply) { done(reply); });
}

void World::FindLeader(const LifeHandle& caller,
                       const std::function<void(const std::string&, const ClusterStatus&)>& found) {
  CallFrom(last_leader_, caller, kGetStatus, Encode(Empty()),
           [found](const std::string& leader, const Result<Bytes>& reply) {
             found(leader, *Decode<ClusterStatus>(*reply));
           });
}

Result<ClusterStatus> World::GetStatus() const {
  for (const auto& controller : controllers) {
    if (controller->leader() != nullptr && controller->life().paused_until < simulator.now())
      return controller->leader()->GetStatus();
  }
  return Status(Code::kUnavailable, "no controller leads");
}

}  // namespace sheaf::sim
