// sheaf recover
#include "cli/commands/recover.h"

#include <algorithm>
#include <iostream>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/reach.h"
#include "cli/text_table.h"
#include "config/cluster_config.h"
#include "net/resolver.h"
#include "net/socket.h"

namespace sheaf {
namespace {

struct RecoverFlags : ClusterFlags {
  Recover request;
  std::vector<std::string> more_lost;
};

void PrintText(const RecoveryStatus& recovery) {
  TextTable table({"awaited", recovery.awaited.empty() ? "nobody" : JoinNames(recovery.awaited)});
  table.Add({"witnesses", recovery.witnesses.empty() ? "none yet" : JoinNames(recovery.witnesses)});
  table.Add({"next version", Cat(recovery.next_version)});
  for (const OtherHistory& history : recovery.other_histories) {
    table.Add({"other history",
               Cat(history.id, ", at version ", history.version, ", on ", JoinNames(history.nodes))});
  }
  for (const ForeignNode& node : recovery.foreign) table.Add({"refused", node.why});
  std::cout << table.ToString();
}

bool LeadToOnePlace(const std::string& one, const std::string& other) {
  const Result<SocketAddresses> these = SocketAddress::Resolve(one);
  const Result<SocketAddresses> those = SocketAddress::Resolve(other);
  return these.ok() && those.ok() && std::ranges::find_first_of(*these, *those) != these->end();
}

// A seed may be spelled otherwise than its node advertises, so the running and the lost ones go by name.
std::vector<std::string> NameSeeds(const ClusterConfig& config, const ClusterStatus& status,
                                   const Security& security, const std::vector<std::string>& lost) {
  std::vector<std::string> addresses = config.seeds;
  std::erase_if(addresses, [&](const std::string& seed) { return Lists(lost, seed); });
  addresses = security.resolver()->FindServers(addresses, /*patience=*/1min);
  std::vector<std::string> seeds = NameThoseThatAnswer(addresses, security);
  for (std::string& seed : seeds) {
    const auto is_it = [&](const NodeStatus& each) {
      const NodeInfo& node = each.node.info;
      return Lists(lost, node.name) && (seed == node.address || LeadToOnePlace(seed, node.address));
    };
    const auto node = Lists(addresses, seed) ? std::ranges::find_if(status.nodes, is_it) : status.nodes.end();
    if (node != status.nodes.end()) seed = node->node.info.name;
  }
  return seeds;
}

// After a restore the leader takes a new ballot, and awaits even live witnesses until they have answered it.
Result<ClusterStatus> SettledStatus(ControlClient& control) {
  const Time give_up = Now() + 15s;
  while (true) {
    SHEAF_ASSIGN(ClusterStatus status, control.GetStatusAfterChange());
    const auto will_answer = [&](const NodeStatus& each) {
      return each.up && Lists(status.recovery.awaited, each.node.info.name);
    };
    if (std::ranges::none_of(status.nodes, will_answer) || Now() >= give_up) return status;
    std::this_thread::sleep_for(50ms);
  }
}

Status RunRecover(const RecoverFlags& flags) {
  Recover request = flags.request;
  if (request.accept_loss.empty() && !flags.more_lost.empty())
    return Error(Code::kInvalidArgument, "names of nodes go after --accept-loss");
  request.accept_loss.insert(request.accept_loss.end(), flags.more_lost.begin(), flags.more_lost.end());
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster));
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  if (!request.accept_loss.empty()) {
    SHEAF_ASSIGN(const Security security, Security::Load(config.credentials));
    SHEAF_ASSIGN(const ClusterStatus before, control->GetStatus());
    SHEAF_TRY(CheckStopped(before, security, request.accept_loss));
    request.seeds = NameSeeds(config, before, security, request.accept_loss);
  }
  const bool decides =
      !request.accept_loss.empty() || request.next_version || !request.discard_histories.empty();
  if (decides) SHEAF_TRY(control->Decide(request));
  if (decides)
    std::cerr << "note: any erasure in a version that was lost is lost too: repeat the recent ones\n";
  SHEAF_ASSIGN(const ClusterStatus status, decides ? SettledStatus(*control) : control->GetStatus());
  if (const Status known = CheckKnowsVersions(status); !known.ok())
    std::cerr << Cat("warning: versions may exist that are not shown: ", known.message(), "\n");
  if (flags.json) {
    Json json = Json::Object({{"next_version", status.recovery.next_version}});
    AddRecoveryJson(status.recovery, json);
    PrintJson(json);
  } else {
    PrintText(status.recovery);
  }
  return {};
}

}  // namespace

void AddRecoveryJson(const RecoveryStatus& recovery, Json& json) {
  Json histories = Json::Array();
  for (const OtherHistory& history : recovery.other_histories)
    histories.Push(
        Json::Object({{"id", history.id}, {"version", history.version}, {"nodes", history.nodes}}));
  Json foreign = Json::Array();
  for (const ForeignNode& node : recovery.foreign)
    foreign.Push(Json::Object({{"name", node.name}, {"why", node.why}}));
  json.Set("awaited", recovery.awaited)
      .Set("witnesses", recovery.witnesses)
      .Set("other_histories", histories)
      .Set("foreign", foreign);
}

void AddRecoverCommand(Command& parent) {
  auto& flags = parent.MakeFlags<RecoverFlags>();
  AddClusterCommand(parent, "recover", "Show which nodes publishes wait for, or go on after a loss", flags)
      .Option("--accept-loss", &flags.request.accept_loss,
              "Go on without every awaited node, and without any version that no live node knows")
      .Option("--next-version", &flags.request.next_version,
              "Raise the next version's number, after a restore")
      .Option("--discard-history", &flags.request.discard_histories,
              "Have the nodes of another history delete its copies, and rejoin")
      .Option("NODE", &flags.more_lost, "More names for --accept-loss")
      .OnRun([&flags] { return RunRecover(flags); });
}

}  // namespace sheaf
