// Takes snapshots of the disks and of etcd, and puts them back: all or some, of one moment or of several, and
// now and then the clocks too. Nobody tells the cluster. That is beyond the promise that no version is lost,
// but a number must still never name two.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "sim/world.h"

namespace sheaf::sim {

class TimeMachine {
 public:
  explicit TimeMachine(World& world) : world_(world), simulator_(world.simulator) {}

  void Start();
  // Dead processes stay dead, and wrong clocks wrong.
  void Stop() { life_->alive = false; }

  bool changed_clocks() const { return changed_clocks_; }

 private:
  struct Moment {
    std::map<std::string, MemoryEnv> disks;
    KvRange etcd;
  };

  void TakeSnapshot();
  void Restore();
  void PutBack(SimNode& node, const Moment& moment);
  void ChangeClocks();

  World& world_;
  Simulator& simulator_;
  LifeHandle life_ = NewLife("time machine");
  std::deque<Moment> moments_;
  bool changed_clocks_ = false;
};

}  // namespace sheaf::sim
