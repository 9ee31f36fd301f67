// A reader that learns views from random nodes, and asks any node, holder or not, for any version in them.
#pragma once

#include "sim/world.h"

namespace sheaf::sim {

class Reader {
 public:
  explicit Reader(World& world) : world_(world) {}

  void Start();

 private:
  void Refresh();
  void Read();

  World& world_;
  LifeHandle life_ = NewLife("reader");
  View view_;
};

}  // namespace sheaf::sim
