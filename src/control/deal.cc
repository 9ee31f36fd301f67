#include "control/deal.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>

#include "control/min_cost_flow.h"

namespace sheaf {
namespace {

using Cost = MinCostFlow::Cost;
using Vertex = MinCostFlow::Vertex;

// One shard's seats, during a deal.
struct Bench {
  uint32_t shard = 0;
  Nodes seated;                // by replica; null for a vacancy
  std::vector<uint32_t> open;  // the replicas that are still to be dealt

  Nodes Dealt() const {
    Nodes nodes = seated;
    for (const uint32_t replica : open) nodes[replica] = nullptr;
    std::erase(nodes, nullptr);
    return nodes;
  }

  bool Has(const NodeDescription& node) const { return std::ranges::find(seated, &node) != seated.end(); }

  // How many replicas in the other seats are on the node's machine.
  int Crowding(const NodeDescription* node, uint32_t replica) const {
    int count = 0;
    for (uint32_t other = 0; node != nullptr && other < seated.size(); ++other)
      count += other != replica && seated[other] != nullptr && ShareMachine(*seated[other], *node) ? 1 : 0;
    return count;
  }

  bool Admits(const NodeDescription& node, uint32_t replica) const {
    const int crowding = Crowding(&node, replica);
    return crowding == 0 || crowding <= Crowding(seated[replica], replica);
  }

  // The open seat that the node has or asks for, or else whose occupant is most like it. So the shard is no
  // less spread while only some of its moves have been made.
  std::optional<uint32_t> SeatFor(const NodeDescription& node) const {
    if (open.empty()) return std::nullopt;
    const uint32_t best = std::ranges::max(open, {}, [&](uint32_t replica) {
      const NodeDescription* occupant = seated[replica];
      return std::tuple(Admits(node, replica), occupant == &node, node.wish == Seat{shard, replica},
                        occupant != nullptr ? OverlapOf(node, {occupant}) : Overlap());
    });
    return Admits(node, best) ? std::optional(best) : std::nullopt;
  }
};

// A node in the deal.
struct Player {
  const NodeDescription* node = nullptr;
  size_t index = 0;  // for MeritOf
  // Numbered from 0, and so below the number of players.
  uint32_t machine = 0;
  uint32_t zone = 0;
  bool has_machine_mates = false;
  bool has_zone_mates = false;
};

// The order in which to take players, each from the group that has the most left.
void DrawFromFullest(std::vector<Player>& players, uint32_t Player::* group, bool Player::* has_mates) {
  std::vector<uint32_t> sizes(players.size());
  for (const Player& player : players) ++sizes[player.*group];
  for (Player& player : players) player.*has_mates = sizes[player.*group] > 1;
  std::vector<uint32_t> left(players.size());
  for (const Player& player : players) left[player.index] = sizes[player.*group]--;
  std::ranges::stable_sort(players, std::greater(), [&](const Player& player) { return left[player.index]; });
}

// Among equal deals, this order tends to leave spares in every zone and on many machines.
std::vector<Player> LineUp(const Nodes& nodes) {
  std::map<std::string_view, uint32_t> zones;
  std::map<std::string_view, std::pair<uint32_t, uint32_t>> machines;  // each one's number, and its zone's
  std::vector<Player> players;
  for (const NodeDescription* node : nodes) {
    const uint32_t named_zone = zones.try_emplace(node->info.zone, zones.size()).first->second;
    const std::string& host = node->boot.empty() ? node->machine : node->boot;
    const auto [machine, zone] = machines.try_emplace(host, machines.size(), named_zone).first->second;
    players.push_back({node, players.size(), machine, zone});
  }
  DrawFromFullest(players, &Player::machine, &Player::has_machine_mates);
  DrawFromFullest(players, &Player::zone, &Player::has_zone_mates);
  return players;
}

// Each open seat is a unit of flow:
//
//   source ──► shard ──► (shard, zone) ──► (shard, machine) ──► player ──► sink
//
// A shard's machine takes one unit, and each further unit for its zone costs more than all cheaper ones
// together.
class Network {
 public:
  struct Bid {
    MinCostFlow::Edge edge = 0;
    uint32_t shard = 0;
    const NodeDescription* node = nullptr;
  };

