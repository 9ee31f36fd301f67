// Decides, shard by shard, whether a quiet reader calls the same replica as all the others. It owns no clock.
// The figures are in journal/cheaper-calls-by-plan.md.
#pragma once

#include <cstdint>
#include <map>

#include "base/clock.h"
#include "base/random.h"

namespace sheaf {

// A node that has a third of a shard's calls wakes for nearly every one, with cold caches. So readers gather
// on one replica. While that says it is crowded, they spread to replicas of their own, about one in five in
// each tenth of a second. Each comes back some seconds after it last heard of a crowd.
class ReplicaGathering {
 public:
  explicit ReplicaGathering(uint64_t seed = 0) : random_(seed) {}

  // Before each batch. This and the next return whether IsSpread() has changed for some shard.
  bool Advance(Time now);
  bool OnCrowded(uint32_t shard, Time now);
  // Replies come too late. Unless calls are queueing in the nodes, a link may be full, so every shard is
  // spread.
  void OnOverload(Time now);
  void OnQueueInNode(Time now);

  bool IsSpread(uint32_t shard) const { return all_are_spread_ || spread_until_.contains(shard); }

 private:
  Time DrawReturn(Time now);

  Random random_;
  Time last_batch_;
  Duration last_gap_{};
  std::map<uint32_t, Time> spread_until_;  // by shard
  Time all_spread_until_;
  Time queues_explain_until_;
  bool all_are_spread_ = false;
};

}  // namespace sheaf
