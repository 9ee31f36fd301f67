// sheaf drain, undrain, forget, safe-to-stop and keep-versions
#include <iostream>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/drain_progress.h"
#include "cli/json.h"

namespace sheaf {
namespace {

constexpr Duration kPollInterval = 200ms;

struct NodeFlags : ClusterFlags {
  std::string name;
  std::vector<std::string> names;
  bool no_wait = false;
  uint32_t wait_s = 0;
  std::optional<uint32_t> keep;
};

Status AwaitDrained(ControlClient& control, const std::string& name) {
  for (uint32_t reported = 0;; std::this_thread::sleep_for(kPollInterval)) {
    SHEAF_ASSIGN(const ClusterStatus status, control.GetStatusAfterChange());
    SHEAF_ASSIGN(const std::optional<uint32_t> left, CopiesLeftToDrain(status, name));
    if (left == 0) return {};
    if (left && std::exchange(reported, *left) != *left)
      std::cerr << Cat(name, " has ", *left, " copies left to hand over\n");
  }
}

Status RunChange(const NodeFlags& flags, NodeAction action, std::string_view state) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_TRY(control->Change({flags.name, action}));
  if (action == NodeAction::kDrain && !flags.no_wait) SHEAF_TRY(AwaitDrained(*control, flags.name));
  if (flags.json) {
    PrintJson(Json::Object({{"node", flags.name}, {"state", state}}));
  } else {
    std::cout << flags.name << " is " << state << "\n";
  }
  return {};
}

Status RunSafeToStop(const NodeFlags& flags) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  const Time give_up = Now() + std::chrono::seconds(flags.wait_s);
  SHEAF_ASSIGN(StopVerdict verdict, control->CanStop(flags.names));
  while (!verdict.safe && Now() < give_up) {
    std::this_thread::sleep_for(kPollInterval);
    SHEAF_ASSIGN(verdict, control->CanStop(flags.names));
  }
  if (flags.json) {
    PrintJson(Json::Object({{"safe", verdict.safe}, {"reasons", verdict.reasons}}));
  } else if (verdict.safe) {
    std::cout << "Safe to stop.\n";
  }
  if (verdict.safe) return {};
  std::string reasons;
  for (const std::string& reason : verdict.reasons) reasons += Cat("\n  ", reason);
  return Error(Code::kConflict, "not safe to stop:", reasons);
}

Status RunKeepVersions(const NodeFlags& flags) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_ASSIGN(const KeepVersions kept, control->Keep({flags.keep}));
  const uint32_t count = kept.count.value_or(0);
  if (flags.json) {
    PrintJson(Json::Object({{"keep_versions", count}}));
  } else {
    std::cout << "The cluster keeps " << count << " different contents.\n";
  }
  return {};
}

}  // namespace

void AddNodeCommands(Command& parent) {
  auto& flags = parent.MakeFlags<NodeFlags>();
  const auto add = [&](const char* name, const char* description) -> Command& {
    return AddClusterCommand(parent, name, description, flags).Required("NODE", &flags.name, "Its name");
  };
  add("drain", "Move a shard node's replica, dead or alive, to a spare")
      .Option("--no-wait", &flags.no_wait, "Return without waiting for the spare to have the rows")
      .OnRun(
          [&flags] { return RunChange(flags, NodeAction::kDrain, flags.no_wait ? "draining" : "drained"); });
  add("undrain", "Make a drained node a spare again").OnRun([&flags] {
    return RunChange(flags, NodeAction::kUndrain, "usable");
  });
  add("forget", "Remove a stopped router, or a stopped node that holds nothing").OnRun([&flags] {
    return RunChange(flags, NodeAction::kForget, "forgotten");
  });
  AddClusterCommand(parent, "safe-to-stop", "Succeed if these shard nodes can stop together", flags)
      .Option("--wait-s", &flags.wait_s, "Keep asking for this many seconds")
      .Required("NODE", &flags.names, "Shard nodes' names")
      .OnRun([&flags] { return RunSafeToStop(flags); });
  AddClusterCommand(parent, "keep-versions", "Show or set how many different contents stay readable", flags)
      .Option("--set", &flags.keep, "The new count; lowering it retires older versions")
      .OnRun([&flags] { return RunKeepVersions(flags); });
}

}  // namespace sheaf
