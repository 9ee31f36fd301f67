// A seeded run in which a TimeMachine joins the other faults.
//
//   faults and restores ──► a stamped restore, in some runs
//     ──► an administrator gives up what is lost ──► a rebuild reaches the reader
#pragma once

#include "sim/simulation.h"

namespace sheaf::sim {

RunResult SimulateRestores(uint64_t seed, bool print);

}  // namespace sheaf::sim
