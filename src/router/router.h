// The routing engine, served to clients.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "model/encoded_view.h"
#include "model/version_news.h"
#include "net/server.h"
#include "router/hot_list_service.h"
#include "router/router_metrics.h"

namespace sheaf {

// The engine's threads also read the clients' connections, and the one that copies an answer writes its
// reply. The router holds nothing that cannot be rebuilt, and needs no controller to serve.
class Router {
 public:
  static Result<std::unique_ptr<Router>> Start(const EngineOptions& options, const Security& security);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  ~Router();

  // Until it has tried each replica, for at most `timeout`. It keeps trying afterwards.
  Status WaitUntilConnected(Duration timeout) { return engine_.WaitUntilReady(timeout); }
  // Before Listen(), so that a restart causes no burst of misses.
  void FillCache(const std::string& own_name) { hot_lists_.FillCacheLikeAnotherRouter(own_name, security_); }
  Status Listen(const std::string& address) { return server_->Listen(address); }
  const std::string& address() const { return server_->address(); }
  // Tells the controllers every second that this router exists, so that clients come to know of it.
  void Announce(NodeInfo self, std::vector<std::string> controllers);

  // Any thread. For callers that name tables, and have no engine of their own; `exact_version` may be 0.
  void Lookup(const Request& request, uint64_t exact_version, AnswerCallback done);
  Status Readiness();
  const std::shared_ptr<Callers>& callers() const { return callers_; }

  // For slow, occasional work.
  EventLoop& loop() { return loop_; }

 private:
  Router(std::unique_ptr<Engine> engine, const Security& security);

  void OnCall(Bytes payload, const Responder& responder);
  void OnGetView(const GetViewRequest& request, const Responder& responder);
  Result<Bytes> ReplyTo(ByteSpan payload, const Answer& answer);
  void Submit(PendingLookup lookup, AnswerCallback done);
  uint64_t UpdateNews();  // returns the version that is required
  void UpdateHealth();
  void Beat();

  RouterMetrics metrics_;
  VersionNews news_;
  const Security security_;
  Engine& engine_;  // callbacks may still use it while it is being destroyed
  std::unique_ptr<Engine> owned_engine_;
  std::pair<std::shared_ptr<const View>, std::optional<EncodedView>> encoded_view_;  // loop_ only
  NodeInfo self_;
  std::vector<std::string> controllers_;
  std::vector<std::string> named_controllers_;  // by the last leader
  EventLoop loop_{"sheaf-router"};
  HotListService hot_lists_;
  RpcClient rpc_;
  std::unique_ptr<Server> server_;
  const std::shared_ptr<Callers> callers_ = server_->callers();
};

}  // namespace sheaf