  Network(const std::vector<Player>& players, uint32_t replicas) : players_(players), replicas_(replicas) {
    while (player_vertices_.size() < players.size())
      flow_.AddEdge(player_vertices_.emplace_back(flow_.AddVertex()), MinCostFlow::kSink);
  }

  void Add(const Bench& bench, const MeritOf& merit_of) {
    dealt_ = bench.Dealt();
    seats_ = bench.open.size();
    shard_ = flow_.AddVertex();
    zones_.assign(players_.size(), std::nullopt);
    machines_.assign(players_.size(), std::nullopt);
    for (size_t filled = dealt_.size(); filled < dealt_.size() + seats_; ++filled)
      flow_.AddEdge(MinCostFlow::kSource, shard_, filled * Weight(replicas_ + 2));

    for (size_t i = 0; i < players_.size(); ++i) {
      const size_t turn = (seats_before_ + i) % players_.size();
      const Player& player = players_[turn];
      const std::optional<Merit> merit = merit_of(player.index, bench.shard);
      const std::optional<int> crowding = merit ? CrowdingOf(bench, *player.node) : std::nullopt;
      if (!crowding) continue;
      const auto [from, toll] = *crowding > 0 ? WayIntoZone(player) : WayOntoMachine(player);
      const Cost cost =
          toll + (merit->tier * Weight(replicas_ + 1)) + (*crowding * Weight(replicas_)) + merit->preference;
      bids_.push_back({flow_.AddEdge(from, player_vertices_[turn], cost), bench.shard, player.node});
    }
    seats_before_ += seats_;
  }

  std::vector<Bid> Winners() && {
    flow_.Solve();
    std::erase_if(bids_, [&](const Bid& bid) { return !flow_.Carries(bid.edge); });
    return std::move(bids_);
  }

 private:
  // A player that is alone in its zone or on its machine needs no vertex for that. Its own edge pays the
  // toll.
  struct Way {
    Vertex from = 0;
    Cost toll = 0;
  };

  // Preferences are level 0, and joining n replicas in a zone is level n. Three more follow.
  Cost Weight(uint32_t level) const {
    constexpr uint32_t kBits = 110;
    return Cost{1} << (level * (kBits / (replicas_ + 2)));
  }

  // With how many replicas the node would share its machine. Nothing if no seat admits it.
  std::optional<int> CrowdingOf(const Bench& bench, const NodeDescription& node) const {
    const auto own = std::ranges::find(bench.seated, &node);
    const auto shares = [&](const NodeDescription* other) { return other && ShareMachine(*other, node); };
    auto count = static_cast<int>(std::ranges::count_if(dealt_, shares));
    if (own != bench.seated.end()) {
      for (const uint32_t replica : bench.open)
        count += replica < own - bench.seated.begin() && shares(bench.seated[replica]) ? 1 : 0;
    }
    return count == 0 || bench.SeatFor(node) ? std::optional(count) : std::nullopt;
  }

  Way WayIntoZone(const Player& player) {
    std::optional<Vertex>& zone = zones_[player.zone];
    if (zone) return {*zone};
    const auto joining = [&](uint32_t others) { return others == 0 ? 0 : Weight(others); };
    const auto present = static_cast<uint32_t>(OverlapOf(*player.node, dealt_).zone);
    if (!player.has_zone_mates) return {shard_, joining(present)};
    zone = flow_.AddVertex();
    for (uint32_t more = 0; more < seats_; ++more) flow_.AddEdge(shard_, *zone, joining(present + more));
    return {*zone};
  }

