// Moves replicas until the seating is as spread as the sound nodes allow. It may not be after nodes have
// died, joined or moved, or if an earlier release dealt it. It also frees a node for an unfit replica's seat
// that no spare suits.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "control/deal.h"

namespace sheaf {

struct Term;

// The plan is the best deal of all seats that takes the fewest moves. Those form chains, which begin with a
// spare, and rings. A chain is made one move at a time, each of which frees the node for the next. A ring is
// made at once if its nodes have the memory for two shards, and otherwise a spare turns it into a chain.
//
// Every step shortens the plan, so a new leader that plans afresh goes on with it.
class Spreader {
 public:
  // Only a shard whose replicas all have their copies `is_settled`, and may change.
  void Step(Term& term, const std::function<bool(uint32_t shard)>& is_settled);

 private:
  void Plan(const Term& term);

  uint64_t planned_for_ = 0;  // a checksum of all that the plan depends on
  std::vector<Move> plan_;
};

}  // namespace sheaf
