// Which of a node's peers it need not wait for. The node cannot tell a dead peer from one that only it cannot
// reach.
#pragma once

#include <set>
#include <string>

#include "control/term.h"

namespace sheaf {

// Of the nodes that may have a copy which the reporter lacks, or rows of its drafts, those that have been
// silent for long enough to lose a seat.
std::set<std::string> FindAbsentPeers(const Term& term, const Heartbeat& report);

// Whether those that are neither wiped nor silent for that long are no majority, or the leader has lacked
// proof for that long, as after a cold start without one of them.
bool AreWitnessesLost(const Term& term, Duration lacked_proof_for);

}  // namespace sheaf
