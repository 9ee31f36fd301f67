// A controller's sockets, timers and metrics, around a Leader that exists while it leads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "control/fitness.h"
#include "control/leader.h"
#include "control/leadership.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "protocol/reachability.h"

namespace sheaf {

class ControllerService {
 public:
  // `loop` and `kv` must outlive the service. Construct, Listen and destroy it off the loop.
  ControllerService(EventLoop& loop, const Security& security, KvStore& kv, ControlOptions options);
  ~ControllerService();

  // Before Listen. Readiness then waits until others reach the controller, and until the election that its
  // restart may have caused is over: a witness that restarts meanwhile can make that a cold start.
  // `reachability` must outlive it.
  void AwaitArrival(Reachability& reachability);
  // Starts to serve and to campaign.
  Status Listen(const std::string& address);
  const std::string& address() const { return server_->address(); }

  // The loop's thread only. A standby is ready if it can reach etcd.
  Status Ready() const;
  Result<ClusterStatus> GetStatus() const;

 private:
  Status NotLeader() const;
  void Handle(uint16_t type, const Bytes& payload, const Responder& responder);
  void SetFounding(const ClusterId& cluster);
  void ReportRefusals();
  void KeepRoll(const std::stop_token& stop, ControllerNote own);
  void OnRoll(std::vector<ControllerNote> notes);
  void Tick();
  void ScheduleTick();
  void HurryRouters();
  void CheckAddresses();
  void CheckFromRouters(const AddressCheck& check, std::vector<NodeInfo> unasked);
  void NotifySilent();
  std::string AdvertisedAddress() const;
  // Calls `then` once every live router has answered or timed out.
  void SampleTraffic(const std::function<void()>& then);
  void UpdateMetrics();

  EventLoop& loop_;
  KvStore& kv_;
  const ControlOptions options_;
  const Security security_;
  Reachability* reachability_ = nullptr;

  // The loop's thread only.
  std::optional<Leader> leader_;
  std::vector<ControllerNote> roll_;
  bool has_seen_takeover_ = false;
  ClusterId founding_;
  EventLoop::Timer timer_;
  Time last_tick_;
  Time last_metrics_;
  bool routers_lag_ = false;
  uint64_t published_ = 0;  // by its last save
  Time last_hurry_;
  Time last_sample_;
  Time last_notice_;
  Time last_checks_;
  size_t router_turn_ = 0;
  std::set<std::string> hurried_;  // routers with a kGetRouterState in flight
  std::optional<std::set<Uid>> counted_outcomes_;
  SelfCheck self_check_;
  RpcClient routers_;
  RpcClient nodes_;
  RpcClient silent_;

  std::optional<Server> server_;
  std::optional<Leadership> leadership_;
  std::jthread roll_keeper_;
};

}  // namespace sheaf
