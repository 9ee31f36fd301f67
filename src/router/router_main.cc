#include "router/router_main.h"

#include <malloc.h>

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "grpc/service.h"
#include "http/endpoint.h"
#include "router/router.h"

namespace sheaf {

Status RunRouter(const ConfigFile& file) {
  constexpr int kMostDefaultThreads = 8;
  constexpr Duration kLongestWarmUp = 3s;
  const NodeConfig node = NodeConfig::Read(file);
  EngineOptions engine{
      .cluster = node,  // NOLINT(cppcoreguidelines-slicing)
      .router_name = node.name,
      .threads = static_cast<int>(file.Integer(
          "threads", std::clamp(AllowedCpuCount() - (AllowedCpuCount() / 4), 1, kMostDefaultThreads), 1,
          kMaxEngineThreads)),
      .defences = file.Boolean("defences", true)};
  if (!file.Boolean("cache", true)) engine.cluster.cache_bytes = 0;
  // Threads that wake each other would otherwise be put on one processor, while another stands idle.
  if (engine.threads == std::ssize(AllowedCpus())) engine.cpus = AllowedCpus();
  const std::string grpc_listen = file.String("grpc_listen");
  GrpcLimits grpc_limits;
  grpc_limits.redial.within =
      1s * file.Integer("grpc_redial_within_s", grpc_limits.redial.within / 1s, 0, 24h / 1s);
  if (node.seeds.empty()) file.Reject("seeds", "must list at least one shard node");
  SHEAF_TRY(file.Check());
  SHEAF_ASSIGN(const Security security, node.LoadSecurity(Role::kRouter));

  PrepareServerProcess();
  // Each model has threads of its own, and each heap keeps what it has freed. So there are only as many heaps
  // as one model's threads need.
  constexpr int kOtherThreads = 8;
  mallopt(M_ARENA_MAX, (2 * engine.threads) + kOtherThreads);  // NOLINT(concurrency-mt-unsafe)
  const NodeInfo self{.name = node.name, .address = node.advertise, .zone = node.zone};
  Reachability reachability(security.AsClient(), Role::kRouter, self);
  SHEAF_ASSIGN(const std::unique_ptr<Router> started, Router::Start(engine, security));
  Router& router = *started;
  // Clients come back as soon as the port opens, and their lookups would wait behind the handshakes.
  if (const Status connected = router.WaitUntilConnected(kLongestWarmUp); !connected.ok()) {
    LogWarning("listening, but not ready: ", connected);
  }
  if (engine.cluster.cache_bytes != 0U) router.FillCache(node.name);
  router.AwaitArrival(reachability);
  SHEAF_TRY(router.Listen(node.listen));
  router.Announce(self, node.controllers);
  const auto ready = [&] {
    SHEAF_TRY(security.CheckExpiry());
    return router.Readiness();
  };
  std::unique_ptr<GrpcService> grpc;
  if (!grpc_listen.empty()) {
    SHEAF_ASSIGN(grpc,
                 GrpcService::Start(grpc_listen, security, engine.threads,
                                    {.callers = router.callers(),
                                     .lookup = std::bind_front(&Router::Lookup, &router),
                                     .list = std::bind_front(&Router::List, &router),
                                     .ready = ready,
                                     .peer_started_at = std::bind_front(&Router::peer_started_at, &router)},
                                    grpc_limits));
  }
  SHEAF_ASSIGN(const auto http, HttpEndpoint::Start(router.loop(), node.http_listen, {.ready = ready}));
  LogInfo("router ", node.name, " listens on ", router.address());
  WaitForStopSignal();
  return {};
}

}  // namespace sheaf
