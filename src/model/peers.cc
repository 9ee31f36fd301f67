#include "model/peers.h"

#include <algorithm>
#include <utility>

namespace sheaf {

PeerId PeerTable::Add(const NodeInfo& info, PeerKind kind) {
  const auto [entry, added] = ids_.try_emplace({kind, info.name}, peers_.size());
  if (added) peers_.emplace_back();
  peers_[entry->second] = {.info = info, .kind = kind};
  return entry->second;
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
