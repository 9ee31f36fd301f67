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

// Chooses nodes to park copies on. It looks through the cluster when it is first asked, so one should serve
// all shards of a version. Meanwhile the catalog's nodes must not change, nor `holders` but to take its
// choices.
class StandIns {
 public:
  StandIns(const Catalog& catalog, const Holders& holders) : catalog_(catalog), holders_(holders) {}

  // A node other than the shard's holders. It should fail apart from those that are usable, so in order of
  // weight it has another machine, another zone, no seat, few other copies, and the replica number of a
  // replica that is away.
  std::optional<std::string> Choose(uint32_t shard, const NodeFilter& usable);

 private:
  struct Choice {
    const NodeDescription* node = nullptr;
    std::optional<uint32_t> replica;
    int copies = 0;
  };

  void Survey();

  const Catalog& catalog_;
  const Holders& holders_;
  std::vector<Choice> choices_;
};

// The seat of each node that has one.
std::map<std::string, Seat> SeatsByNode(const Catalog& catalog);

}  // namespace sheaf
