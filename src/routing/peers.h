// The nodes that a reader talks to, under numbers that stay the same from one view to the next.
#pragma once

#include <functional>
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
  using Resolver = std::function<Result<SocketAddress>(const std::string& address)>;

  explicit PeerTable(Resolver resolve = SocketAddress::Resolve) : resolve_(std::move(resolve)) {}

  // Makes `nodes` the current set, and returns the number of each. Looks host names up, which can block. A
  // name that cannot be found keeps the address that it had.
  std::vector<PeerId> Update(const std::vector<NodeInfo>& nodes);
  // For a peer that cannot be reached: looks its name up again, at most once a second. True if it has moved.
  bool ResolveAgain(PeerId peer, Time now);

  // By PeerId.
  const std::vector<Peer>& peers() const { return peers_; }

 private:
  bool Resolve(Peer& peer) const;

  Resolver resolve_;
  std::vector<Peer> peers_;
  std::vector<Time> resolve_again_at_;  // by PeerId; kNever for one that has left
  std::unordered_map<std::string, PeerId> ids_;
};

// Puts the peers of `zone` first, if it is not empty, and shuffles each of the two groups by `turn`.
// Consecutive turns have different first choices. Consecutive threads share the first and differ in the
// second.
void OrderByPreference(std::span<PeerId> candidates, const std::vector<Peer>& peers, const std::string& zone,
                       uint64_t turn, size_t thread = 0);

// If the first `few` are all in the zone, they could be lost together, so the best peer of another zone moves
// up behind them. Returns how many to stay connected to.
size_t AddStandby(std::span<PeerId> ranked, size_t few, const std::vector<Peer>& peers,
                  const std::string& zone);

}  // namespace sheaf
