// A seeded run of a whole cluster: the real controllers' logic, node agents and stores, under faults.
//
//   faults for a while ──► a blackout, in some runs ──► everything restarts and must converge
//     ──► in some runs, a shard's only copy is on a node that returns from a long absence
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace sheaf::sim {

// From this seed on, runs have several models, with holds, promotions, pins, discards and drops.
inline constexpr uint64_t kFirstRolloutSeed = 1'000'000;
// From this one on, they also put a node back on an old disk while etcd is erased.
inline constexpr uint64_t kFirstOldDiskSeed = 2'000'000;
// From this one on, reads fail for a while instead.
inline constexpr uint64_t kFirstReadErrorSeed = 3'000'000;
// From this one on, nodes have memory limits too, and half of the runs add the old disk.
inline constexpr uint64_t kFirstMemorySeed = 4'000'000;
// From this one on, disks and etcd go back to older moments (restore_run.h).
inline constexpr uint64_t kFirstRestoreSeed = 5'000'000;
// From these on, a clone runs beside the cluster, or nodes are left out of a restore (rival_run.h).
inline constexpr uint64_t kFirstCloneSeed = 6'000'000;
inline constexpr uint64_t kFirstLeftOutSeed = 7'000'000;
// From this one on, six trainers send deltas too, with any count of copies, and roll single tables back.
inline constexpr uint64_t kFirstTrainerSeed = 8'000'000;
// From this one on, eight do, with two copies, while one node at a time fails (online_run.h).
inline constexpr uint64_t kFirstOnlineSeed = 8'500'000;
// From this one on, nodes come and go while publishers never pause (handover_run.h).
inline constexpr uint64_t kFirstHandoverSeed = 9'000'000;
// From this one on, plans have whole lanes, which come and go.
inline constexpr uint64_t kFirstWholeLanesSeed = 10'000'000;
// From this one on, IDs are erased and lifted too, and some rebuilds are diffs.
inline constexpr uint64_t kFirstErasureSeed = 11'000'000;

// A seed of the range whose features the run has. Those with whole lanes take the first five ranges, trainers
// and handovers in turn. Those with erasures take the first six, and trainers.
uint64_t FeatureSeed(uint64_t seed);

struct RunResult {
  std::string failure;  // empty if every promise held
  uint64_t fingerprint = 0;
  std::map<std::string, uint64_t> counts;
};

// The result depends on the seed alone. With `print`, every fault and decision goes to standard output.
RunResult Simulate(uint64_t seed, bool print = false);

}  // namespace sheaf::sim
