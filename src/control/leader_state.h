// What the leader's handlers of messages share, and what it may do at the moment.
#pragma once

#include <optional>
#include <string>

#include "control/proof.h"
#include "control/publication.h"
#include "control/term.h"

namespace sheaf {

inline constexpr const char* kLeaseInDoubt =
    "this controller has not renewed its lease in etcd, so another may lead";

struct LeaderState {
  LeaderState(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now, Proof::Events events);

  // Whether what the leader knows is worth telling. A blank catalog may be about to give way to the nodes'
  // own.
  bool HasPicture() const;
  bool MayEdit() const;
  bool AwaitsInit() const;
  // Whether it lacks a cluster or proof, and asking again at once will not help.
  bool IsStalled() const;
  bool SurelyLeads() const;
  // Whether a successor may have stopped waiting for the nodes that this leader answers.
  bool MayBeOutwaited() const;
  std::string WhyNotReady() const;

  Term term;
  ModelScope scope;                              // of the call that is being handled
  std::optional<Publication> publication{term};  // made anew under each ballot
  Proof proof;
  Time lease_end = kNever;
  bool busy = true;
};

}  // namespace sheaf
