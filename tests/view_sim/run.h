// One seed's run: faults, and after each a comparison of the running readers with new ones.
#pragma once

#include "sim/simulation.h"

namespace sheaf::view_sim {

sim::RunResult Simulate(uint64_t seed, bool print);

}  // namespace sheaf::view_sim
