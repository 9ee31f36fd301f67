#include "read_sim/leader.h"

#include "protocol/node_messages.h"
#include "read_sim/node.h"
#include "read_sim/router.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kBeatInterval = 250ms;
constexpr Duration kTickInterval = 10ms;
// Then the terms rise, though a router that it hears still lags.
constexpr Duration kRouterWarmLimit = 3s;

}  // namespace

Leader::Leader(World& world)
    : world_(world),
      members_(world.servers.size()),
      returned_(world.catalog),
      process{.machine = &world.AddMachine(0)} {
  for (const auto& node : world.nodes) node->leased_until = {};
  RaiseTerms();
  Tick();
}

bool Leader::MayDecide() const {
  const auto is_in_reach = [&](const auto& node) { return world_.network.Reaches(process, node->process); };
  for (uint32_t shard = 0; shard < world_.scenario.plan.shards; ++shard) {
    if (std::ranges::count_if(world_.ReplicasOf(shard), is_in_reach) < 2) return false;
  }
  return returned_ == world_.catalog;
}

void Leader::Publish() {
  if (!MayDecide()) return;
  world_.Publish();
  const uint64_t number = world_.catalog->routes.released;
  for (const auto& node : world_.nodes) {
    if (world_.network.Reaches(process, node->process)) node->held_through = number;
  }
  decided_at_ = world_.simulator.now();
  if (number % 3 != 0)
    world_.catalog->cut_overs->Hear({{number, CutOverPlan::kLongestGrace / 1us}}, decided_at_);
  older_terms_end_ = kNever;
  world_.Disturb("version ", number, " is published");
  world_.simulator.Count("events: publishes");
}

void Leader::Drop() {
  if (!MayDecide() || !returned_->routes.has_model) return;
  world_.Drop();
  terms_.revision.sequence = world_.catalog->sequence;
  RaiseTerms();
  world_.Disturb("the model is dropped");
  world_.simulator.Count("events: drops");
}

void Leader::RaiseTerms() {
  terms_.version = world_.catalog->routes.released;
  older_terms_end_ = world_.simulator.now() + kRouterLease;
}

void Leader::ReturnIfDue() {
  const Time now = world_.simulator.now();
  if (returned_ == world_.catalog) return;
  if (older_terms_end_ == kNever && now - decided_at_ >= kRouterWarmLimit) RaiseTerms();
  bool has_outwaited = false;
  for (PeerId id = 0; id < members_.size(); ++id) {
    const auto& [state, leased_until] = members_[id];
    if (state.version >= world_.catalog->routes.released && state.revision >= terms_.revision) continue;
    if (now < leased_until && (id < world_.nodes.size() || now < older_terms_end_)) return;
    has_outwaited = true;
  }
  RaiseTerms();
  returned_ = world_.catalog;
  world_.Disturb("the command returns");
  if (has_outwaited) world_.simulator.Count("events: commands that outwaited a lease");
}

// Each server beats at ticks of its own.
void Leader::Tick() {
  const int64_t tick = world_.simulator.now().time_since_epoch() / kTickInterval;
  for (PeerId id = 0; id < members_.size(); ++id) {
    if ((tick + id) % (kBeatInterval / kTickInterval) != 0) continue;
    if (!world_.servers[id]->process.IsRunning(world_.simulator.now())) continue;
    const size_t nodes = world_.nodes.size();
    id < nodes ? Beat(id, *world_.nodes[id]) : Beat(id, *world_.routers[id - nodes]);
  }
  ReturnIfDue();
  world_.simulator.After(process.life, kTickInterval, [this] { Tick(); });
}

void Leader::Beat(PeerId id, Node& node) {
  const Time sent = world_.simulator.now();
  node.Learn(node.catalog(), /*overdue=*/0, sent);
  FetchRows(node);
  if (sent >= node.leased_until) Gossip(node);
  const RouterState state{.version = node.required(), .revision = {.sequence = node.catalog()->sequence}};
  world_.network.Post(node.process, process, [=, this, &node] {
    members_[id] = {state, world_.simulator.now() + kNodeLease};
    world_.network.Post(process, node.process,
                        [sent, &node, catalog = world_.catalog, overdue = returned_->routes.released] {
                          node.Learn(catalog, overdue, node.process.machine->now());
                          node.leased_until = sent + kNodeLease;
                        });
  });
}

void Leader::Beat(PeerId id, Router& router) {
  const Time sent = world_.simulator.now();
  world_.network.Post(router.process, process, [this, id, sent, &router, state = router.state()] {
    members_[id] = {state, world_.simulator.now() + kRouterLease};
    world_.network.Post(process, router.process,
                        [sent, &router, terms = terms_] { router.OnTerms(sent, terms); });
  });
}

void Leader::Gossip(Node& node) {
  const Node& peer = *world_.simulator.Pick(world_.nodes);
  const CatalogPtr& catalog = peer.catalog();
  if (catalog->sequence <= node.catalog()->sequence || !world_.network.Reaches(node.process, peer.process))
    return;
  node.Learn(catalog, catalog->routes.released, world_.simulator.now());
  world_.Disturb("a cut-off node of shard ", node.shard, " takes a peer's catalog");
}

void Leader::FetchRows(Node& node) const {
  for (const auto& peer : world_.ReplicasOf(node.shard)) {
    const uint64_t through = std::min(peer->held_through, node.catalog()->routes.released);
    if (through <= node.held_through || !world_.network.Reaches(node.process, peer->process)) continue;
    node.held_through = through;
    world_.Disturb("a node of shard ", node.shard, " fetches version ", through);
  }
}

}  // namespace sheaf::read_sim
