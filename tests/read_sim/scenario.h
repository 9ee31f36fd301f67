// A seeded simulation of the read path: the production engine in every ranker and router, over modelled
// processors, links and shard nodes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "config/cluster_config.h"
#include "model/manifest.h"

namespace sheaf::read_sim {

enum class Trouble : uint8_t {
  kNone,
  // Replicas and a router pause, one replica is killed and restarted, one is cut off, and versions cut over.
  kPlain,
  // The same, with slow replicas, replicas that pause together, and one that is cut off again and again. The
  // load comes in gusts, and lookups differ in size.
  kGusty,
  // For the middle half of the run, all replicas of one sparse shard are cut off.
  kSilentShard,
  // For the middle half of the run, the load is `surge` times as high.
  kSurge,
  // For the middle half of the run, every node says that it is cut off.
  kDoubt,
  // Every server pauses for `stall`, at each quarter of the run.
  kStalls,
  // In the middle of the run the first replica of shard 0 is killed, and is silent while its memory is freed.
  kDeath,
  // Only the pauses of replicas that kPlain has.
  kPauses,
  // Twice a second, a shard machine gives half of its time to other work for `stall`, as in a publish.
  kChores,
  // For the middle half of the run, the nodes of the first zone are cut off.
  kLostZone,
  // For the middle half of the run, the nodes of the first lane are dead; are cut off; or take `surge` times
  // as long for each call.
  kDeadLane,
  kCutLane,
  kSlowLane,
};

// 60 shards of three replicas. A lookup stands for 4,000 rows of 64 bytes from one of three lanes of ten
// shards, and 20 from the other 30.
struct Scenario {
  uint64_t seed = 1;
  uint32_t rankers = 300;
  double rate = 15'000;  // lookups a second, in all
  Duration deadline = 12ms;
  Duration length = 4s;
  Duration ramp{};  // before the run, in which the load rises to `rate`
  LookupPath path = LookupPath::kAuto;
  Plan plan{.shards = 60, .lanes = 3, .wide_shards = 30};
  bool plain_plan = false;      // every table is hashed over all the shards instead
  Duration router_lag{};        // added to all that a router sends
  uint32_t routers = 4;         // of one thread, each with a core and a link
  uint32_t shard_machines = 8;  // likewise; the shard nodes share them
  uint32_t node_threads = 1;
  Duration wake_work{};         // if any, a node's thread dozes as in production, and pays this for each turn
  Duration call_work{};         // that a call costs a node, beyond its rows. A late one costs much of it too.
  double link_bytes_per_s = 0;  // what a server's machine can send; 0 for any amount
  Duration round_trip = 100us;
  double packet_loss = 0;
  Trouble trouble = Trouble::kNone;
  double surge = 4;
  Duration stall = 200ms;
  // These go with any trouble, and kGusty implies the first two.
  bool gusts = false;
  bool mixed_sizes = false;  // half of the lookups are tiny, and one in twenty is `large` times the usual
  uint32_t large = 5;
  bool patient = false;  // one lookup in ten has a second, and is counted apart
  double hot_shard = 1;  // how many times `call_work` the calls of shard 0 cost
  double weak_node = 1;  // likewise, those of its first replica
  bool jitter = false;   // twenty times a second, each shard machine does something else for up to 5 ms
  bool hiccups = false;  // twice a second, a server's processor stops for 15 to 50 ms
  // News of versions travels, and servers need a Leader's leases. Otherwise every server knows at once.
  bool leases = false;
};

struct Outcome {
  std::string failure;  // a broken promise, if any
  uint64_t fingerprint = 0;
  uint64_t offered = 0;
  uint64_t refused = 0;  // as overloaded
  double on_time_share = 0;
  double worst_on_time_share = 0;  // of the lookups made in any tenth of a second
  double node_us_per_lookup = 0;
  double hedge_share = 0;
  double p50_ms = 0;  // a miss is infinitely late
  double p99_ms = 0;
  double p999_ms = 0;
  double settled_on_time_rate = 0;  // a second, of the lookups made in the third quarter of the run
  double middle_on_time_rate = 0;   // likewise, in its middle half
  double recovery_s = 0;            // from the end of that until each later tenth of a second has 97% on time
  double patient_on_time_share = 0;
  std::vector<double> on_time_rates;  // in each tenth of a second
  uint64_t dials = 0;                 // by rankers, during the run
  size_t most_links = 0;              // of any ranker, as it began
  std::vector<double> lane_work;      // of each lane's nodes in the third quarter, over the mean
  double last_on_time_share = 0;      // of those made in its last quarter
};

Outcome Simulate(const Scenario& scenario);

// The highest steady rate at which 99% are on time at 12 ms with no trouble, to within 3%.
double FindCapacity(Scenario scenario);

}  // namespace sheaf::read_sim
