// The faults of a run.
#pragma once

#include "read_sim/reader.h"

namespace sheaf::read_sim {

// Schedules the scenario's, spread over its length from now. `readers` learn of deaths, and must last.
void ScheduleTrouble(World& world);

}  // namespace sheaf::read_sim
