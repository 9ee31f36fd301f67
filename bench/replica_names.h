#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace sheaf::bench {

// Which replica of a shard a fault's number stands for. Readers may leave some replicas idle, and killing one
// of those would prove nothing. Different numbers always stand for different replicas.
class ReplicaNames {
 public:
  explicit ReplicaNames(uint32_t replicas) : replicas_(replicas) {}

  // Unless the number was aimed before, it stands from now on for the busiest replica that no other was aimed
  // at. `use` has an entry for each replica.
  void Aim(uint32_t shard, uint64_t number, std::span<const double> use) {
    std::vector<Name>& names = NamesOf(shard);
    Name& own = names[number % replicas_];
    if (own.aimed) return;
    for (Name& other : names) {
      if (!other.aimed && use[other.replica] > use[own.replica]) std::swap(own.replica, other.replica);
    }
    own.aimed = true;
  }

  uint32_t Find(uint32_t shard, uint64_t number) { return NamesOf(shard)[number % replicas_].replica; }

 private:
  struct Name {
    uint32_t replica;
    bool aimed = false;
  };

  std::vector<Name>& NamesOf(uint32_t shard) {
    std::vector<Name>& names = by_shard_[shard];
    while (names.size() < replicas_) names.push_back({static_cast<uint32_t>(names.size())});
    return names;
  }

  const uint32_t replicas_;
  std::map<uint32_t, std::vector<Name>> by_shard_;
};

}  // namespace sheaf::bench
