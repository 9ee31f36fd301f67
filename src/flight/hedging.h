// When a call is late, and how many may be made twice. It owns no clock.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "flight/latency_estimate.h"
#include "flight/tuning.h"
#include "model/peers.h"

namespace sheaf {

// Nodes and routers each have an estimate and a budget of their own.
class Hedging {
 public:
  // A call that has not been answered.
  struct Wait {
    PeerKind kind = PeerKind::kNode;
    size_t bytes = 0;  // of its reply, and of its siblings' that are ahead of it at the server
    Time sent;
    Time wanted_by;
    Time half_answered_at = kNever;  // of its flight's other calls
    Duration usual{};                // for the server's calls, lately
    Duration queue{};                // as the server last said
    bool is_crowded = false;         // it or another that could answer
  };

  // A server that has taken longer is avoided.
  Duration LateAfter(PeerKind kind, size_t bytes) const {
    const LatencyEstimate& latency = Of(kind).latency;
    return std::max(tuning::kSoonestHedge,
                    latency.MeanOf(bytes) + std::max(tuning::kSoonestHedge / 2,
                                                     tuning::kLateDeviations * latency.DeviationOf(bytes)));
  }

  Duration ExcessOf(PeerKind kind, size_t bytes) const { return Of(kind).latency.ExcessOf(bytes); }

  // A hedge that is sent later would likely be answered too late.
  Time LastChance(const Wait& wait) const {
    return wait.wanted_by - std::max((wait.wanted_by - wait.sent) / 4, Ordinary(wait));
  }

  // While there is still time for the hedge to be answered, but not so early that an ordinary call is hedged.
  // If most of a flight's calls are late, the cause is likely shared. A server that is only busy says so, or
  // has been slow for a while, and leaving it would only lengthen the others' queues. Crowded ones
  // have queues by chance, and all their readers would hedge at once.
  Time DueAt(const Wait& wait) const {
    const Duration left = wait.wanted_by - wait.sent;
    const Duration delay = std::min(LateAfter(wait.kind, wait.bytes),
                                    std::max({tuning::kSoonestHedge, left * 2 / 5, Ordinary(wait)}));
    const int factor = wait.half_answered_at == kNever ? 2 : 1;
    const Duration soonest =
        std::max(factor * delay, std::min(left / tuning::kTimePerHedge, tuning::kLongestForbearance)) +
        (wait.queue * 3 / 2);
    const Duration if_busy =
        std::max((2 * (wait.usual + ExcessOf(wait.kind, wait.bytes))) + (wait.queue * 3 / 2),
                 wait.is_crowded ? std::min(left * 2 / 3, tuning::kLongestForbearance) : 0ns);
    return wait.sent +
           std::max(std::min(soonest, tuning::kSilence / 2), std::min(if_busy, LastChance(wait) - wait.sent));
  }

  // For a call that is one of `burst` made together. Thousands of readers may spend all their hedges at once,
  // so each saves only enough to repeat one burst, and a few more.
  void Earn(PeerKind kind, size_t burst) {
    Account& account = Of(kind);
    const double depth = std::max(account.depth, tuning::kSpareHedges + static_cast<double>(burst));
    account.hedges = std::min(depth, account.hedges + tuning::kHedgesPerCall + (depth - account.depth));
    account.depth = depth;
  }

  // A hedge that would come too late only takes time from calls that could still succeed.
  bool Spend(PeerKind kind, size_t bytes, Duration left, Time now) {
    Account& account = Of(kind);
    if (account.hedges < 1 || account.latency.MeanOf(bytes) * 3 / 4 >= left) return false;
    account.hedges -= 1;
    account.was_rare = std::exchange(account.spent_at, now) < now - tuning::kSilence;
    return true;
  }

  // A reader that seldom calls earns too little to get past every pause.
  void OnHedgeWon(PeerKind kind) {
    Account& account = Of(kind);
    if (std::exchange(account.was_rare, false)) account.hedges = std::min(account.depth, account.hedges + 1);
  }

  void OnAnswered(PeerKind kind, size_t bytes, Duration latency) { Of(kind).latency.Add(bytes, latency); }

 private:
  struct Account {
    LatencyEstimate latency;
    double hedges = tuning::kSpareHedges;
    double depth = tuning::kSpareHedges;
    Time spent_at;
    bool was_rare = false;  // that hedge
  };

  Duration Ordinary(const Wait& wait) const { return Of(wait.kind).latency.MeanOf(wait.bytes) * 3 / 2; }
  Account& Of(PeerKind kind) { return accounts_[static_cast<size_t>(kind)]; }
  const Account& Of(PeerKind kind) const { return accounts_[static_cast<size_t>(kind)]; }

  std::array<Account, 2> accounts_;
};

}  // namespace sheaf
