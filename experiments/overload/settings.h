// What the model can vary: a fleet and its trouble, and the rules that its readers and servers follow.
// Times are in milliseconds. Every setting is a number, so that a command line can name any of them.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <sstream>
#include <string>

namespace overload {

// clang-format off
#define OVERLOAD_SETTINGS(X)                                                                                \
  /* The fleet. */                                                                                          \
  X(seed, 1) X(seeds, 1) X(rankers, 240) X(shards, 5) X(fan_out, 5) X(deadline, 12) X(length, 3000)                     \
  X(call_cost, 0.12) X(wake_cost, 0.03) X(refusal_cost, 0.6) /* of a call's */ X(beat, 1)                   \
  X(cores, 0)       /* that all nodes share; 0 for one each */                                              \
  X(ranker_cost, 0) /* of each message; if any, rankers share those cores too */                            \
  X(link_cost, 0)   /* for which a reply fills its node's link */                                           \
  X(one_way, 0.2) X(routers, 0) X(router_cost, 0.1) X(router_lag, 0) X(wide_shards, 10) X(wide_cost, 0.02)  \
  X(hot, 1)         /* how much dearer the calls of shard 0 are */                                          \
  X(patient, 0)     /* the share of lookups that have a second */                                           \
  /* Its load, over the peak, and its trouble. */                                                           \
  X(load, 0.5) X(spike, 0) X(gusts, 0) X(pauses, 0) /* a second */ X(jitter, 0) X(stall, 0)                 \
  X(slow, 0) X(weak, 0) X(dead_zone, 0) X(dead_shard, 0)                                                    \
  X(ranker_stalls, 0) /* a second, of 8 ms on average */                                                    \
  /* The servers' rule: 0 none, 1 a limit over the declared demand, 2 a cut-off moved by the delay, */      \
  /* 3 a cut-off that is a function of the delay, 4 the declared share, scaled by the delay. */             \
  X(steer, 1) X(window, 10) X(window_calls, 8) X(mean_wait, 1) /* or the least */ X(target, 0.15)           \
  X(onset, 2) /* windows */ X(onset_time, 100) X(growth, 1) /* of the queue, in targets */ X(true_onset, 1) \
  X(drain, 70) X(drain_times, 1) X(least_drain, 0.7) X(rise, 0.5) X(quicken, 0) X(eased, 0) X(integral, 0)  \
  X(memory, 50) X(memory_calls, 200) X(late_weight, 0.5) X(ample, 4) X(gain, 1) X(queue_cap, 1)             \
  X(sees_link, 0)   /* 1 the server knows its link's queue, 2 calls echo the last reply's transit */        \
  X(ranked, 0)      /* servers refuse: 1 by a lookup's drawn patience, 2 by its rank against the share */   \
  X(patience, 1) X(fresh, 20)                                                                               \
  /* The readers' admission. */                                                                             \
  X(least_share, 0.03) X(doubling, 500) X(expiry, 1e9) X(bound, 0) /* lookups in flight */                  \
  X(pooled, 0)      /* a shard's share is 0 the last heard, 1 its replicas' mean, 2 their most */           \
  X(jam, 0.5)       /* nothing is sent while all replicas owe a call older than this, of the deadline */    \
  X(local, 1)       /* 1 a window that may fall below one, 2 a share of its own */                          \
  X(local_target, 0.5) X(local_base, 1) X(local_full, 1) /* judge whole lookups, not their first halves */  \
  X(local_down, 0.8) X(local_up, 0.05) X(local_slack, 2) X(streak, 2) X(sticky, 10) X(steep, 0)             \
  /* Hedging. */                                                                                            \
  X(hedge, 1) X(after_half, 2) X(hedge_floor, 0.125) X(lone, 0.33) /* both of the deadline */               \
  X(least_delay, 0) X(typical, 0) X(usual, 2) X(usual_up, 0.5) X(usual_down, 0.125) X(usual_cap, 0)         \
  X(of_others, 1)   /* the usual latency is the other replicas', not the shard's */                         \
  X(put_off, 1.5) X(smooth_wait, 1) X(queue_off, 0) X(hedge_steered, 0) X(hedge_busy, 9) X(only_sound, 0)   \
  X(budget, 0.1) X(savings, 32) /* 0 for one lookup's calls */ X(refund, 0)                                 \
  X(avoid_beaten, 2) /* back off: 0 on a hedge, 1 if it wins, 2 by how late the reply is when it comes */   \
  X(avoid_owing, 1) X(avoid, 50) X(longest_avoid, 1000) X(avoid_first, 1) X(avoid_growth, 4) X(excuse, 1)   \
  X(silence, 0)                                                                                             \
  /* Choice: 0 an even and fixed one, 1 afresh for each call, 2 gathered, and left for good by chance, */   \
  /* 3 gathered, but afresh for each call while crowded. */                                                 \
  X(choice, 3) X(spread, 5000) X(weigh, 10) X(weigh_smooth, 1) X(queue_crowds, 0) X(least_owing, 0)         \
  X(by_speed, 0)    /* weigh replicas by 1 their calls for each millisecond of work, 2 their shares */      \
  X(leave_crowded, 0.02) X(leave_wait, 100) X(come_back, 0.01)                                              \
  X(detour, 0)      /* 1 when routers are late, 2 in place of what routers would refuse, 3 both */
// clang-format on

struct Settings {
#define OVERLOAD_FIELD(name, value) double name = value;
  OVERLOAD_SETTINGS(OVERLOAD_FIELD)

  // `changes` is like "load=0.9 hedge=0".
  Settings With(const std::string& changes) const {
    Settings changed = *this;
    std::istringstream words(changes);
    for (std::string word; words >> word;) {
      const size_t equals = word.find('=');
      changed.Field(word.substr(0, equals)) = std::stod(word.substr(equals + 1));
    }
    return changed;
  }

 private:
  double& Field(const std::string& wanted) {
#define OVERLOAD_MATCH(name, value) \
  if (wanted == #name) return name;
    OVERLOAD_SETTINGS(OVERLOAD_MATCH)
    std::fprintf(stderr, "no setting is called %s\n", wanted.c_str());
    std::exit(2);
  }
};

}  // namespace overload
