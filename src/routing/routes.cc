#include "routing/routes.h"

#include <algorithm>

namespace sheaf {

VersionRoutes::VersionRoutes(const VersionView& version, const std::vector<PeerId>& peer_of_node)
    : manifest_(version.manifest), replicas_(version.replicas) {
  for (const TableEntry& table : manifest_.tables) {
    tables_[table.name] = placements_.size();
    placements_.emplace_back(manifest_.plan, table);
  }
  for (const std::vector<uint32_t>& nodes : version.holders) {
    std::vector<PeerId>& peers = holders_.emplace_back();
    for (const uint32_t node : nodes) {
      if (std::ranges::find(peers, peer_of_node[node]) == peers.end()) peers.push_back(peer_of_node[node]);
    }
  }
}

Result<uint32_t> VersionRoutes::FindTable(std::string_view name) const {
  const auto found = tables_.find(name);
  if (found != tables_.end()) return found->second;
  return Error(Code::kUnknownTable, "unknown table \"", name, "\" in version ", number());
}

std::vector<std::vector<PeerId>> VersionRoutes::Preferences(const std::vector<Peer>& peers,
                                                            const std::string& zone, uint64_t turn,
                                                            size_t thread) const {
  std::vector<std::vector<PeerId>> preferences = holders_;
  for (std::vector<PeerId>& holders : preferences) {
    const size_t replicas = replicas_ == 0 ? holders.size() : std::min<size_t>(replicas_, holders.size());
    OrderByPreference(std::span(holders).first(replicas), peers, zone, turn++, thread);
  }
  return preferences;
}

Routes Routes::From(const View& view, PeerTable& peer_table) {
  const std::vector<PeerId> peer_of_node = peer_table.Update(view.nodes);
  Routes routes{.peers = peer_table.peers()};
  for (const VersionView& version : view.versions) {
    routes.versions.push_back(std::make_shared<const VersionRoutes>(version, peer_of_node));
  }
  return routes;
}

std::shared_ptr<const VersionRoutes> Routes::Find(uint64_t number) const {
  const auto found = std::ranges::find(versions, number, &VersionRoutes::number);
  return found == versions.end() ? nullptr : *found;
}

std::shared_ptr<const VersionRoutes> Routes::Pin(uint64_t min_version) const {
  if (warm_version >= min_version) {
    if (auto warm = Find(warm_version)) return warm;
  }
  return versions.empty() || versions.back()->number() < min_version ? nullptr : versions.back();
}

}  // namespace sheaf
