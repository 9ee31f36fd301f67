// A minute of a small cluster under random partitions, publishes and drops, with every answer judged.
#pragma once

#include "sim/simulation.h"

namespace sheaf::read_sim {

// The result depends on the seed alone. A seed's faults and lookups do not depend on what readers do, so the
// counts compare two policies. With `print`, events and imperfect answers go to standard output.
sim::RunResult SimulatePartitions(uint64_t seed, bool print = false);

}  // namespace sheaf::read_sim
