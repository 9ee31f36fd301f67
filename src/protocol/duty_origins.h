// Tells a node that has been emptied from one that has yet to make a new copy. Only the node can: a leader
// does not know what it had under the leader before.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "protocol/node_messages.h"

namespace sheaf {

class DutyOrigins {
 public:
  // With the node's reports on its duties, from the first time that its catalog is current.
  void Review(const Catalog& catalog, const std::vector<CopyReport>& reports);

  // Sets the origin of each copy that is not held.
  void Describe(std::vector<CopyReport>& reports) const;

 private:
  bool has_begun_ = false;
  std::set<std::pair<Uid, uint32_t>> held_;  // at the last review
  std::map<uint32_t, DutyOrigin> owed_;      // by shard, until the node lacks no version of it
};

}  // namespace sheaf
