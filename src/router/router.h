// The routing engine, served to clients.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/lease_clock.h"
#include "net/server.h"
#include "protocol/reachability.h"
#include "router/router_metrics.h"
#include "router/served_models.h"
#include "view/lease.h"

namespace sheaf {

// The default model's threads also read the clients' connections, and the one that copies an answer writes
// its reply. The router holds nothing that cannot be rebuilt, and needs no controller to serve.
class Router {
 public:
  static Result<std::unique_ptr<Router>> Start(const EngineOptions& options, const Security& security);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  ~Router();

  // Until it has tried each replica, for at most `timeout`. It keeps trying afterwards.
  Status WaitUntilConnected(Duration timeout);
  // Before Listen(), so that a restart causes no burst of misses.
  void FillCache(const std::string& own_name);
  // Before Listen(). Readiness then waits until clients can find and reach the router. `reachability` must
  // outlive it.
  void AwaitArrival(Reachability& reachability);
  Status Listen(const std::string& address) { return server_->Listen(address); }
  const std::string& address() const { return server_->address(); }
  // Tells the controllers every second that this router exists, so that clients come to know of it.
  void Announce(NodeInfo self, std::vector<std::string> controllers);

  // Any thread. For callers that name tables, and have no engine of their own; `exact_version` may be 0.
  void Lookup(const Request& request, uint64_t exact_version, AnswerCallback done,
              const std::string& model = kDefaultModelName, AnswerMemory* memory = nullptr);
  // Any thread. Each model's view, as far as the router has them.
  std::vector<std::shared_ptr<const View>> Views();
  using OnListed = std::function<void(std::vector<std::shared_ptr<const View>>, bool in_doubt)>;
  // Any thread. The same, once they are known to be current. Without a lease that takes a node's word, for
  // which it waits briefly, and not beyond `wanted_by`.
  void List(Time wanted_by, OnListed done);
  Status Readiness();
  // Any thread. When the youngest of the other routers started, by the leader's word.
  Time peer_started_at() const { return peer_started_at_; }
  const std::shared_ptr<Callers>& callers() const { return callers_; }

  // For slow, occasional work.
  EventLoop& loop() { return loop_; }

 private:
  struct NamedLookup {
    PendingLookup lookup;
    std::string model;
    AnswerCallback done;
  };

  Router(std::unique_ptr<ServedModels> models, const Security& security);

  void OnCall(Bytes payload, const Responder& responder);
  void Relay(ServedModel& model, const ShardCall& call, Bytes payload, const Responder& responder);
  void AddHotListRoutes();
  // With no lease, it denies that the model exists only once a node under lease has answered since the lookup
  // came.
  void Dispatch(NamedLookup named);
  std::vector<NamedLookup> TakeThoseOfUnknownModels();
  void ListOnceConfirmed(Time asked_at, Time until, OnListed done);
  // `vouches` must be read before the model's news, which is then at least as new as the lease
  // demands.
  void Submit(ServedModel& model, bool vouches, PendingLookup lookup, AnswerCallback done);
  Status Soften(const Status& failure, uint64_t wanted);
  bool HasNoLeader() const;
  bool MayHaveMissed(uint64_t version) const;
  void UpdateArrival();
  Status CheckArrived();
  bool ServesEveryModel();
  // The only way to ServedModels::Follow(), so that no engine starts under a lease that its listing has
  // ended.
  RouterState UpdateLease();
  void UpdateHealth();
  void Beat();

  RouterMetrics metrics_;
  Lease lease_{TimeSuspended};
  std::atomic<Time> led_at_ = kNever;  // when it last had a leader, or began to look for one
  std::atomic<uint64_t> missed_ = 0;   // a version that it has awaited in vain since
  std::mutex unknown_mutex_;
  std::vector<NamedLookup> of_unknown_models_;  // guarded by unknown_mutex_
  const uint64_t process_ = RandomSeed();
  std::atomic<Time> peer_started_at_ = Time::min();
  const Security security_;
  const std::unique_ptr<ServedModels> models_;
  Engine& engine_;  // the default model's
  NodeInfo self_;
  std::atomic<Reachability*> arriving_ = nullptr;  // null once it has arrived
  std::atomic<Time> found_by_clients_at_{};
  std::vector<std::string> configured_controllers_;
  std::vector<std::string> controllers_;        // that those stand for
  std::vector<std::string> named_controllers_;  // by the last leader
  std::vector<std::string> noticed_leader_;     // Empty, or the address in the last LeaderNotice.
  // While it has a leader, a notice may be from that of a restored copy.
  static constexpr int kBeatsToLoseLeader = 3;
  int beats_without_lease_ = kBeatsToLoseLeader;
  EventLoop loop_{"sheaf-router"};
  RpcClient rpc_;
  std::unique_ptr<Server> server_;
  const std::shared_ptr<Callers> callers_ = server_->callers();
};

}  // namespace sheaf
