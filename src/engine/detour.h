// Decides when one thread calls the shards itself although routers would be cheaper, because lookups through
// them are slow. It owns no clock. The figures are in journal/leaving-slow-routers.md.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/random.h"

namespace sheaf {

// 1. While over a tenth of the lookups through routers are slow, a debt grows. At a limit that each thread
//    draws at random the detour begins, so that a fleet leaves a few at a time, and no more than must.
//    If routers carry only sparse tables they are seldom the cause, and most lookups must fail.
// 2. Direct calls cost the shard nodes more. So slow lookups do not count while the nodes have queues, and
//    the detour ends once most of its own lookups are slow or have queued. The next limit is then higher.
// 3. Otherwise routers are tried again after a while. If they are still slow the detour resumes at once, for
//    four times as long.
// 4. If every router lacks a shard, a detour begins at once: the reader may reach what they cannot. They
//    are then on trial until they have given so many rows that the shard's were most likely among them.
class Detour {
 public:
  struct Outcome {
    Duration allowed;
    Duration latency;    // all that was allowed, if it was refused
    Duration node_wait;  // the longest that one of its direct calls waited in a node

    bool HasQueued() const;
    bool routed_only_sparse = false;
    double ids_per_shard = 0;
  };

  explicit Detour(uint64_t seed) : random_(seed) { DrawLimit(); }

  // Of a lookup that a router had a part in, or that the detour kept from routers.
  void OnRouted(const Outcome& outcome, Time now);
  void OnDetoured(const Outcome& outcome, Time now);
  void OnRoutersLackShard(Time now);
  void PutRoutersOnTrial();

  bool IsTaken(Time now) const { return now < until_; }
  // It is taken or may soon be, so connections to the shards are worth having.
  bool NeedsShards(Time now) const;
  // Meanwhile one lookup that they keep waiting shows that they still lack the shard.
  bool AreRoutersOnTrial() const { return trial_left_ > 0; }

 private:
  void DrawLimit() { limit_factor_ = random_.Fraction(); }
  // Adds the time since the last lookup, up to `most`, times `weight`.
  void Owe(double weight, Duration most, Time now);

  Random random_;
  double limit_factor_ = 0;  // from 0 to 1
  Duration debt_{};
  Time last_outcome_;
  bool blamed_routers_ = false;  // for the last lookup through them
  Time nodes_queued_at_ = Time::min();
  Time until_ = Time::min();
  int failures_ = 0;  // detours in a row that were no better
  int resumptions_ = 0;
  double trial_left_ = 0;  // IDs for each shard
};

}  // namespace sheaf
