// A reader that learns one model's views from random nodes, and asks any node, holder or not, for any version
// in them.
#pragma once

#include "sim/world.h"

namespace sheaf::sim {

class Reader {
 public:
  explicit Reader(World& world, std::string model = kDefaultModelName)
      : world_(world), view_{.model = std::move(model)} {}

  void Start();

  const View& view() const { return view_; }

 private:
  void Refresh();
  void Read();

  World& world_;
  LifeHandle life_ = NewLife("reader");
  View view_;
};

}  // namespace sheaf::sim
