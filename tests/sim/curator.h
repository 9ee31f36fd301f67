// Pins, unpins and discards versions at random, and drops a model now and then.
#pragma once

#include <map>

#include "sim/world.h"

namespace sheaf::sim {

class Curator {
 public:
  explicit Curator(World& world) : world_(world) {}

  void Start();
  // From now on it only unpins and discards, until nothing is pinned or held.
  void CleanUp() { cleans_up_ = true; }

 private:
  void Act(const VersionRecord& version);
  void Ask(uint64_t number, VersionAction action);

  World& world_;
  LifeHandle life_ = NewLife("curator");
  bool cleans_up_ = false;
  std::map<uint64_t, LifeHandle>
      commands_;  // the last on each version; copies of earlier ones may yet arrive
};

}  // namespace sheaf::sim
