// The control plane, reduced to what it promises readers. tests/sim checks that the real one keeps that.
#pragma once

#include "model/read_messages.h"
#include "read_sim/world.h"

namespace sheaf::read_sim {

// Its answers to heartbeats give servers their leases, and nodes its catalog. A command returns at the first
// moment at which each server has either caught up or lost its lease. Nodes that it does not answer compare
// catalogs with each other.
class Leader {
 public:
  explicit Leader(World& world);

  // Each does nothing while a command is under way, or while too few replicas are in reach.
  void Publish();
  void Drop();

  // That of the last command to return.
  const CatalogPtr& returned() const { return returned_; }

 private:
  struct Member {
    RouterState state;  // a node's too
    Time leased_until;
  };

  bool MayDecide() const;
  void Tick();
  void Beat(PeerId id, Node& node);
  void Beat(PeerId id, Router& router);
  void Gossip(Node& node);
  void FetchRows(Node& node) const;
  void RaiseTerms();
  void ReturnIfDue();

  World& world_;
  std::vector<Member> members_;  // by PeerId
  CatalogPtr returned_;
  LeaseTerms terms_;
  Time decided_at_;
  Time older_terms_end_ = kNever;  // of the command under way

 public:
  Process process;
};

}  // namespace sheaf::read_sim
