// The leading controller's logic, from an election until it stops leading. It owns no socket, thread or
// clock, and one thread drives it:
//
//   store = CatalogStore::Campaign(kv, name);  Leader leader(options, store.found(), seed, now);
//   on a message:  leader.Handle(...)
//   often:         leader.Tick(...); if (auto write = leader.TakeWrite()) store.Save(*write), OnSaved()
//
// If a Save fails or the lease ends, destroy the Leader, resign, and campaign again. Nothing that depends on
// a change leaves before that change is saved.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/catalog_store.h"
#include "control/controller_roll.h"
#include "control/options.h"
#include "control/reach.h"
#include "protocol/admin_messages.h"
#include "protocol/leader_notice.h"

namespace sheaf {

class Leader {
 public:
  // Called exactly once, from within one of the Leader's methods or its destructor. It must not call back.
  using Reply = std::function<void(Result<Bytes>)>;

  static constexpr Duration kTickInterval = 50ms;

  Leader(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now);
  // Answers the calls that still wait with kNotLeader.
  ~Leader();

  // Takes kRouterHeartbeat and every message to a controller in protocol/. The caller has checked its rights,
  // which apply to the models in `scope`.
  void Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply, std::string caller = {},
              const ModelScope& scope = {});

  // Call every kTickInterval, and sooner when busy(). `unix_s` is only shown to people.
  void Tick(Time now, int64_t unix_s = 0);
  bool busy() const;

  // Until then no other controller can be elected. From then on it answers no caller and gives routers no
  // lease, and kDeposedLeaderLingers later it answers nobody.
  void SetLeaseEnd(Time end);

  // What to write to etcd next, if anything. No more is offered until OnSaved.
  std::optional<EtcdRecord> TakeWrite();
  void OnSaved(Time now);

  // What the controller's connections should demand of peers. Empty while it could still change.
  Uid founding() const;
  std::vector<Uid> ancestors() const;  // of that founding, once it has their catalog
  // Whether no other leader can have published, so that its views need no mark.
  bool Vouches() const;
  // What to send to silent nodes and routers.
  LeaderNotice NoticeFrom(const std::string& address) const;

  // The live routers that a publish is waiting for. Asking them for kGetRouterState hurries them, and is
  // quicker than their next heartbeat. `version` is empty if the router could not be reached.
  std::vector<NodeInfo> LaggingRouters() const;
  void OnRouterState(const std::string& router, std::optional<RouterState> state);

  // Ask these for kGetTraffic just before handling a request to begin.
  std::vector<NodeInfo> LiveRouters() const;
  void OnTraffic(const std::string& router, Result<AllTraffic> traffic);

  // As in Reach.
  std::vector<AddressCheck> TakeAddressChecks();
  void OnAddressChecked(const AddressCheck& check, const Result<ProcessToken>& answer);
  std::vector<AddressCheck> TakeChecksForRouters();
  void OnCheckedByRouters(const AddressCheck& check, bool missed);

  // The servers that were lately refused before they could send a message.
  void OnRefused(std::vector<ForeignNode> servers);

  // The roll, whenever it has been read.
  void OnControllers(std::vector<ControllerNote> notes);
  // As in fitness.h. After a reason to make way, the caller resigns and lets the others campaign first.
  std::optional<int64_t> NodesUnixSeconds() const;
  std::optional<std::string> WhyMakeWay() const;

  // Whether its election is over: it has proved its catalog, or has waited in vain for witnesses.
  bool HasTakenOver() const;

  // Unlike kGetStatus, this goes by reports that may be two seconds old. kUnavailable just after an election.
  Result<ClusterStatus> GetStatus() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace sheaf
