// The leader's handlers of mirrors' messages.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "control/waiting_calls.h"
#include "protocol/mirror_messages.h"

namespace sheaf {

class MirrorCalls {
 public:
  MirrorCalls(LeaderState& state, WaitingCalls& calls) : state_(state), calls_(calls) {}

  // These return ok if they will answer. They need a cluster, and proof.
  Status OnWatch(WatchModel request, const Leader::Reply& reply);
  Status OnClaim(ClaimParts request, const Leader::Reply& reply);

 private:
  struct Claim {
    Uid job;
    Time until;
  };

  std::optional<Result<Bytes>> Answer(const WatchModel& request, bool overdue) const;

  LeaderState& state_;
  Term& term_ = state_.term;
  WaitingCalls& calls_;
  // By draft and part. A new leader has none, and hears of each within a second.
  std::map<std::pair<Uid, uint32_t>, Claim> claims_;
};

}  // namespace sheaf
