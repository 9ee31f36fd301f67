// Turns each view into routes, and remembers what must outlast a view.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "batch/routes.h"

namespace sheaf {

class RouteMaker {
 public:
  // `router_name` is empty for a client, which may use `routers` as well as those that views list.
  RouteMaker(std::string router_name, std::vector<std::string> routers, uint64_t seed)
      : router_name_(std::move(router_name)), configured_routers_(std::move(routers)), seed_(seed) {}

  // For the next Update.
  void SetRouters(std::vector<std::string> routers) { configured_routers_ = std::move(routers); }
  // Sets all that a view decides. Versions that have not changed keep their objects.
  void Update(const View& view, Routes& routes);

 private:
  std::vector<PeerId> RankRouters(const View& view);
  void NoteIdentities(const View& view, Routes& routes);

  const std::string router_name_;
  std::vector<std::string> configured_routers_;
  const uint64_t seed_;
  PeerTable peer_table_;
  Uid origin_;
  std::map<uint64_t, Uid> identities_;  // the first seen under each recent number
};

}  // namespace sheaf
