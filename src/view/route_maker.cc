#include "view/route_maker.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kRememberedVersions = 1024;

}  // namespace

void RouteMaker::Update(const View& view, Routes& routes) {
  routes.nodes.clear();
  for (const NodeInfo& node : view.nodes) routes.nodes.push_back(peer_table_.Add(node, PeerKind::kNode));
  if (router_name_.empty()) routes.routers = RankRouters(view);
  routes.peers = std::make_shared<const std::vector<Peer>>(peer_table_.peers());

  const auto self = std::ranges::find(view.routers, router_name_, &NodeInfo::name);
  routes.turn = self != view.routers.end() ? self - view.routers.begin() : seed_ >> 32;

  const std::vector<VersionPtr> before = routes.AllVersions();
  routes.versions.clear();
  const auto prepare = [&](const VersionView& version) {
    const auto same = std::ranges::find_if(
        before, [&](const VersionPtr& old) { return old->Matches(version, routes.nodes); });
    return same != before.end() ? *same : std::make_shared<const VersionRoutes>(version, routes.nodes);
  };
  for (const VersionView& version : view.versions) routes.versions.push_back(prepare(version));
  routes.coming = view.coming ? prepare(*view.coming) : nullptr;
  routes.held.clear();
  for (const VersionView& version : view.held) routes.held.push_back(prepare(version));
  routes.model = view.model;
  routes.has_model = view.has_model();
  routes.others = view.others;
  routes.released = view.released;
  routes.first = view.first;
  NoteIdentities(view, routes);
}

// Routers are known by address, since the configuration may list some that the view does not, or not yet.
std::vector<PeerId> RouteMaker::RankRouters(const View& view) {
  std::vector<NodeInfo> routers = view.routers;
  for (const std::string& address : configured_routers_) routers.push_back({.address = address});
  std::ranges::stable_sort(routers, {},
                           [&](const NodeInfo& router) { return Checksum(router.address, seed_); });
  const auto repeats = std::ranges::unique(routers, {}, &NodeInfo::address);
  routers.erase(repeats.begin(), repeats.end());
  std::vector<PeerId> ranked;
  for (NodeInfo& router : routers) {
    router.name = Cat("router ", router.address);
    ranked.push_back(peer_table_.Add(router, PeerKind::kRouter));
  }
  return ranked;
}

void RouteMaker::NoteIdentities(const View& view, Routes& routes) {
  const Uid origin = view.cluster_id().origin();
  if (std::exchange(origin_, origin) != origin) identities_.clear();
  routes.reused.clear();
  for (const VersionPtr& version : routes.AllVersions()) {
    const Manifest& manifest = version->manifest();
    if (identities_.try_emplace(manifest.number, manifest.identity).first->second != manifest.identity)
      routes.reused.push_back(manifest.number);
  }
  while (identities_.size() > kRememberedVersions) identities_.erase(identities_.begin());
}

}  // namespace sheaf
