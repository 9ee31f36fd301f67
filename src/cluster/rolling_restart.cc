#include "cluster/rolling_restart.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "cluster/readiness.h"

namespace sheaf {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kControlPatience = 30s;
constexpr Duration kStepTimeout = 120s;
// Readers need a moment to reconnect to what has restarted, and the controller to drop its last report.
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

// Takes from `waiting` as many nodes as can stop together now; an error if none can.
Status TakeSafeGroup(ControlClient& control, std::vector<std::string>& waiting,
                     std::vector<std::string>& group) {
  std::string refusal;
  for (auto node = waiting.begin(); node != waiting.end() && group.size() < kMaxGroupNodes;) {
    std::vector<std::string> larger = group;
    larger.push_back(*node);
    SHEAF_ASSIGN(const StopVerdict verdict, control.CanStop(larger));
    if (verdict.safe) {
      group = std::move(larger);
      node = waiting.erase(node);
    } else {
      if (!verdict.reasons.empty()) refusal = verdict.reasons.front();
      ++node;
    }
  }
  return group.empty() ? Error(Code::kUnavailable, "no shard node is safe to stop: ", refusal) : Status();
}

Status CheckRouterServes(ControlClient& control, const std::string& name) {
  SHEAF_ASSIGN(const ClusterStatus status, control.GetStatus());
  const bool serves = std::ranges::any_of(status.routers, [&](const RouterStatus& router) {
    return router.last.router.name == name && router.up && router.last.version >= status.version;
  });
  return serves ? Status() : Error(Code::kUnavailable, name, " does not serve the current version");
}

std::vector<std::string> Running(const LocalCluster& cluster, ProcessRole role) {
  std::vector<std::string> names = NamesOf(cluster.WithRole(role));
  std::erase_if(names, [&](const std::string& name) { return !cluster.Pid(name); });
  return names;
}

}  // namespace

Status RollingRestart(const LocalCluster& cluster,
                      const std::function<void(const std::vector<std::string>&)>& progress) {
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kControlPatience));
  const auto restart = [&](const std::vector<std::string>& names) -> Status {
    progress(names);
    SHEAF_TRY(cluster.Stop(names));
    SHEAF_TRY(cluster.Start(names));
    std::this_thread::sleep_for(kSettleTime);
    return control->GetStatus().status();
  };

  for (std::vector<std::string> waiting = Running(cluster, ProcessRole::kShard); !waiting.empty();) {
    std::vector<std::string> group;
    SHEAF_TRY(Await([&] { return TakeSafeGroup(*control, waiting, group); }));
    SHEAF_TRY(restart(group));
  }
  for (const std::string& name : Running(cluster, ProcessRole::kRouter)) {
    SHEAF_TRY(restart({name}));
    SHEAF_TRY(Await([&] { return CheckRouterServes(*control, name); }));
  }
  for (const ProcessRole role : {ProcessRole::kController, ProcessRole::kEtcd}) {
    for (const std::string& name : Running(cluster, role)) SHEAF_TRY(restart({name}));
  }
  return {};
}

}  // namespace sheaf
