// Whether servers answer at the addresses that they advertise. Heartbeats come to the leader, so they show
// neither that readers can reach a server, nor that it is the process whom readers do reach.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/address_calls.h"
#include "control/fleet.h"
#include "protocol/process_token.h"

namespace sheaf {

class Reach {
 public:
  // Each must end in OnChecked.
  std::vector<AddressCheck> TakeDue(const Fleet& fleet) { return by_leader_.TakeDue(fleet); }
  // Disowns the node's process if a namesake answered.
  void OnChecked(const AddressCheck& check, const Result<ProcessToken>& answer, Fleet& fleet);
  void OnRouterCalled(const std::string& name, bool answered);

  // The same calls, for the routers to make. Each must end in OnCheckedByRouters. It is missed only if there
  // are routers, and each has tried in vain.
  std::vector<AddressCheck> TakeDueForRouters(const Fleet& fleet, const std::vector<NodeInfo>& routers);
  void OnCheckedByRouters(const AddressCheck& check, bool missed, const Fleet& fleet) {
    by_routers_.OnEnded(check, !missed, fleet);
  }

  // A leader may be allowed to call no node at all, so these hold nothing against one until some node has
  // answered, or its own report or the routers rule that out. Whether the node's process has failed several
  // calls in a row, of the leader's or of the routers'.
  bool IsUnreached(const std::string& name, const Fleet& fleet) const;
  // For how long a node has been failing the leader's calls while others answer. Seats move on this alone.
  std::optional<Duration> UnreachedFor(const std::string& name, const Fleet& fleet) const {
    return by_leader_.BlamedFor(name, fleet);
  }
  // The same of the routers' calls.
  std::optional<Duration> HiddenFor(const std::string& name, const Fleet& fleet) const {
    return by_routers_.BlamedFor(name, fleet);
  }
  // Whether it is not unreached, and has answered the leader and a router since it started.
  bool Answers(const std::string& name, const Fleet& fleet) const;

  // The live servers that have failed several calls in a row, in words. Empty if there are none.
  std::string DescribeUnreached(const Fleet& fleet) const;
  std::string DescribeHiddenFromRouters(const Fleet& fleet) const;

 private:
  AddressCalls by_leader_;
  AddressCalls by_routers_;
  bool has_routers_ = false;
  std::map<std::string, uint32_t> router_misses_;
};

}  // namespace sheaf
