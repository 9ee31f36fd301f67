#include "read_sim/trouble.h"

#include "read_sim/node.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kPause = 50ms;

uint32_t DenseShards(const World& world) {
  return world.scenario.plan.shards - world.scenario.plan.wide_shards;
}

class Schedule {
 public:
  explicit Schedule(World& world) : world_(world) {}

  void At(Duration time, Task task) { world_.simulator.After(life_, time, std::move(task)); }
  Duration Percent(int share) const { return world_.scenario.length * share / 100; }
  Process& ProcessOf(PeerId server) { return world_.servers[server]->process; }
  PeerId AnyReplicaOf(uint32_t shard) { return (shard * World::kReplicas) + Below(World::kReplicas); }
  uint32_t Below(uint32_t size) { return world_.simulator.random().Below(size); }

  void Pause(Duration time, PeerId server, Duration length = kPause) {
    At(time, [&world = world_, &process = ProcessOf(server), length] {
      process.life->paused_until = world.simulator.now() + length;
    });
  }
  void Kill(Duration time, PeerId server) {
    At(time, [&world = world_, &process = ProcessOf(server), server] {
      process.life->alive = false;
      for (Reader* reader : world.readers) reader->OnReset(server);
    });
  }
  void Cut(Duration time, PeerId server, Duration length) {
    At(time, [&world = world_, &process = ProcessOf(server), length] {
      process.cut_until = world.simulator.now() + length;
    });
  }

 private:
  World& world_;
  const sim::LifeHandle life_ = sim::NewLife("trouble");
};

void AddPauses(Schedule& plan, World& world) {
  for (Duration time = 100ms; time < world.scenario.length; time += 250ms)
    plan.Pause(time, plan.Below(world.nodes.size()));
}

void AddPlain(Schedule& plan, World& world) {
  AddPauses(plan, world);
  plan.Pause(plan.Percent(10), world.simulator.Pick(world.catalog->routes.routers));
  const PeerId victim = plan.AnyReplicaOf(0);
  Process& process = plan.ProcessOf(victim);
  plan.Kill(plan.Percent(25), victim);
  plan.At(plan.Percent(75), [&process] { process.life = sim::NewLife("restarted"); });
  plan.Cut(plan.Percent(42), plan.AnyReplicaOf(DenseShards(world) - 1), plan.Percent(35));
  for (const int share : {17, 33, 50, 83}) plan.At(plan.Percent(share), [&world] { world.Publish(); });
}

void AddGray(Schedule& plan, const World& world) {
  for (uint32_t shard = 1; shard < world.scenario.plan.shards; shard += 3) {
    Process& process = plan.ProcessOf(plan.AnyReplicaOf(shard));
    plan.At(plan.Percent(55), [&process] { process.lag = 5ms; });
    plan.At(plan.Percent(90), [&process] { process.lag = 0ms; });
  }
  for (int i = 0; i < 8; ++i) plan.Pause(plan.Percent(20), plan.Below(world.nodes.size()));
  const PeerId flapping = plan.AnyReplicaOf(DenseShards(world) / 2);
  for (Duration time = 300ms; time < world.scenario.length; time += 1s) plan.Cut(time, flapping, 500ms);
}

void AddDoubt(Schedule& plan, const World& world) {
  for (const auto& node : world.nodes) {
    plan.At(plan.Percent(25), [&node] { node->leased_until = {}; });
    plan.At(plan.Percent(75), [&node] { node->leased_until = kNever; });
  }
}

void AddStalls(Schedule& plan, const World& world) {
  for (const int share : {25, 50, 75}) {
    for (PeerId server = 0; server < world.servers.size(); ++server)
      plan.Pause(plan.Percent(share), server, world.scenario.stall);
  }
}

void AddLaneTrouble(Schedule& plan, const World& world) {
  const Scenario& scenario = world.scenario;
  for (PeerId peer = 0; peer < scenario.plan.lane_size() * World::kReplicas; ++peer) {
    Node& node = *world.nodes[peer];
    if (scenario.trouble == Trouble::kCutLane) plan.Cut(plan.Percent(25), peer, plan.Percent(50));
    if (scenario.trouble == Trouble::kDeadLane) {
      plan.Kill(plan.Percent(25), peer);
      plan.At(plan.Percent(75), [&node] { node.process.life = sim::NewLife("restarted"); });
    }
    if (scenario.trouble == Trouble::kSlowLane) {
      plan.At(plan.Percent(25), [&] { node.slowness = scenario.surge; });
      plan.At(plan.Percent(75), [&] { node.slowness = 1; });
    }
  }
}

void Occupy(Schedule& plan, Machine& core, Duration time, Duration length) {
  plan.At(time,
          [&core, length] { core.Run(sim::NewLife("other work"), [&core, length] { core.Spend(length); }); });
}

void AddHiccups(Schedule& plan, World& world) {
  for (Duration time = 200ms; time < world.scenario.length; time += 500ms) {
    Machine& core = world.MachineAt(plan.Below(world.scenario.shard_machines + world.scenario.routers));
    Occupy(plan, core, time, world.simulator.Between(15ms, kPause));
  }
}

void AddChores(Schedule& plan, World& world) {
  for (Duration time = 200ms; time < world.scenario.length; time += 500ms) {
    Machine& core = world.MachineAt(plan.Below(world.scenario.shard_machines));
    for (Duration part = 0ms; part < world.scenario.stall; part += 2ms) Occupy(plan, core, time + part, 1ms);
  }
}

void AddJitter(Schedule& plan, World& world) {
  for (uint32_t machine = 0; machine < world.scenario.shard_machines; ++machine) {
    for (Duration time = 0ms; (time += world.simulator.Between(0ms, 100ms)) < world.scenario.length;)
      Occupy(plan, world.MachineAt(machine), time, world.simulator.Between(0ms, 5ms));
  }
}

}  // namespace

void ScheduleTrouble(World& world) {
  Schedule plan(world);
  const Trouble trouble = world.scenario.trouble;
  if (trouble == Trouble::kPlain || trouble == Trouble::kGusty) AddPlain(plan, world);
  if (trouble == Trouble::kGusty) AddGray(plan, world);
  if (trouble == Trouble::kDoubt) AddDoubt(plan, world);
  if (trouble == Trouble::kPauses) AddPauses(plan, world);
  if (trouble == Trouble::kStalls) AddStalls(plan, world);
  if (trouble == Trouble::kChores) AddChores(plan, world);
  AddLaneTrouble(plan, world);
  if (trouble == Trouble::kDeath) {
    plan.Pause(plan.Percent(50), 0, 2 * kPause);
    plan.Kill(plan.Percent(50) + kPause, 0);
  }
  for (PeerId node = 0; trouble == Trouble::kLostZone && node < world.nodes.size(); node += World::kReplicas)
    plan.Cut(plan.Percent(25), node, plan.Percent(50));
  for (const auto& node : world.ReplicasOf(0)) node->slowness = world.scenario.hot_shard;
  world.nodes.front()->slowness *= world.scenario.weak_node;
  if (world.scenario.jitter) AddJitter(plan, world);
  if (world.scenario.hiccups) AddHiccups(plan, world);
  if (trouble != Trouble::kSilentShard) return;
  for (PeerId node = world.nodes.size() - World::kReplicas; node < world.nodes.size(); ++node)
    plan.Cut(plan.Percent(25), node, plan.Percent(50));
}

}  // namespace sheaf::read_sim
