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
    std::optional<Time> turn;  // to take a catalog, once there is one that it needs
  };

  bool TryAnswer(const std::string& name, HeldHeartbeat& held);
  void Release(const HeldHeartbeat& held, HeartbeatReply answer) const;
  // Whether a node that knows an older catalog can do without this one until its heartbeat is due: the one
  // that publishes a version is about to follow, or nobody waits for it.
  bool CanWait(const CatalogStamp& known) const;
  std::vector<std::string> ControllerAddresses() const;

  LeaderState& state_;
  Term& term_ = state_.term;
  Proof& proof_ = state_.proof;
  const WaitingCalls& calls_;
  CatalogFeed feed_;
  std::map<std::string, HeldHeartbeat> heartbeats_;
  Duration round_{};  // of turns to take the catalog in force
  std::shared_ptr<const Catalog> last_saved_;
  std::vector<CatalogStamp> nearly_last_;  // of the catalogs after which no save was one that anybody awaits
};

}  // namespace sheaf
