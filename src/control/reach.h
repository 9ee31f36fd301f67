// Whether servers answer at the addresses that they advertise. Heartbeats come to the leader, so they show
// neither that readers can reach a server, nor that it is the process whom readers do reach.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/fleet.h"
#include "protocol/process_token.h"

namespace sheaf {

// A call of kGetProcessToken.
struct AddressCheck {
  NodeInfo node;
  uint64_t process = 0;  // the one that had the name before the call
};

class Reach {
 public:
  // Each must end in OnChecked.
  std::vector<AddressCheck> TakeDue(const Fleet& fleet);
  // Disowns the node's process if a namesake answered.
  void OnChecked(const AddressCheck& check, const Result<ProcessToken>& answer, Fleet& fleet);
  void OnRouterCalled(const std::string& name, bool answered);

  // A leader may be allowed to call no node at all, so these hold nothing against one until some node has
  // answered, or its own report rules that out. Whether the node's process has failed several calls in a row.
  bool IsUnreached(const std::string& name, const Fleet& fleet) const;
  // For how long an unreached node has been failing calls while others answer, so that the fault is its own.
  std::optional<Duration> UnreachedFor(const std::string& name, const Fleet& fleet) const;
  // Whether it is not unreached, and has answered since it started.
  bool Answers(const std::string& name, const Fleet& fleet) const;

  // The live servers that have failed several calls in a row, in words. Empty if there are none.
  std::string DescribeUnreached(const Fleet& fleet) const;

 private:
  struct Node {
    uint64_t process = 0;
    Time due;
    bool in_flight = false;
    uint32_t misses = 0;
    uint64_t answers_before = 0;       // of all nodes, at its first miss
    std::optional<Time> blamed_since;  // its first miss after another node answered
    bool has_answered = false;
  };

  // To learn whether a miss is the leader's own fault.
  void CallAnotherSoon(const Fleet& fleet);
  // Null unless the node is up, and this process of it has been called.
  const Node* Find(const std::string& name, const Fleet& fleet) const;

  std::map<std::string, Node> nodes_;
  std::map<std::string, uint32_t> router_misses_;
  size_t in_flight_ = 0;
  uint64_t answers_ = 0;
};

}  // namespace sheaf
