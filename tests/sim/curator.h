// Pins, unpins and discards versions at random, and drops a model now and then.
#pragma once

#include <map>

#include "sim/lease_checker.h"

namespace sheaf::sim {

class Curator {
 public:
  Curator(World& world, LeaseChecker& leases) : world_(world), leases_(leases) {}

  void Start();
  // Begins no more commands.
  void Rest() { rests_ = true; }
  // From now on it only unpins and discards, until nothing is pinned or held.
  void CleanUp() { cleans_up_ = true; }

 private:
  void Act(const VersionRecord& version);
  void Ask(uint64_t number, VersionAction action);

  World& world_;
  LeaseChecker& leases_;
  LifeHandle life_ = NewLife("curator");
  bool rests_ = false;
  bool cleans_up_ = false;
  // The last on each version, while it has no outcome. Copies of earlier ones may yet arrive.
  std::map<uint64_t, LifeHandle> commands_;
};

}  // namespace sheaf::sim
