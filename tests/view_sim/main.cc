// sheaf-view-sim --seeds 1000    runs seeds 1 to 1,000 on all processors
// sheaf-view-sim --replay 42     prints one run's events
#include "sim/seeds.h"
#include "view_sim/run.h"

int main(int argc, char** argv) {
  return sheaf::sim::SeedsMain("sheaf-view-sim", "Compare running readers with new ones after faults",
                               sheaf::view_sim::Simulate, argc, argv);
}
