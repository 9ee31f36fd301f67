// sheaf-partition-sim --seeds 1000    runs seeds 1 to 1,000 on all processors
// sheaf-partition-sim --replay 42     prints one run's events, and each answer that is not perfect
#include "read_sim/partitions.h"
#include "sim/seeds.h"

int main(int argc, char** argv) {
  return sheaf::sim::SeedsMain("sheaf-partition-sim", "Check simulated readers under partitions",
                               sheaf::read_sim::SimulatePartitions, argc, argv);
}
