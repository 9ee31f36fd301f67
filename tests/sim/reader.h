// A reader that learns views from random nodes, and asks any node, holder or not, for any version in them.
#pragma once

#include "sim/world.h"

namespace sheaf::sim {

class Reader {
 public:
  explicit Reader(World& world) : world_(world) {}

  void Start();

  // The newest that it knows of.
  uint64_t version() const { return VersionOf(view_); }

 private:
  static uint64_t VersionOf(const View& view) {
    return view.versions.empty() ? 0 : view.Newest()->manifest.number;
  }

  GetViewRequest Known() const { return {view_.revision, version()}; }
  void Refresh();
  void Read();

  World& world_;
  LifeHandle life_ = NewLife("reader");
  View view_;
};

}  // namespace sheaf::sim
