#include "routing/peers.h"

#include <algorithm>
#include <utility>

namespace sheaf {

std::vector<PeerId> PeerTable::Update(const std::vector<NodeInfo>& nodes) {
  std::vector<PeerId> ids;
  for (const NodeInfo& node : nodes) {
    const auto [entry, added] = ids_.try_emplace(node.name, peers_.size());
    if (added) peers_.emplace_back();
    Peer& peer = peers_[entry->second];
    if (std::exchange(peer.info, node).address != node.address) peer.address.reset();
    Resolve(peer);
    ids.push_back(entry->second);
  }
  resolve_again_at_.assign(peers_.size(), kNever);
  for (const PeerId id : ids) resolve_again_at_[id] = Time();
  for (PeerId id = 0; id < peers_.size(); ++id) {
    if (resolve_again_at_[id] == kNever) peers_[id].address.reset();
  }
  return ids;
}

bool PeerTable::ResolveAgain(PeerId peer, Time now) {
  if (now < resolve_again_at_[peer]) return false;
  resolve_again_at_[peer] = now + 1s;
  return Resolve(peers_[peer]);
}

bool PeerTable::Resolve(Peer& peer) const {
  const Result<SocketAddress> found = resolve_(peer.info.address);
  return found.ok() && std::exchange(peer.address, *found) != *found;
}

void OrderByPreference(std::span<PeerId> candidates, const std::vector<Peer>& peers, const std::string& zone,
                       uint64_t turn, size_t thread) {
  const auto is_near = [&](PeerId id) { return !zone.empty() && peers[id].info.zone == zone; };
  const size_t near = std::ranges::stable_partition(candidates, is_near).begin() - candidates.begin();
  for (const std::span<PeerId> group : {candidates.first(near), candidates.subspan(near)}) {
    if (group.empty()) continue;
    std::ranges::rotate(group, group.begin() + static_cast<ptrdiff_t>(turn % group.size()));
    // Those who share a first choice differ in their second, so that a dead peer's load is shared out.
    if (((turn / group.size()) + thread) % 2 == 1) std::ranges::reverse(group.subspan(1));
    turn += thread;
  }
}

size_t AddStandby(std::span<PeerId> ranked, size_t few, const std::vector<Peer>& peers,
                  const std::string& zone) {
  const auto far = std::ranges::find_if(ranked, [&](PeerId id) { return peers[id].info.zone != zone; });
  if (zone.empty() || far == ranked.end() || std::cmp_less(far - ranked.begin(), few)) return few;
  std::rotate(ranked.begin() + static_cast<ptrdiff_t>(few), far, far + 1);
  return few + 1;
}

}  // namespace sheaf
