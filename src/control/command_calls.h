// The leader's handlers of the commands that change the cluster (commands.h).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "control/removal_wait.h"
#include "control/waiting_calls.h"

namespace sheaf {

class CommandCalls {
 public:
  // `upkeep` brings the catalog up to the nodes' latest reports.
  CommandCalls(LeaderState& state, WaitingCalls& calls, std::function<void()> upkeep)
      : state_(state), calls_(calls), upkeep_(std::move(upkeep)) {}

  // These return ok if they will answer. All but the first two need a cluster, and proof.
  Status OnInit(Init request, const Leader::Reply& reply);
  Status OnRecover(Recover request, const Leader::Reply& reply);
  Status OnChangeNode(ChangeNode request, const Leader::Reply& reply);
  Status OnChangeVersion(ChangeVersion request, const Leader::Reply& reply);
  Status OnDropModel(DropModel request, const Leader::Reply& reply);
  Status OnKeepVersions(KeepVersions request, const Leader::Reply& reply);
  Status OnReserveStop(ReserveStop request, const Leader::Reply& reply);
  Status OnLimitCaller(LimitCaller request, const Leader::Reply& reply);

  // For a command that comes without those.
  Status Refusal() const;
  void OnSaved();

 private:
  Status CheckWholeScope() const;
  // `apply` edits the catalog, or fails and leaves it as it was.
  template <class Request>
  Status Command(const Request& request, const std::function<Status()>& apply, CallAnswer answer,
                 const Leader::Reply& reply);
  std::shared_ptr<RemovalWait> WaitOf(const Uid& attempt);
  // Once the nodes and routers have the catalog too, or no lease, so that the caller's next lookup meets the
  // change. A node's lease can outlast a call, and the caller then repeats it.
  CallAnswer OnceHeard(const Uid& attempt, Result<Bytes> answer = Encode(Empty()));
  // Once the nodes have the catalog on their disks, so that the change outlasts a crash with no leader.
  CallAnswer OnceStored(const Uid& attempt);

  LeaderState& state_;
  Term& term_ = state_.term;
  Proof& proof_ = state_.proof;
  WaitingCalls& calls_;
  const std::function<void()> upkeep_;
  std::shared_ptr<const Catalog> last_saved_;
  std::map<std::string, Time> models_made_at_;            // those that this leader made
  std::map<Uid, std::shared_ptr<RemovalWait>> removals_;  // by attempt
};

}  // namespace sheaf
