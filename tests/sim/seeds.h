// The command line of a seeded simulation.
#pragma once

#include "sim/simulation.h"

namespace sheaf::sim {

using Simulation = RunResult (*)(uint64_t seed, bool print);

// Runs many seeds and adds up their counts, or replays one. Returns the exit code.
int SeedsMain(const std::string& name, const std::string& summary, Simulation simulate, int argc,
              char** argv);

}  // namespace sheaf::sim
