// sheaf history
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/survey.h"
#include "cli/json.h"
#include "cli/text_table.h"

namespace sheaf {
namespace {

Status RunHistory(const ClusterFlags& flags) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  if (const Result<ClusterStatus> status = control->GetStatus(); status.ok()) WarnIfMayBeOld(*status);
  SHEAF_ASSIGN(const EventList history, control->GetHistory());
  Json events = Json::Array();
  TextTable table({"TIME", "WHO", "ACTION", "VERSION", "DETAIL"});
  for (const Event& event : history.events) {
    const std::optional<uint64_t> version = event.version == 0 ? std::nullopt : std::optional(event.version);
    events.Push(Json::Object({{"time", UtcText(event.unix_s)},
                              {"who", event.who},
                              {"action", event.action},
                              {"version", version},
                              {"detail", event.detail}}));
    table.Add({UtcText(event.unix_s), event.who, event.action, version ? Cat(*version) : "-", event.detail});
  }
  if (flags.json) {
    PrintJson(events);
  } else {
    std::cout << (table.empty() ? "No change has been recorded.\n" : table.ToString());
  }
  return {};
}

}  // namespace

void AddHistoryCommand(Command& parent) {
  auto& flags = parent.MakeFlags<ClusterFlags>();
  AddClusterCommand(parent, "history", "Show who changed the cluster, and when", flags).OnRun([&flags] {
    return RunHistory(flags);
  });
}

}  // namespace sheaf