  Way WayOntoMachine(const Player& player) {
    std::optional<Vertex>& machine = machines_[player.machine];
    if (machine) return {*machine};
    const Way zone = WayIntoZone(player);
    if (!player.has_machine_mates) return zone;
    machine = flow_.AddVertex();
    flow_.AddEdge(zone.from, *machine, zone.toll);
    return {*machine};
  }

  const std::vector<Player>& players_;
  const uint32_t replicas_;
  MinCostFlow flow_;
  std::vector<Vertex> player_vertices_;
  std::vector<Bid> bids_;
  size_t seats_before_ = 0;  // each shard tries first the players that those before it did not

  // Of the shard that is being added.
  Nodes dealt_;
  size_t seats_ = 0;
  Vertex shard_ = 0;
  std::vector<std::optional<Vertex>> zones_;
  std::vector<std::optional<Vertex>> machines_;
};

std::map<uint32_t, Bench> BenchesOf(const Catalog& catalog, const std::vector<Seat>& open) {
  std::map<uint32_t, Bench> benches;
  for (const Seat& seat : open) benches[seat.shard].open.push_back(seat.replica);
  for (auto& [shard, bench] : benches) {
    bench.shard = shard;
    for (const std::string& name : catalog.replicas[shard])
      bench.seated.push_back(name.empty() ? nullptr : &catalog.members.at(name).node);
  }
  return benches;
}

}  // namespace

bool ShareMachine(const NodeDescription& a, const NodeDescription& b) {
  return a.machine == b.machine || (!a.boot.empty() && a.boot == b.boot);
}

Overlap OverlapOf(const NodeDescription& node, const Nodes& others) {
  Overlap overlap;
  for (const NodeDescription* other : others) {
    overlap.machine += ShareMachine(*other, node) ? 1 : 0;
    overlap.zone += other->info.zone == node.info.zone ? 1 : 0;
  }
  return overlap;
}

std::vector<Move> Deal(const Catalog& catalog, const std::vector<Seat>& open, const Nodes& nodes,
                       const MeritOf& merit_of) {
  std::map<uint32_t, Bench> benches = BenchesOf(catalog, open);
  const std::vector<Player> players = LineUp(nodes);
  std::set<const NodeDescription*> dealt;
  const MeritOf merit_if_free = [&](size_t node, uint32_t shard) {
    return dealt.contains(nodes[node]) ? std::nullopt : merit_of(node, shard);
  };
  std::vector<Move> moves;
  // The network cannot tell that two kernels name one machine. A winner that is refused for that plays again.
  for (bool again = true; std::exchange(again, false);) {
    Network network(players, catalog.replica_count);
    for (const auto& [shard, bench] : benches) {
      if (!bench.open.empty()) network.Add(bench, merit_if_free);
    }
    std::vector<Network::Bid> winners = std::move(network).Winners();
    // Those with a claim to a particular seat choose first.
    std::ranges::stable_sort(winners, std::greater(), [&](const Network::Bid& winner) {
      const Bench& bench = benches.at(winner.shard);
      Nodes occupants = bench.seated;
      std::erase(occupants, nullptr);
      const Overlap overlap = OverlapOf(*winner.node, occupants);
      const std::optional<Seat>& wish = winner.node->wish;
      return std::tuple(bench.Has(*winner.node), overlap.machine > 0, wish && wish->shard == winner.shard,
                        overlap.zone > 0);
    });
    const size_t dealt_before = dealt.size();
    for (const auto& [edge, shard, node] : winners) {
      Bench& bench = benches.at(shard);
      const std::optional<uint32_t> replica = bench.SeatFor(*node);
      if (!replica) continue;
      if (std::exchange(bench.seated[*replica], node) != node)
        moves.push_back({{shard, *replica}, node->info.name});
      std::erase(bench.open, *replica);
      dealt.insert(node);
    }
    again = dealt.size() > dealt_before && dealt.size() < dealt_before + winners.size();
  }
  return moves;
}

}  // namespace sheaf
