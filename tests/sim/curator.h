// Pins, unpins and discards versions at random, and drops a model now and then.
#pragma once

#include <set>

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
  std::set<uint64_t> unpinned_;  // never pinned again, since a late copy of the unpin could undo that
};

}  // namespace sheaf::sim
