// The routing engine, served to clients.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/server.h"
#include "router/router_metrics.h"
#include "routing/engine.h"

namespace sheaf {

// The engine's threads also read the clients' connections, and the one that copies an answer writes its
// reply. The router holds nothing that cannot be rebuilt, and needs no controller to serve.
class Router {
 public:
  Router(const EngineOptions& options, const Security& security);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  ~Router();

  // Until it has tried each replica, for at most `timeout`. It keeps trying afterwards.
  Status WaitUntilConnected(Duration timeout) { return engine_.WaitUntilReady(timeout); }
  Status Listen(const std::string& address) { return server_->Listen(address); }
  const std::string& address() const { return server_->address(); }
  // Tells the controllers every second that this router exists, so that clients come to know of it.
  void Announce(NodeInfo self, std::vector<std::string> controllers);

  // Any thread. Like Engine::Submit, but counted in the router's metrics; `exact_version` may be 0.
  void Lookup(const Request& request, uint64_t exact_version, AnswerCallback done);
  Status Readiness();

  // For slow, occasional work.
  EventLoop& loop() { return loop_; }

 private:
  void OnLookup(Bytes payload, const Responder& responder);
  void Beat();

  RouterMetrics metrics_;
  Engine engine_;
  NodeInfo self_;
  std::vector<std::string> controllers_;
  EventLoop loop_{"sheaf-router"};
  RpcClient rpc_;
  std::unique_ptr<Server> server_;
};

}  // namespace sheaf
