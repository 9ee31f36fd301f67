// The person on call, who accepts a loss when there really is one.
#pragma once

#include "sim/world.h"

namespace sheaf::sim {

// Acts only on an awaited node whose disk has been destroyed, so a leader that fails to get proof from disks
// that still exist stays stuck, and fails the run.
class Administrator {
 public:
  explicit Administrator(World& world) : world_(world) {}

  // Call it once every node is running.
  void Start();

 private:
  World& world_;
  LifeHandle life_ = NewLife("administrator");
};

}  // namespace sheaf::sim
