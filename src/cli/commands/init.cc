// sheaf init
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/json.h"
#include "config/cluster_config.h"

namespace sheaf {
namespace {

struct InitFlags : ClusterFlags {
  bool if_new = false;
  bool restore = false;
  uint32_t wait_s = 20;
};

Status BeginRestore(ControlClient& control, const InitFlags& flags) {
  SHEAF_TRY(control.Found({.restore = true}));
  SHEAF_ASSIGN(const ClusterStatus status, control.GetStatusAfterChange());
  const Uid& founding = status.recovery.awaited_founding;
  if (founding.empty())
    return Error(Code::kConflict, "the restore has ended meanwhile, or etcd was erased again");
  if (flags.json) {
    PrintJson(Json::Object({{"founded", false}, {"name", status.cluster_name}, {"id", founding.ToString()}}));
  } else {
    std::cout << founding.ToString() << '\n';
    std::cerr << "Now give that ID to sheaf restore for each restored folder, and start the nodes\n";
  }
  return {};
}

Status RunInit(const InitFlags& flags) {
  if (flags.restore && flags.if_new)
    return Error(Code::kInvalidArgument, "--restore does not go with --if-new");
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster));
  SHEAF_ASSIGN(const auto control,
               ControlClient::Connect(config, {.patience = std::chrono::seconds(flags.wait_s)}));
  if (flags.restore) return BeginRestore(*control, flags);
  Status founded = control->Found({});
  if (!founded.ok() && !(flags.if_new && founded.code() == Code::kConflict)) return founded;
  SHEAF_ASSIGN(const ClusterStatus status,
               founded.ok() ? control->GetStatusAfterChange() : control->GetStatus());
  if (!founded.ok() && status.cluster.empty()) return founded;  // A restore is under way.
  if (flags.json) {
    PrintJson(Json::Object(
        {{"founded", founded.ok()}, {"name", status.cluster_name}, {"id", status.cluster.ToString()}}));
  } else {
    std::cout << "The cluster " << ClusterId{status.cluster_name, status.cluster}.ToString()
              << (founded.ok() ? " is founded\n" : " already exists\n");
  }
  return {};
}

}  // namespace

void AddInitCommand(Command& parent) {
  auto& flags = parent.MakeFlags<InitFlags>();
  AddClusterCommand(parent, "init", "Found a new cluster on servers that run with empty disks", flags)
      .Option("--if-new", &flags.if_new, "Succeed, and change nothing, if the cluster already exists")
      .Option("--restore", &flags.restore,
              "On an empty etcd, print a new cluster's ID for sheaf restore, and admit no other disks")
      .Option("--wait", &flags.wait_s, "Seconds to wait for a leader, and for a node in every seat")
      .OnRun([&flags] { return RunInit(flags); });
}

}  // namespace sheaf
