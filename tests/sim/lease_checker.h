// Holds every node to the promise that an unmarked answer is never stale.
#pragma once

#include "sim/world.h"

namespace sheaf::sim {

// It asks the leader how the last publish stands, as a publisher would that waits for readers. From then on,
// no node with a lease may give an older version as current, nor show what a returned removal took away. A
// paused node counts too, since its serving threads may be the first to wake.
class LeaseChecker {
 public:
  explicit LeaseChecker(World& world) : world_(world) {}

  void Start();
  // A drop or a discard of these versions has returned.
  void OnRemoved(const std::vector<Uid>& versions) { removed_.insert(versions.begin(), versions.end()); }

 private:
  void AskLeader();
  void KeepChecking();
  void Check(const SimNode& node);

  World& world_;
  uint64_t returned_ = 0;
  std::set<Uid> removed_;
};

}  // namespace sheaf::sim
