// The regular calls to each shard node's address from one side of the network, and how they have ended.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/fleet.h"

namespace sheaf {

inline constexpr uint32_t kMissesThatCount = 3;

// A call of kGetProcessToken.
struct AddressCheck {
  NodeInfo node;
  uint64_t process = 0;  // the one that had the name before the call
};

class AddressCalls {
 public:
  // Each must end in OnEnded.
  std::vector<AddressCheck> TakeDue(const Fleet& fleet);
  // Returns whether the call was one of these. It may have been taken from an earlier leader.
  bool OnEnded(const AddressCheck& check, bool reached, const Fleet& fleet);
  // It is called as often as one that does not answer.
  void CallAgainSoon(const std::string& name, const Fleet& fleet);

  bool any_answered() const { return answers_ > 0; }
  // These are of the present process of a live node. Whether it has failed several calls in a row.
  bool Misses(const std::string& name, const Fleet& fleet) const;
  // For how long it has been doing so while others answer, so that the fault is its own.
  std::optional<Duration> BlamedFor(const std::string& name, const Fleet& fleet) const;
  bool HasAnswered(const std::string& name, const Fleet& fleet) const;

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

  // To learn whether a miss is the caller's own fault.
  void CallAnotherSoon(const Fleet& fleet);
  // Null unless the node is up, and this process of it has been called.
  const Node* Find(const std::string& name, const Fleet& fleet) const;

  std::map<std::string, Node> nodes_;
  size_t in_flight_ = 0;
  uint64_t answers_ = 0;
};

}  // namespace sheaf
