#include "view/moved_seeds.h"

#include <algorithm>

namespace sheaf {

void MovedSeeds::SetSeeds(std::vector<std::string> seeds) {
  seeds_ = std::move(seeds);
  std::erase_if(seed_of_, [&](const auto& entry) { return std::ranges::count(seeds_, entry.second) == 0; });
}

void MovedSeeds::OnHello(const std::string& address, const std::string& name) {
  name_at_[address] = name;
  if (std::ranges::count(seeds_, address) == 0) return;
  std::erase_if(seed_of_, [&](const auto& entry) { return entry.second == address; });
  seed_of_[name] = address;
}

std::vector<std::string> MovedSeeds::Doubted(const View& view) const {
  std::vector<std::string> addresses;
  for (const NodeInfo& node : view.nodes) {
    if (seed_of_.contains(node.name)) addresses.push_back(node.address);
  }
  return addresses;
}

MovedSeeds::Moves MovedSeeds::MovesFrom(const View& view) const {
  Moves moves;
  for (const NodeInfo& node : view.nodes) {
    const auto seed = seed_of_.find(node.name);
    if (seed == seed_of_.end() || seed->second == node.address || failing_.contains(seed->second)) continue;
    const auto there = name_at_.find(node.address);
    if (failing_.contains(node.address) || (there != name_at_.end() && there->second != node.name))
      moves.insert(*seed);
  }
  return moves;
}

MovedSeeds::Moves MovedSeeds::Move(View& view) const {
  Moves moves = MovesFrom(view);
  for (NodeInfo& node : view.nodes) {
    if (const auto move = moves.find(node.name); move != moves.end()) node.address = move->second;
  }
  return moves;
}

}  // namespace sheaf
