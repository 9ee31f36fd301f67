// Finds shard nodes that have changed their address while no controller could record it. It owns no socket,
// thread or clock.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/view.h"

namespace sheaf {

// A seed's hello names its node. If the view has that node at another address, the seed may be only another
// name for it, so the seed's address is used only while it answers and the view's fails.
class MovedSeeds {
 public:
  using Moves = std::map<std::string, std::string>;  // the seed's address, by the node's name

  explicit MovedSeeds(std::vector<std::string> seeds) : seeds_(std::move(seeds)) {}

  void SetSeeds(std::vector<std::string> seeds);
  void OnHello(const std::string& address, const std::string& name);
  void OnFailure(const std::string& address) { failing_.insert(address); }
  void OnAnswer(const std::string& address) { failing_.erase(address); }

  // The view's addresses of the nodes that seeds have named. Ask them, to learn if they work.
  std::vector<std::string> Doubted(const View& view) const;
  Moves MovesFrom(const View& view) const;
  // Makes those moves in the view.
  Moves Move(View& view) const;

 private:
  std::vector<std::string> seeds_;
  std::map<std::string, std::string> name_at_;  // by address
  Moves seed_of_;
  std::set<std::string> failing_;
};

}  // namespace sheaf
