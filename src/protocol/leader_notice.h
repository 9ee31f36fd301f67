// From the leading controller to each shard node and router that it lists and does not hear from, which may
// know only addresses that the controllers have left. It gives them one more address to try, and no order.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/codec.h"
#include "protocol/catalog.h"

namespace sheaf {

inline constexpr uint16_t kLeaderNotice = 101;  // LeaderNotice -> Empty; needs the controller right

using DiskAddresses = std::map<Uid, std::string>;

inline DiskAddresses LocateWitnesses(const Catalog& catalog) {
  DiskAddresses addresses;
  for (const WitnessId& witness : catalog.witnesses) {
    if (const auto member = catalog.members.find(witness.name); member != catalog.members.end())
      addresses[witness.disk] = member->second.node.info.address;
  }
  return addresses;
}

struct LeaderNotice {
  std::string address;
  DiskAddresses witnesses;  // by which a node can tell the leader of a restored copy
  SHEAF_FIELDS(address, witnesses)
};

// The request of kGetRouterState, which a level 4 leader leaves empty.
struct GetRouterState {
  uint64_t published = 0;
  SHEAF_FIELDS(published)
};

}  // namespace sheaf
