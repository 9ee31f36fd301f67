// How many of one thread's lookups the cluster can take. It owns no socket, thread or clock.
#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "model/manifest.h"
#include "model/shard_call.h"

namespace sheaf {

struct ShardSpan {
  uint32_t first = 0;
  uint32_t width = kMaxShards;

  bool Has(uint32_t shard) const { return shard - first < width; }
  bool operator==(const ShardSpan&) const = default;
};

// No server can shed a whole lookup, and refusing a call costs it much of what serving it does. So readers
// refuse lookups themselves, by two rules that do nothing in a cluster with room:
//
// 1. Servers know their queues, and a quiet reader does not. It sends the least share that any shard asks
//    for, but only while it has lookups to save: a queue does not show that any is late.
// 2. No server sees a full link, or a reader's full processor. So a reader that keeps missing over a third of
//    its flights bounds those in flight. That window may fall below one, which leaves a gap after each. It
//    keeps about half of the flights prompt, and ends if it cannot, or need not.
//
// Silence counts for neither, so a dead shard is not taken for overload. Both spare lookups with ample time.
// journal/overload-rules.md and overloaded-rankers.md have what each gains.
class Pacing {
 public:
  explicit Pacing(uint64_t seed) : random_(seed) {}

  // Of the lookups in flight.
  void Add() { ++in_flight_; }
  void Remove(size_t lookups) { in_flight_ -= lookups; }

  // From a reply. `shard` may be kAnyShard.
  void Hear(uint32_t shard, const Advice& advice, Time now) {
    if (DecodeShare(advice.share) < 1 || !shares_.empty()) Keep(shard, advice, now);
  }
  // Of a flight that had `time`, and was sent at `sent`.
  void OnAnswered(Time sent, Duration time, Time now);
  // A flight has its rows, though its time is spent on something else.
  void OnRowsInDoubt() { run_.reset(); }
  // The reply to a call that was sent at `sent` has come too late, or has refused it for load. It may be
  // known to have been in a queue, at its server or in this process.
  void OnMissed(Time sent, Duration time, Time now, bool was_queued);

  // Of the shards, only these count from now on, since they have every row.
  void HeedOnly(ShardSpan shards) { heeded_ = shards; }
  // The lookups go elsewhere from now on, so what was late says nothing about them.
  void OpenWindow(Time now) {
    cut_at_ = Time::min();
    run_.reset();
    moved_at_ = now;
  }
  bool has_shares() const { return !shares_.empty(); }
  // The least that any of them asks for.
  double ShareOf(ShardSpan shards, Time now) const;

  // Of the lookups that have `time`.
  double ShareFor(Duration time, Time now) const;
  // What a router passes on to its callers.
  Advice LeastAdvice(Time now) const;
  // Whether to send a lookup that has `time`.
  bool Admits(Duration time, Time now);
  bool HasWindow(Time now) const;

 private:
  struct Share {
    uint32_t shard;
    Advice advice;
    Time heard_at;
    uint32_t refusals = 0;  // since then

    double At(Time now) const;
  };

  // Of misses, in which too few flights were on time.
  struct Run {
    Time first_sent;
    Duration first_latency{};
    Duration late_for{};
    Duration lead{};  // of the misses over those
  };

  bool Heeds(const Share& share) const { return share.shard == kAnyShard || heeded_.Has(share.shard); }
  void Tally(bool is_lost, Time now);
  void Keep(uint32_t shard, const Advice& advice, Time now);
  void Open(Duration latency, Duration time, Time now);
  Time EndOfTerm(Time now) const;
  void Cut(bool for_a_miss, Time now);

  std::vector<Share> shares_;  // those below one
  ShardSpan heeded_;
  Duration credit_{};  // for so long, it may still lose all its lookups before it heeds shares
  Time tallied_at_;

  size_t in_flight_ = 0;
  std::optional<Duration> typical_;  // latency, with no queue
  Duration last_latency_{};
  // A round is a slow flight that was sent after the last had come back. A stall makes only one.
  Time round_at_;
  std::optional<Run> run_;
  Time answered_sent_at_;  // the latest flight that was on time
  Duration slow_for_{};    // the most time with which a flight has missed in this window
  double window_ = 0;
  Time cut_at_ = Time::min();
  Time ends_at_;  // unless it shows that it helps
  Time refused_at_;
  Time moved_at_;
  Time landed_at_;  // of the last flight
  bool was_slow_ = false;
  Time next_send_;
  Random random_;
};

}  // namespace sheaf
