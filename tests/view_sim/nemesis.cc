#include "view_sim/nemesis.h"

#include <array>

namespace sheaf::view_sim {
namespace {

constexpr std::array kShares = {0.2, 0.5, 0.8, 1.0};

}  // namespace

Nemesis::Nemesis(Network& network, Cluster& cluster, std::vector<std::string> rankers)
    : network_(network), simulator_(network.simulator), cluster_(cluster), rankers_(std::move(rankers)) {}

void Nemesis::Strike() {
  static constexpr std::array kActs = {&Nemesis::Heal,
                                       &Nemesis::Heal,
                                       &Nemesis::KillSome,
                                       &Nemesis::KillSome,
                                       &Nemesis::ReviveSome,
                                       &Nemesis::MoveSome,
                                       &Nemesis::Pause,
                                       &Nemesis::Cut,
                                       &Nemesis::PlaceStranger,
                                       &Nemesis::Publish,
                                       &Nemesis::Publish,
                                       &Nemesis::Drop,
                                       &Nemesis::Restore,
                                       &Nemesis::RestoreElsewhere,
                                       &Nemesis::LeaveAStaleSurvivor};
  snapshots_.push_back(cluster_.leader.catalog);
  (this->*simulator_.Pick(kActs))();
}

std::vector<Server*> Nemesis::Servers() {
  std::vector<Server*> servers = {&cluster_.leader};
  for (Keeper& node : cluster_.nodes) servers.push_back(&node);
  for (Router& router : cluster_.routers) servers.push_back(&router);
  return servers;
}

void Nemesis::Kill(Server& server) {
  if (std::exchange(server.life->alive, false)) simulator_.Trace(server.name, " is killed");
}

void Nemesis::Revive(Server& server) {
  if (server.life->alive) return;
  if (auto* const router = dynamic_cast<Router*>(&server)) {
    cluster_.Start(*router);
  } else {
    cluster_.Start(dynamic_cast<Keeper&>(server));
  }
  simulator_.Trace(server.name, " starts at ", server.address);
}

void Nemesis::Heal() {
  simulator_.Trace("all heals");
  network_.cuts.clear();
  if (simulator_.Chance(0.5)) {
    for (Keeper& stranger : cluster_.strangers) Kill(stranger);
  }
  for (Server* server : Servers()) {
    if (server->life->paused_until > simulator_.now()) Kill(*server);
    Revive(*server);
  }
}

void Nemesis::KillSome() {
  const double share = simulator_.Pick(kShares);
  for (Server* server : Servers()) {
    if (simulator_.Chance(share)) Kill(*server);
  }
}

void Nemesis::ReviveSome() {
  for (Server* server : Servers()) {
    if (simulator_.Chance(0.5)) Revive(*server);
  }
}

// One after another. A node may come back to its first address, which may be a seed.
void Nemesis::MoveSome() {
  const double share = simulator_.Pick(kShares);
  const Duration gap = simulator_.Chance(0.5) ? 0s : 1s;
  for (Server* server : Servers()) {
    if (server == &cluster_.leader || !simulator_.Chance(share)) continue;
    Kill(*server);
    const std::vector<NodeInfo>& first = snapshots_.front().nodes;
    const auto home = std::ranges::find(first, server->name, &NodeInfo::name);
    const bool goes_home = home != first.end() && home->address != server->address && simulator_.Chance(0.5);
    cluster_.Move(*server, goes_home ? home->address : network_.NewAddress());
    Revive(*server);
    simulator_.RunFor(gap);
  }
}

void Nemesis::Pause() {
  for (Server* server : Servers()) {
    if (!network_.Reaches(server->name, *server) || !simulator_.Chance(0.3)) continue;
    const bool is_brief = simulator_.Chance(0.5);
    simulator_.Trace(server->name, is_brief ? " pauses briefly" : " hangs");
    server->life->paused_until = simulator_.now() + (is_brief ? simulator_.Between(100ms, 3s) : 24h);
  }
}

// Some machines from all the others, or from some.
void Nemesis::Cut() {
  std::vector<std::string> machines = rankers_;
  for (const Server* server : Servers()) machines.push_back(server->name);
  std::array<std::vector<std::string>, 3> sides;
  const uint32_t used = 2 + simulator_.random().Below(2);
  for (const std::string& machine : machines) sides[simulator_.random().Below(used)].push_back(machine);
  for (const std::string& machine : sides[0]) {
    std::string others;
    for (const std::string& other : sides[1]) {
      network_.cuts.emplace(machine, other);
      others += " " + other;
    }
    simulator_.Trace(machine, " is cut off from", others);
  }
}

void Nemesis::PlaceStranger() {
  std::vector<std::string> vacant;
  for (const auto* list : {&snapshots_.front().nodes, &snapshots_.back().nodes, &snapshots_.back().routers}) {
    for (const NodeInfo& server : *list) {
      if (network_.At(server.address) == nullptr) vacant.push_back(server.address);
    }
  }
  if (vacant.empty()) return;
  Keeper& stranger = cluster_.AddStranger(simulator_.Pick(vacant));
  stranger.has_foreign_certificate = simulator_.Chance(0.5);
  simulator_.Trace(stranger.name, " of another ", stranger.has_foreign_certificate ? "authority" : "cluster",
                   " starts at ", stranger.address);
}

void Nemesis::Publish() {
  cluster_.Commit([&](View& catalog) {
    catalog.published = catalog.released = ++numbers_given_;
    if (catalog.models.empty()) catalog.models[kModel] = ++serials_given_;
    simulator_.Trace("version ", numbers_given_, " of model ", catalog.models[kModel], " is published");
  });
}

void Nemesis::Drop() {
  if (cluster_.Commit([](View& catalog) { catalog.models.clear(); }))
    simulator_.Trace("the model is dropped");
  if (simulator_.Chance(0.5)) Publish();
}

void Nemesis::LeaveAStaleSurvivor() {
  Keeper& survivor = cluster_.nodes.front();
  Kill(survivor);
  Drop();
  Publish();
  for (Server* server : Servers()) Kill(*server);
  Revive(survivor);
}

// With a stamp, from snapshots of two moments. A node of the earlier may start first, and alone.
void Nemesis::Restore() {
  for (Server* server : Servers()) {
    if (dynamic_cast<Router*>(server) == nullptr) Kill(*server);
  }
  simulator_.RunFor(simulator_.Between(0s, 5s));
  const uint32_t later = simulator_.random().Below(snapshots_.size());
  std::array catalogs = {snapshots_[simulator_.random().Below(later + 1)], snapshots_[later]};
  if (catalogs[0].cluster != catalogs[1].cluster) catalogs[0] = catalogs[1];
  const Uid founding = Uid::New(simulator_.random());
  for (View& catalog : catalogs) catalog.ancestors.push_back(std::exchange(catalog.cluster, founding));
  simulator_.Trace("versions ", catalogs[0].mark(), " and ", catalogs[1].mark(), " are restored as ",
                   founding);
  for (Keeper& node : cluster_.nodes) node.catalog = catalogs[1];
  cluster_.leader.catalog = catalogs[1];
  ++cluster_.leader.catalog.revision.epoch;
  Keeper& first = simulator_.Pick(cluster_.nodes);
  first.catalog = catalogs[0];
  Revive(first);
  if (simulator_.Chance(0.5)) {
    for (Keeper& node : cluster_.nodes) {
      if (&node != &first && simulator_.Chance(0.6)) node.catalog = catalogs[0], Revive(node);
    }
  }
  simulator_.RunFor(simulator_.Between(0s, 8s));
  for (Keeper& node : cluster_.nodes) Revive(node);
  if (simulator_.Chance(0.8)) Revive(cluster_.leader);
}

// Only the controllers keep their addresses.
void Nemesis::RestoreElsewhere() {
  for (Server* server : Servers()) {
    Kill(*server);
    if (server != &cluster_.leader) cluster_.Move(*server, network_.NewAddress());
  }
  PlaceStranger();
  Restore();
}

}  // namespace sheaf::view_sim
