#include "control/placement.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <unordered_map>
#include <unordered_set>
#include <utility>

namespace sheaf {
namespace {

const NodeDescription& Occupant(const Catalog& catalog, Seat seat) {
  return catalog.members.at(catalog.replicas[seat.shard][seat.replica]).node;
}

// The nodes in the shard's other seats.
Nodes Neighbours(const Catalog& catalog, Seat seat) {
  Nodes nodes;
  for (uint32_t replica = 0; replica < catalog.replica_count; ++replica) {
    if (replica == seat.replica || catalog.replicas[seat.shard][replica].empty()) continue;
    nodes.push_back(&Occupant(catalog, {seat.shard, replica}));
  }
  return nodes;
}

bool WishesForVacancy(const Catalog& catalog, const NodeDescription& node) {
  const std::optional<Seat>& wish = node.wish;
  return wish && wish->shard < catalog.replicas.size() && wish->replica < catalog.replica_count &&
         catalog.replicas[wish->shard][wish->replica].empty();
}

struct Spare {
  const NodeDescription* node = nullptr;
  uint32_t tier = 0;
};

// Grants the wishes of the tiers up to `last_wishing`, and deals the other seats.
uint32_t Fill(Catalog& catalog, const std::vector<Spare>& spares, uint32_t last_wishing) {
  Nodes nodes;
  std::vector<uint32_t> tiers;
  for (const auto& [node, tier] : spares) {
    if (tier <= last_wishing && WishesForVacancy(catalog, *node)) {
      catalog.replicas[node->wish->shard][node->wish->replica] = node->info.name;
    } else {
      nodes.push_back(node);
      tiers.push_back(tier);
    }
  }
  std::vector<Seat> vacant;
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    for (uint32_t replica = 0; replica < catalog.replica_count; ++replica) {
      if (catalog.replicas[shard][replica].empty()) vacant.push_back({shard, replica});
    }
  }
  const std::vector<Move> moves = Deal(catalog, vacant, nodes, [&](size_t node, uint32_t shard) {
    const std::optional<Seat>& wish = nodes[node]->wish;
    return Merit{tiers[node], wish && wish->shard == shard ? 0U : 1U};
  });
  for (const auto& [seat, node] : moves) catalog.replicas[seat.shard][seat.replica] = node;
  return static_cast<uint32_t>(vacant.size() - moves.size());
}

}  // namespace

Nodes Spares(const Catalog& catalog, const NodeFilter& usable) {
  std::unordered_set<std::string_view> seated(catalog.members.size());
  for (const auto& names : catalog.replicas) seated.insert(names.begin(), names.end());
  Nodes spares;
  for (const auto& [name, member] : catalog.members) {
    if (!seated.contains(name) && !member.draining && usable(name)) spares.push_back(&member.node);
  }
  return spares;
}

std::map<std::string, Seat> SeatsByNode(const Catalog& catalog) {
  std::map<std::string, Seat> seats;
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    for (uint32_t replica = 0; replica < catalog.replica_count; ++replica) {
      const std::string& name = catalog.replicas[shard][replica];
      if (!name.empty()) seats.emplace(name, Seat{shard, replica});
    }
  }
  return seats;
}

uint32_t FillVacancies(Catalog& catalog, const NodeFilter& usable) {
  return FillVacanciesInTiers(catalog, {usable});
}

uint32_t FillVacanciesInTiers(Catalog& catalog, const std::vector<NodeFilter>& tiers) {
  std::vector<Spare> spares;
  std::set<uint32_t> wishing_tiers;
  for (const NodeDescription* node : Spares(catalog, tiers.back())) {
    const auto tier =
        std::ranges::find_if(tiers, [&](const NodeFilter& has) { return has(node->info.name); });
    spares.push_back({node, static_cast<uint32_t>(tier - tiers.begin())});
    if (node->wish) wishing_tiers.insert(spares.back().tier);
  }
  wishing_tiers.insert(spares.empty() ? 0 : std::ranges::min(spares, {}, &Spare::tier).tier);
  const Holders before = catalog.replicas;
  uint32_t vacant = 0;
  for (const uint32_t last_wishing : wishing_tiers) {
    catalog.replicas = before;
    vacant = Fill(catalog, spares, last_wishing);
    if (vacant == 0) break;
  }
  return vacant;
}

bool KeepsSpread(const Catalog& catalog, const Move& move) {
  const Nodes neighbours = Neighbours(catalog, move.seat);
  return OverlapOf(catalog.members.at(move.node).node, neighbours) <=
         OverlapOf(Occupant(catalog, move.seat), neighbours);
}

void StandIns::Survey() {
  std::unordered_map<std::string_view, int> copies;
  for (const auto& names : holders_) {
    for (const std::string& name : names) ++copies[name];
  }
  const auto seats = SeatsByNode(catalog_);
  for (const auto& [name, member] : catalog_.members) {
    if (member.draining) continue;
    choices_.push_back({.node = &member.node, .copies = copies[name]});
    if (const auto seat = seats.find(name); seat != seats.end())
      choices_.back().replica = seat->second.replica;
  }
}

std::optional<std::string> StandIns::Choose(uint32_t shard, const NodeFilter& usable) {
  if (choices_.empty()) Survey();
  Nodes present;
  for (const std::string& name : holders_[shard]) {
    if (usable(name)) present.push_back(&catalog_.members.at(name).node);
  }
  std::vector<bool> is_there;  // by replica
  for (const std::string& name : catalog_.replicas[shard]) is_there.push_back(usable(name));

  Choice* best = nullptr;
  std::tuple<Overlap, bool, int, bool> least;
  for (Choice& choice : choices_) {
    const decltype(least) cost(OverlapOf(*choice.node, present), choice.replica.has_value(), choice.copies,
                               !choice.replica || is_there[*choice.replica]);
    const std::string& name = choice.node->info.name;
    if ((best != nullptr && cost >= least) || Lists(holders_[shard], name) || !usable(name)) continue;
    best = &choice;
    least = cost;
  }
  if (best == nullptr) return std::nullopt;
  ++best->copies;
  return best->node->info.name;
}

}  // namespace sheaf
