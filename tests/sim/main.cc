// sheaf-sim --seeds 10000     runs seeds 1 to 10,000 on all processors
// sheaf-sim --replay 42       prints one run's faults and decisions
#include "sim/seeds.h"

int main(int argc, char** argv) {
  return sheaf::sim::SeedsMain("sheaf-sim", "Check the promises in simulated clusters under faults",
                               sheaf::sim::Simulate, argc, argv);
}
