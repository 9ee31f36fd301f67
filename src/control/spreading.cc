#include "control/spreading.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "control/placement.h"
#include "control/seating.h"

namespace sheaf {
namespace {

// A chain must cost less than a ring of its length, or opening a ring would not shorten the plan.
constexpr Merit kStays = {.preference = 0};
constexpr Merit kStaysUnfit = {.tier = 1};
constexpr Merit kSpareMoves = {.preference = 2};
constexpr Merit kReplicaMoves = {.preference = 3};

constexpr const char* kWhy = "gives way so that replicas lie on more machines or in more zones";

struct Mover {
  NodeDescription node;
  std::optional<Seat> seat;
  uint64_t memory_bytes = 0;
  bool is_unfit = false;
  SHEAF_FIELDS(node, seat, memory_bytes, is_unfit)
};

struct Problem {
  std::vector<Mover> movers;
  std::vector<Mover> fixed;
  std::map<uint32_t, uint64_t> least_memory;  // by shard
  SHEAF_FIELDS(movers, fixed, least_memory)
};

uint64_t ChecksumOf(const Problem& problem) { return Checksum(AsText(Encode(problem))); }

// Whether some shard could be better off, were it the only one.
bool IsAnyCrowded(const Catalog& catalog) {
  std::set<std::string_view> all_zones;
  for (const auto& [name, member] : catalog.members) all_zones.insert(member.node.info.zone);
  return std::ranges::any_of(catalog.replicas, [&](const std::vector<std::string>& names) {
    Nodes earlier;
    std::map<std::string_view, int> in_zone;
    for (const std::string& name : names) {
      if (name.empty()) continue;
      const NodeDescription& node = catalog.members.at(name).node;
      if (OverlapOf(node, earlier).machine > 0) return true;
      earlier.push_back(&node);
      ++in_zone[node.info.zone];
    }
    if (earlier.empty()) return false;
    const auto [fewest, most] = std::ranges::minmax(in_zone | std::views::values);
    return most > 1 + (in_zone.size() < all_zones.size() ? 0 : fewest);
  });
}

// A sound replica gives way to no lesser node.
Nodes WillingSpares(const Term& term) {
  return Spares(term.catalog, std::bind_front(IsFirstChoice, std::cref(term)));
}

// A seat that was asked for stays. So do the sound replicas of a shard that has an unsound or reserved one.
Problem Pose(const Term& term) {
  const Catalog& catalog = term.catalog;
  const Nodes spares = WillingSpares(term);
  std::set<std::string> unfit;
  for (uint32_t shard = 0; shard < catalog.replicas.size() && !spares.empty(); ++shard) {
    for (const std::string& name : catalog.replicas[shard]) {
      if (!name.empty() && !WhyUnfit(term, name, shard).empty()) unfit.insert(name);
    }
  }
  Problem problem;
  if (unfit.empty() && !IsAnyCrowded(catalog)) return problem;
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    const std::vector<std::string>& names = catalog.replicas[shard];
    if (Lists(names, "")) continue;
    const bool is_whole = std::ranges::all_of(names, std::bind_front(MayTakeDuty, std::cref(term)));
    problem.least_memory[shard] = MemoryAsGoodAsReplicas(term, shard);
    for (Seat seat{shard, 0}; seat.replica < names.size(); ++seat.replica) {
      const std::string& name = names[seat.replica];
      const NodeDescription& node = catalog.members.at(name).node;
      if (unfit.contains(name)) {
        problem.movers.push_back({.node = node, .seat = seat, .is_unfit = true});
      } else if (is_whole && node.wish != seat) {
        problem.movers.push_back({node, seat, RoomOf(term, name)});
      } else {
        problem.fixed.push_back({node, seat});
      }
    }
  }
  for (const NodeDescription* spare : spares)
    problem.movers.push_back({*spare, std::nullopt, RoomOf(term, spare->info.name)});
  return problem;
}

std::vector<Move> Solve(const Catalog& catalog, const Problem& problem) {
  std::vector<Seat> open;
  Nodes nodes;
  for (const Mover& mover : problem.movers) {
    if (mover.seat) open.push_back(*mover.seat);
    nodes.push_back(&catalog.members.at(mover.node.info.name).node);
  }
  return Deal(catalog, open, nodes, [&](size_t node, uint32_t shard) -> std::optional<Merit> {
    const Mover& mover = problem.movers[node];
    if (mover.seat && mover.seat->shard == shard) return mover.is_unfit ? kStaysUnfit : kStays;
    if (mover.is_unfit || mover.memory_bytes < problem.least_memory.at(shard)) return std::nullopt;
    return mover.seat ? kReplicaMoves : kSpareMoves;
  });
}

// What is wrong with the seating after these moves, the worst first: unfit replicas, pairs on one machine,
// shards with all replicas in one zone, with all but one, and so on.
std::vector<int> FaultsAfter(const Catalog& catalog, const Problem& problem, const std::vector<Move>& moves) {
  Holders replicas = catalog.replicas;
  for (const auto& [seat, node] : moves) replicas[seat.shard][seat.replica] = node;
  std::vector<int> faults(catalog.replica_count + 1);
  for (const Mover& mover : problem.movers)
    faults[0] += mover.is_unfit && Lists(replicas[mover.seat->shard], mover.node.info.name) ? 1 : 0;
  for (const std::vector<std::string>& names : replicas) {
    Nodes earlier;
    for (const std::string& name : names) {
      if (name.empty()) continue;
      const NodeDescription& node = catalog.members.at(name).node;
      const Overlap overlap = OverlapOf(node, earlier);
      faults[1] += overlap.machine;
      if (overlap.zone > 0) ++faults[faults.size() - overlap.zone];
      earlier.push_back(&node);
    }
  }
  return faults;
}

bool HoldsAnotherShard(const Catalog& catalog, const Move& move) {
  return std::ranges::any_of(catalog.versions, [&](const VersionRecord& version) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      if (shard != move.seat.shard && Lists(version.holders[shard], move.node)) return true;
    }
    return false;
  });
}

