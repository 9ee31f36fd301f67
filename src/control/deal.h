// The best way to give some seats to some nodes. Seats are chosen together, since one that takes the best
// node for itself can leave another with none (journal/dealing-seats.md).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/catalog.h"

namespace sheaf {

// They point into a catalog's members.
using Nodes = std::vector<const NodeDescription*>;

// Whether two nodes name the same machine, or run on one kernel, as containers on one host do.
bool ShareMachine(const NodeDescription& a, const NodeDescription& b);

// With how many of some other nodes one shares its machine, and its zone.
struct Overlap {
  int machine = 0;
  int zone = 0;

  auto operator<=>(const Overlap&) const = default;
};
Overlap OverlapOf(const NodeDescription& node, const Nodes& others);

// How well a node suits a shard, apart from where it is. Lower is better, and both are small.
struct Merit {
  uint32_t tier = 0;
  uint32_t preference = 0;
};
// Of the node at this index. Nothing if it must not have the shard.
using MeritOf = std::function<std::optional<Merit>(size_t node, uint32_t shard)>;

struct Move {
  Seat seat;
  std::string node;
};

// Deals the `open` seats, vacant or not, among `nodes`. Those are spares, or sit in open seats and then may
// stay. No move puts more of a shard's replicas on one machine. In order of weight, the deal:
//
//   1. fills the most seats, and those of the emptiest shards;
//   2. has the lowest sum of tiers;
//   3. has the fewest replicas that share a machine;
//   4. has the fewest shards with all replicas in one zone, then with all but one, and so on;
//   5. has the lowest sum of preferences.
//
// It may miss the best deal only if nodes of one machine name different zones, or different kernels one
// machine.
std::vector<Move> Deal(const Catalog& catalog, const std::vector<Seat>& open, const Nodes& nodes,
                       const MeritOf& merit_of);

}  // namespace sheaf
