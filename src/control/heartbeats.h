// How the leader answers nodes and routers. It holds a node's heartbeat until it has news for it, or its turn
// comes.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/catalog_feed.h"
#include "control/waiting_calls.h"

namespace sheaf {

class Heartbeats {
 public:
  Heartbeats(LeaderState& state, const WaitingCalls& calls);

  // These two return ok if they have answered or will answer.
  Status OnHeartbeat(Heartbeat heartbeat, const Leader::Reply& reply);
  Status OnRouterHeartbeat(RouterHeartbeat heartbeat, const Leader::Reply& reply);

  void AnswerDue();
  // So that every live node reports anew.
  void AnswerAll();
  void AbandonAll(const std::string& why);
  void OnSaved();

 private:
  struct HeldHeartbeat {
    Leader::Reply reply;
    Time since;
    Time until;
  };

  bool TryAnswer(const std::string& name, const HeldHeartbeat& held);
  void Release(const HeldHeartbeat& held, HeartbeatReply answer) const;
  // Whether a node that knows an older catalog can do without this one until its heartbeat is due: the one
  // that publishes a version is about to follow, or nobody waits for it.
  bool CanWait(const CatalogStamp& known) const;
  Time TurnInRound(const std::string& node) const;
  std::vector<std::string> ControllerAddresses() const;

  LeaderState& state_;
  Term& term_ = state_.term;
  Proof& proof_ = state_.proof;
  const WaitingCalls& calls_;
  CatalogFeed feed_;
  std::map<std::string, HeldHeartbeat> heartbeats_;
  Time round_began_;  // of turns to take the catalog in force
  Duration round_{};
  std::shared_ptr<const Catalog> last_saved_;
  std::optional<CatalogStamp> before_retirement_;  // if the last save retired a version, with no draft open
};

}  // namespace sheaf
