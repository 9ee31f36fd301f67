// The nodes that a reader talks to, under numbers that stay the same from one view to the next.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "model/view.h"
#include "net/socket.h"
#include "routing/hedged_caller.h"

namespace sheaf {

struct Peer {
  NodeInfo info;
  std::optional<SocketAddress> address;  // none if it has left, or cannot be resolved
};

class PeerTable {
 public:
  // Makes `nodes` the current set, and returns the number of each. Looks host names up, which can block.
  std::vector<PeerId> Update(const std::vector<NodeInfo>& nodes);

  // By PeerId.
  const std::vector<Peer>& peers() const { return peers_; }

 private:
  std::vector<Peer> peers_;
  std::unordered_map<std::string, PeerId> ids_;
};

// Puts the peers of `zone` first, if it is not empty, and shuffles each of the two groups by `turn`.
// Consecutive turns have different first choices.
void OrderByPreference(std::span<PeerId> candidates, const std::vector<Peer>& peers, const std::string& zone,
                       uint64_t turn);

}  // namespace sheaf
