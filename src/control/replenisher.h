// Gives each kept version as many copies as a shard has replicas, whatever has become of the seats.
#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "model/identity.h"

namespace sheaf {

struct Term;

class Replenisher {
 public:
  // Adds a holder wherever too few have the copy or are getting it. A silent holder counts until it could
  // lose its seat, unless it never had the copy.
  void Step(Term& term);

 private:
  // By version and shard. A search looks at every node, so a step makes only a few, in turn.
  std::set<std::pair<Uid, uint32_t>> sought_in_vain_;
};

}  // namespace sheaf
