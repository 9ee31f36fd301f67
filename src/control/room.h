// Whether nodes have the memory for a draft, judged without asking them. A node's own answer is the one that
// counts once the draft is open.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/term.h"

namespace sheaf {

// kNoSpace if too many `replicas` of some shard could not reserve the draft's rows now.
Status CheckRoom(const Term& term, const DraftRecord& draft, const Holders& replicas);

// Which nodes can park a copy for a draft, and still keep and rebuild their own shards. It adds the memory up
// when it is first asked, so it is for one decision, during which the term and the draft change only by Park.
class ParkingRoom {
 public:
  ParkingRoom(const Term& term, const DraftRecord& draft) : term_(term), draft_(draft) {}

  bool Has(const std::string& node, uint32_t shard);
  // The node has become a holder of the draft's shard.
  void Park(const std::string& node, uint32_t shard) { loads_[node].incoming.insert(shard); }
  // Whether the node last reported too little free memory for the shard of the draft's candidate, which must
  // exist.
  bool LooksFull(const std::string& node, uint32_t shard) const;

 private:
  struct Load {
    std::optional<uint32_t> seat;
    std::map<uint32_t, uint32_t> parked;  // how many versions, by shard
    std::set<uint32_t> incoming;          // the shards that open drafts bring it
  };

  void Survey();

  const Term& term_;
  const DraftRecord& draft_;
  std::vector<uint64_t> shares_;     // by shard: the sum of each model's largest version or draft
  std::vector<uint64_t> set_aside_;  // by shard: the sum of the pinned and held contents
  std::map<std::string, Load> loads_;
};

}  // namespace sheaf
