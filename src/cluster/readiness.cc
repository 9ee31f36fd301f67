#include "cluster/readiness.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "config/cluster_config.h"

namespace sheaf {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kStatusPatience = 1s;
constexpr Duration kCatchUpTimeout = 20s;

Status CheckAllJoined(const LocalCluster& cluster, const std::vector<std::string>& names,
                      const ClusterStatus& status) {
  std::set<std::string> up;
  for (const NodeStatus& node : status.nodes) {
    if (node.up) up.insert(node.node.info.name);
  }
  for (const RouterStatus& router : status.routers) {
    if (router.up) up.insert(router.last.router.name);
  }
  for (const std::string& name : names) {
    SHEAF_ASSIGN(const LocalProcess process, cluster.Find(name));
    const bool joins = process.role == ProcessRole::kShard || process.role == ProcessRole::kRouter;
    if (joins && !up.contains(process.name)) {
      return Error(Code::kUnavailable, process.name, " has not joined: see ", cluster.LogPath(process.name));
    }
  }
  return {};
}

bool IsCaughtUp(const ClusterStatus& status) {
  return status.under_replicated == 0 && std::ranges::all_of(status.routers, [&](const RouterStatus& router) {
           return !router.up || router.last.version >= status.version;
         });
}

}  // namespace

Result<std::unique_ptr<ControlClient>> ConnectToControl(const LocalCluster& cluster, Duration patience) {
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(cluster.ClientConfigPath()));
  return ControlClient::Connect(config, {.patience = patience});
}

Status AwaitJoined(const LocalCluster& cluster, const std::vector<std::string>& names, Duration timeout) {
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kStatusPatience));
  for (const Time give_up = Now() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<ClusterStatus> status = control->GetStatus();
    const Status joined = status.ok() ? CheckAllJoined(cluster, names, *status) : status.status();
    for (const std::string& name : names) SHEAF_TRY(cluster.CheckRunning(name));
    if (joined.ok()) return {};
    if (Now() > give_up || joined.code() == Code::kPermissionDenied) {
      return joined.Within("the cluster did not become ready");
    }
  }
}

Status AwaitCaughtUp(const LocalCluster& cluster) {
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kStatusPatience));
  uint64_t unavailable = 0;
  for (const Time give_up = Now() + kCatchUpTimeout; Now() < give_up;
       std::this_thread::sleep_for(kPollInterval)) {
    const Result<ClusterStatus> status = control->GetStatus();
    if (!status.ok()) continue;
    if (IsCaughtUp(*status)) return {};
    unavailable = status->unavailable;
  }
  if (unavailable == 0) return {};
  return Error(Code::kUnavailable, "the processes are running, but ", unavailable,
               " of the shards cannot be served yet; sheaf status says why");
}

}  // namespace sheaf
