#include "routing/peers.h"

#include <algorithm>

namespace sheaf {

std::vector<PeerId> PeerTable::Update(const std::vector<NodeInfo>& nodes) {
  for (Peer& peer : peers_) peer.address.reset();
  std::vector<PeerId> ids;
  for (const NodeInfo& node : nodes) {
    const auto [entry, added] = ids_.try_emplace(node.name, peers_.size());
    if (added) peers_.emplace_back();
    const Result<SocketAddress> address = SocketAddress::Resolve(node.address);
    peers_[entry->second] = {.info = node, .address = address.ok() ? std::optional(*address) : std::nullopt};
    ids.push_back(entry->second);
  }
  return ids;
}

void OrderByPreference(std::span<PeerId> candidates, const std::vector<Peer>& peers, const std::string& zone,
                       uint64_t turn) {
  const auto is_near = [&](PeerId id) { return !zone.empty() && peers[id].info.zone == zone; };
  const size_t near = std::ranges::stable_partition(candidates, is_near).begin() - candidates.begin();
  for (const std::span<PeerId> group : {candidates.first(near), candidates.subspan(near)}) {
    if (group.empty()) continue;
    std::ranges::rotate(group, group.begin() + static_cast<ptrdiff_t>(turn % group.size()));
    // Those who share a first choice differ in their second, so that a dead peer's load is shared out.
    if ((turn / group.size()) % 2 == 1) std::ranges::reverse(group.subspan(1));
  }
}

}  // namespace sheaf