// In each, every node takes the seat of the next, and the last that of the first.
std::vector<std::vector<Move>> RingsOf(const Catalog& catalog, const std::vector<Move>& plan) {
  std::map<std::string, Move> left;
  for (const Move& move : plan) left[move.node] = move;
  std::vector<std::vector<Move>> rings;
  while (!left.empty()) {
    std::vector<Move> ring;
    std::string node = left.begin()->first;
    while (const auto next = left.extract(node)) {
      ring.push_back(next.mapped());
      node = catalog.replicas[ring.back().seat.shard][ring.back().seat.replica];
    }
    if (node == ring.front().node) rings.push_back(std::move(ring));
  }
  return rings;
}

// A spare that can hold one of the ring's seats for a while, with no harm to that shard.
std::optional<Move> OpenRing(const Term& term, const std::vector<Move>& ring, const Nodes& spares) {
  for (const Move& move : ring) {
    const uint64_t least_memory = MemoryAsGoodAsReplicas(term, move.seat.shard);
    for (const NodeDescription* spare : spares) {
      Move opening{move.seat, spare->info.name};
      if (RoomOf(term, opening.node) >= least_memory && KeepsSpread(term.catalog, opening) &&
          !HoldsAnotherShard(term.catalog, opening)) {
        return opening;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

void Spreader::Plan(const Term& term) {
  const Problem problem = Pose(term);
  const uint64_t checksum = ChecksumOf(problem);
  if (std::exchange(planned_for_, checksum) == checksum) return;
  plan_ = Solve(term.catalog, problem);
  // Where a deal is not exact, two seatings may each look better than the other.
  if (FaultsAfter(term.catalog, problem, plan_) >= FaultsAfter(term.catalog, problem, {})) plan_.clear();
}

void Spreader::Step(Term& term, const std::function<bool(uint32_t shard)>& is_settled) {
  Plan(term);
  if (plan_.empty()) return;
  const auto seats = SeatsByNode(term.catalog);
  const auto rings = RingsOf(term.catalog, plan_);
  Nodes idle = WillingSpares(term);
  const auto engage = [&](const Move& move) { std::erase(idle, &term.catalog.members.at(move.node).node); };
  std::ranges::for_each(plan_, engage);

  std::set<uint32_t> changed;
  const auto may_change = [&](const Move& move) {
    return !changed.contains(move.seat.shard) && is_settled(move.seat.shard);
  };
  const auto has_room = [&](const Move& move) {
    return RoomOf(term, move.node) >=
           MemoryToRebuild(term, move.seat.shard) + MemoryToRebuild(term, seats.at(move.node).shard);
  };
  const auto make = [&](const Move& move) {
    changed.insert(move.seat.shard);
    engage(move);
    Reseat(term, move.seat, move.node, kWhy);
  };
  for (const Move& move : plan_) {
    if (!seats.contains(move.node) && may_change(move) && !HoldsAnotherShard(term.catalog, move)) make(move);
  }
  bool follows_plan = true;
  for (const std::vector<Move>& ring : rings) {
    if (!std::ranges::all_of(ring, may_change)) continue;
    if (std::ranges::all_of(ring, has_room)) {
      std::ranges::for_each(ring, make);
    } else if (const std::optional<Move> opening = OpenRing(term, ring, idle)) {
      make(*opening);
      follows_plan = false;
    }
  }
  if (changed.empty() || !follows_plan) return;
  std::erase_if(plan_,
                [&](const Move& move) { return Lists(term.catalog.replicas[move.seat.shard], move.node); });
  if (!plan_.empty()) planned_for_ = ChecksumOf(Pose(term));
}

}  // namespace sheaf
