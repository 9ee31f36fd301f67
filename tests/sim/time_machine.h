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

  // After Stop, and with no other fault: restores one snapshot as the manual says, and runs until that is
  // done. It needs an administrator to accept the loss of disks that were missing from the snapshot.
  void RestoreWithStamps();

  bool changed_clocks() const { return changed_clocks_; }

 private:
  struct Moment {
    std::map<std::string, MemoryEnv> disks;
    KvRange etcd;
    uint64_t highest_taken = 0;  // of all numbers
    uint64_t confirmed = 0;      // the last, unless versions had already been lost
  };

  template <class Process>
  void StartSoon(Process& process, const LifeHandle& starter);
  void TakeSnapshot();
  void Restore();
  void PutBack(SimNode& node, const Moment& moment);
  void ChangeClocks();
  Uid BeginRestore();

  World& world_;
  Simulator& simulator_;
  LifeHandle life_ = NewLife("time machine");
  std::deque<Moment> moments_;
  Uid drawn_;  // by init --restore
  bool changed_clocks_ = false;
};

}  // namespace sheaf::sim
