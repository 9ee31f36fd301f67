// The faults, and the commands, that a run draws from.
#pragma once

#include "view_sim/cluster.h"

namespace sheaf::view_sim {

// What it breaks stays broken until it draws the cure, so readers are compared in each state.
class Nemesis {
 public:
  Nemesis(Network& network, Cluster& cluster, std::vector<std::string> rankers);

  void Strike();

 private:
  std::vector<Server*> Servers();
  void Kill(Server& server);
  void Revive(Server& server);
  void Heal();
  void KillSome();
  void ReviveSome();
  void MoveSome();
  void Pause();
  void Cut();
  void PlaceStranger();
  void Publish();
  void Drop();
  void LeaveAStaleSurvivor();
  void Restore();
  void RestoreElsewhere();

  Network& network_;
  sim::Simulator& simulator_;
  Cluster& cluster_;
  const std::vector<std::string> rankers_;  // their machines
  std::vector<View> snapshots_;
  uint64_t numbers_given_ = 1;
  uint32_t serials_given_ = 1;
};

}  // namespace sheaf::view_sim
