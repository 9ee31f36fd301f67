// What the parts of a leader share.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "control/controller_roll.h"
#include "control/erasure_book.h"
#include "control/fleet.h"
#include "control/headway.h"
#include "control/key_pages.h"
#include "control/options.h"
#include "control/reach.h"
#include "control/readings.h"
#include "control/replenisher.h"
#include "control/reservations.h"
#include "control/spreading.h"
#include "control/stragglers.h"
#include "protocol/catalog.h"

namespace sheaf {

struct Term {
  ControlOptions options;
  Random random;
  Fleet fleet;
  Reach reach;
  Headway headway;
  Spreader spreader;
  Replenisher replenisher;
  Reservations reservations;
  KeyPages key_pages;
  ErasureBook erasures;
  Readings readings;
  Stragglers stragglers;

  // Every part edits this freely; the leader notices and saves it.
  Catalog catalog;
  // The last one that this leader saved, and all that callers may be told. Null before the first.
  std::shared_ptr<const Catalog> saved;
  // What nodes are given: the same, or else the newest in force that the leader has found, if any. Either may
  // carry a repair note.
  std::shared_ptr<const Catalog> in_force;
  Ballot ballot;
  uint64_t tickets = 0;                   // how many it has given
  std::map<std::string, Time> takeovers;  // when each node took over another's seat
  // The draining nodes whose successors may lack copies, with the seat that each left, if this leader knows
  // it.
  std::map<std::string, std::optional<Seat>> handovers;

  int64_t unix_s = 0;
  std::string caller;                       // whose message is being handled, if anyone's
  std::vector<ControllerNote> controllers;  // those that are running, this one included

  Time now() const { return fleet.now(); }
  Ticket NewTicket() { return {ballot, ++tickets}; }

  template <class... Parts>
  void Log(const Parts&... parts) const {
    if (options.log) options.log(Cat(parts...));
  }
};

// How many of a shard's own replicas must have a version before it is published.
inline uint32_t Quorum(const Catalog& catalog) { return std::min<uint32_t>(2, catalog.replica_count); }

template <class Predicate>
uint32_t CountNodes(const std::vector<std::string>& nodes, Predicate predicate) {
  return static_cast<uint32_t>(std::ranges::count_if(nodes, predicate));
}

// What status and safe-to-stop go by, since `catalog` is empty until the leader has proof.
inline const Catalog& Shown(const Term& term) { return term.in_force ? *term.in_force : term.catalog; }

}  // namespace sheaf
