// The servers that a reader talks to, under numbers that stay the same from one view to the next.
#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "model/view.h"

namespace sheaf {

using PeerId = uint32_t;

enum class PeerKind : uint8_t { kNode, kRouter };

struct Peer {
  NodeInfo info;
  PeerKind kind = PeerKind::kNode;
};

class PeerTable {
 public:
  // The peer's number. Its address and zone are brought up to date.
  PeerId Add(const NodeInfo& info, PeerKind kind);

  // By PeerId.
  const std::vector<Peer>& peers() const { return peers_; }

 private:
  std::vector<Peer> peers_;
  std::map<std::pair<PeerKind, std::string>, PeerId> ids_;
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
