// A view, prepared for routing. Immutable, and shared by all of an engine's threads.
#pragma once

#include <memory>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "model/view.h"
#include "routing/peers.h"

namespace sheaf {

class HotCache;

class VersionRoutes {
 public:
  // `peer_of_node` translates the view's node positions.
  VersionRoutes(const VersionView& version, const std::vector<PeerId>& peer_of_node);
  VersionRoutes(const VersionRoutes&) = delete;
  VersionRoutes& operator=(const VersionRoutes&) = delete;

  const Manifest& manifest() const { return manifest_; }
  uint64_t number() const { return manifest_.number; }
  const Placement& placement(uint32_t table) const { return placements_[table]; }
  const std::vector<std::vector<PeerId>>& holders() const { return holders_; }
  // Each shard's holders, best first. Parked copies come last, since their nodes have shards of their own.
  std::vector<std::vector<PeerId>> Preferences(const std::vector<Peer>& peers, const std::string& zone,
                                               uint64_t turn, size_t thread) const;
  // The table's position in the manifest, or kUnknownTable.
  Result<uint32_t> FindTable(std::string_view name) const;

 private:
  Manifest manifest_;
  uint32_t replicas_;
  std::vector<Placement> placements_;
  std::vector<std::vector<PeerId>> holders_;
  std::unordered_map<std::string_view, uint32_t> tables_;
};

struct Routes {
  static Routes From(const View& view, PeerTable& peer_table);

  // Null if there is none.
  std::shared_ptr<const VersionRoutes> Find(uint64_t number) const;
  std::shared_ptr<const VersionRoutes> Newest() const { return versions.empty() ? nullptr : versions.back(); }
  // The version for a lookup that needs at least `min_version`: the warm one if it will do, or else the
  // newest.
  std::shared_ptr<const VersionRoutes> Pin(uint64_t min_version) const;

  uint64_t serial = 0;  // rises with each that an engine makes
  std::vector<Peer> peers;
  std::vector<std::shared_ptr<const VersionRoutes>> versions;  // oldest first
  // Picks the engine's replicas: a router's rank among the routers, so that they take even shares; otherwise
  // random.
  uint64_t turn = 0;
  uint64_t warm_version = 0;
  std::shared_ptr<const HotCache> cache;  // of warm_version, or null
};

}  // namespace sheaf
