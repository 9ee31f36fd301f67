// Runs in which nodes are drained, wiped, stopped and reserved, one at a time, while publishers never pause.
// With no other fault, a third copy can always be made, and so the checks are stricter.
#pragma once

#include "sim/simulation.h"

namespace sheaf::sim {

RunResult SimulateHandovers(uint64_t seed, bool print);

}  // namespace sheaf::sim
