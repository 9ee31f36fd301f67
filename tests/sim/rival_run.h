// Runs in which two histories of one cluster are alive at once. Only recorded descent or an administrator may
// choose between them, so what the chosen one confirmed must stay current.
#pragma once

#include "sim/simulation.h"

namespace sheaf::sim {

// An unstamped clone runs on other machines, within reach of the live cluster.
RunResult SimulateClone(uint64_t seed, bool print);

// Nodes that were left out of a stamped restore keep running, and then etcd is lost.
RunResult SimulateLeftOutNodes(uint64_t seed, bool print);

}  // namespace sheaf::sim
