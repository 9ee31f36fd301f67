// Which node sits where. Pure functions of the catalog and of the nodes that may be used.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/deal.h"

namespace sheaf {

using NodeFilter = std::function<bool(const std::string& name)>;

// The usable nodes that have no seat and are not draining.
Nodes Spares(const Catalog& catalog, const NodeFilter& usable);

// Gives vacant seats to usable spares: first to those that wish for them, and the rest by a Deal. Returns the
// number of seats that stay vacant.
uint32_t FillVacancies(Catalog& catalog, const NodeFilter& usable);
// The same, where each tier includes the better ones before it. It takes as many nodes from the better tiers
// as can be seated. Below the best, a wish is only a preference, unless that leaves a seat vacant.
uint32_t FillVacanciesInTiers(Catalog& catalog, const std::vector<NodeFilter>& tiers);

// Whether a move into an occupied seat leaves its shard as spread as it is.
bool KeepsSpread(const Catalog& catalog, const Move& move);

// A node to park a copy of `shard` on, other than its `holders[shard]`. It should fail apart from the holders
// that are usable, so in order of weight it has another machine, another zone, no seat, few other copies, and
// the replica number of a replica that is away.
std::optional<std::string> ChooseStandIn(const Catalog& catalog, const Holders& holders, uint32_t shard,
                                         const NodeFilter& usable);

// The seat of each node that has one.
std::map<std::string, Seat> SeatsByNode(const Catalog& catalog);

}  // namespace sheaf
