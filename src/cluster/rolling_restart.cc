#include "cluster/rolling_restart.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "cluster/etcd_member.h"
#include "cluster/readiness.h"

namespace sheaf {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kControlPatience = 30s;
constexpr Duration kStepTimeout = 120s;
// Readers need a moment to reconnect to what has restarted.
constexpr Duration kSettleTime = 2s;
// Nodes that load from one disk at once slow each other down.
constexpr size_t kMaxGroupNodes = 16;

// Repeats `check` until it passes or kStepTimeout is over.
Status Await(const std::function<Status()>& check) {
  const Time give_up = Now() + kStepTimeout;
  Status status = check();
  for (; !status.ok() && Now() < give_up; status = check()) std::this_thread::sleep_for(kPollInterval);
  return status;
}

Status Refusal(const StopVerdict& verdict) {
  return Error(Code::kUnavailable,
               "no shard node is safe to stop: ", verdict.reasons.empty() ? "" : verdict.reasons.front());
}

// As many of `waiting` as can stop together once the open drafts have ended; an error if none can.
Result<std::vector<std::string>> ChooseGroup(ControlClient& control,
                                             const std::vector<std::string>& waiting) {
  std::vector<std::string> group;
  StopVerdict verdict;
  for (auto node = waiting.begin(); node != waiting.end() && group.size() < kMaxGroupNodes; ++node) {
    group.push_back(*node);
    SHEAF_ASSIGN(verdict, control.CanStop(group));
    if (!verdict.safe && !verdict.turn) group.pop_back();
  }
  if (group.empty()) return Refusal(verdict);
  return group;
}

Result<std::vector<std::string>> AwaitSafeGroup(ControlClient& control,
                                                const std::vector<std::string>& waiting) {
  std::vector<std::string> group;
  StopVerdict verdict;
  SHEAF_TRY(Await([&]() -> Status {
    if (!verdict.turn) {
      SHEAF_ASSIGN(group, ChooseGroup(control, waiting));
    }
    SHEAF_ASSIGN(verdict, control.CanStop(group, verdict.turn));
    return verdict.safe ? Status() : Refusal(verdict);
  }));
  return group;
}

Status CheckRouterServes(ControlClient& control, const std::string& name) {
  SHEAF_ASSIGN(const ClusterStatus status, control.GetStatus());
  const bool serves = std::ranges::any_of(status.routers, [&](const RouterStatus& router) {
    return router.last.router.name == name && router.up && router.last.version >= status.version;
  });
  return serves ? Status() : Error(Code::kUnavailable, name, " does not serve the current version");
}

Status CheckEtcdMemberServes(const LocalCluster& cluster, const std::string& name) {
  SHEAF_ASSIGN(const LocalProcess member, cluster.Find(name));
  SHEAF_ASSIGN(const auto etcd, ConnectToEtcd(EtcdOptionsFor(cluster, {member})));
  return etcd->Get("any").status();  // A linearizable read: the member has a quorum and has caught up.
}

std::vector<std::string> Running(const LocalCluster& cluster, ProcessRole role) {
  std::vector<std::string> names = NamesOf(cluster.WithRole(role));
  std::erase_if(names, [&](const std::string& name) { return !cluster.Pid(name); });
  return names;
}

}  // namespace

Status RollingRestart(const LocalCluster& cluster,
                      const std::function<void(const std::vector<std::string>&)>& progress) {
  SHEAF_TRY(cluster.NameIfUnnamed());
  if (cluster.options().replicas == 1 || Running(cluster, ProcessRole::kRouter).size() == 1) {
    return Error(Code::kConflict,
                 "lookups would fail with only one replica or router: use 'down' and 'up' instead");
  }
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kControlPatience));
  const auto restart = [&](const std::vector<std::string>& names) -> Status {
    progress(names);
    SHEAF_TRY(cluster.Stop(names));
    return cluster.Start(names);
  };

  for (std::vector<std::string> waiting = Running(cluster, ProcessRole::kShard); !waiting.empty();) {
    SHEAF_ASSIGN(const std::vector<std::string> group, AwaitSafeGroup(*control, waiting));
    for (const std::string& name : group) std::erase(waiting, name);
    SHEAF_TRY(restart(group));
    std::this_thread::sleep_for(kSettleTime);
  }
  for (const std::string& name : Running(cluster, ProcessRole::kRouter)) {
    SHEAF_TRY(restart({name}));
    SHEAF_TRY(Await([&] { return cluster.Pid(name) ? CheckRouterServes(*control, name) : Status(); }));
    SHEAF_TRY(cluster.CheckRunning(name));
    std::this_thread::sleep_for(kSettleTime);
  }
  for (const std::string& name : Running(cluster, ProcessRole::kController)) {
    SHEAF_TRY(restart({name}));
    SHEAF_TRY(control->GetStatus());
  }
  for (const std::string& name : Running(cluster, ProcessRole::kEtcd)) {
    SHEAF_TRY(restart({name}));
    SHEAF_TRY(Await([&] { return CheckEtcdMemberServes(cluster, name); }));
  }
  return AwaitJoined(cluster, {});
}

}  // namespace sheaf
