#include <algorithm>
#include <cmath>
#include <iostream>
#include <map>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "cli/text_table.h"
#include "input/version_folder.h"
#include "planner/planner.h"
#include "protocol/control_client.h"
#include "writer/begin_request.h"

namespace sheaf {
namespace {

// Traffic counts whole IDs, so a figure given for one request is scaled to this many.
constexpr uint64_t kStatedRequests = 1000;

struct PlanFlags : ClusterFlags {
  std::string path;
  FolderFlags folder;
  std::vector<std::string> traffic;
  std::optional<uint32_t> shards;
  std::optional<uint32_t> lanes;
  std::optional<double> memory_factor;
};

// The facts to plan from, and the plan.
struct Proposal {
  std::optional<Manifest> current;
  Traffic traffic;
  Plan plan;
  std::vector<TableEntry> tables;
};

Result<Traffic> ParseTraffic(const std::vector<std::string>& values) {
  Traffic traffic{.requests = values.empty() ? 0 : kStatedRequests};
  for (const std::string& text : values) {
    const size_t equals = text.find('=');
    const double ids = ParseNumber<double>(std::string_view(text).substr(equals + 1)).value_or(-1);
    if (equals == std::string::npos || !(ids >= 0 && ids <= UINT32_MAX)) {
      return Error(Code::kInvalidArgument, "--traffic takes TABLE=IDS_PER_REQUEST, not \"", text, "\"");
    }
    traffic.ids[text.substr(0, equals)] = static_cast<uint64_t>(std::llround(ids * kStatedRequests));
  }
  return traffic;
}

// What the controller would do, for a publish of the files or, without any, for a rebalance.
Result<Proposal> AskCluster(const PlanFlags& flags, const Input& files, const Traffic& traffic) {
  BeginDraft request = MakeBeginRequest(files, {.lanes = flags.lanes,
                                                .allow_shrink = true,
                                                .allow_reshape = true,
                                                .allow_numbering = true,
                                                .allow_similar_names = true});
  request.dry_run = true;
  request.traffic = traffic;
  if (files.tables.empty()) {
    request.kind = DraftKind::kRebalance;
    request.shards = flags.shards.value_or(0);
  }
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_ASSIGN(DraftStatus planned, control->Begin(request));

  std::map<std::string, TableEntry> tables;
  if (planned.current) {
    for (const TableEntry& table : planned.current->tables) tables[table.name] = table;
  }
  for (const DraftTable& table : planned.tables) tables[table.entry.name] = table.entry;
  Proposal proposal{
      .current = std::move(planned.current), .traffic = std::move(planned.traffic), .plan = planned.plan};
  for (auto& [name, table] : tables) proposal.tables.push_back(std::move(table));
  return proposal;
}

Result<Proposal> PlanAlone(const PlanFlags& flags, const Input& files, const Traffic& traffic) {
  std::vector<TableEntry> tables;
  for (const InputTable& table : files.tables)
    tables.push_back({.name = table.name, .shape = table.shape, .rows = table.rows});
  PlannerOptions options{.shards = *flags.shards, .lanes = flags.lanes.value_or(0)};
  options.memory_factor = flags.memory_factor.value_or(options.memory_factor);
  SHEAF_ASSIGN(PlannedPlacement planned, PlanPlacement(std::move(tables), traffic, options));
  return Proposal{.traffic = traffic, .plan = planned.plan, .tables = std::move(planned.tables)};
}

double Rounded(double value) { return std::round(value * 100) / 100; }

void PrintProposal(const Proposal& proposal, bool json) {
  const Traffic& traffic = proposal.traffic;
  TextTable table_text({"TABLE", "ROWS", "IDS/REQUEST", "CLASS"});
  Json tables = Json::Array();
  for (const TableEntry& table : proposal.tables) {
    const double ids = Rounded(IdsPerRequest(traffic, table.name));
    table_text.Add({table.name, Cat(table.rows), Cat(ids), table.laned ? "laned" : "wide"});
    tables.Push(Json::Object(
        {{"name", table.name}, {"rows", table.rows}, {"ids_per_request", ids}, {"laned", table.laned}}));
  }

  TextTable plan_text({"PLAN", "SHARDS", "LANES", "WIDE ON", "FAN-OUT", "CALLS", "COST", "CALLS/BATCH",
                       "BUSIEST SHARD", "LARGEST SHARD", "MB A REPLICA"});
  const auto describe = [&](const std::string& name, Plan plan, const std::vector<TableEntry>& entries) {
    const PlanEstimate estimate = EstimatePlacement(plan, entries, traffic);
    const auto if_sampled = [&](double value) {
      return traffic.requests > 0 ? std::optional(Rounded(value)) : std::nullopt;
    };
    const auto shown = [&](double value) { return traffic.requests > 0 ? Cat(Rounded(value)) : "unknown"; };
    plan_text.Add({name, Cat(plan.shards), Cat(plan.lanes, " x ", plan.lane_size()), Cat(plan.wide_width()),
                   shown(estimate.fanout), shown(estimate.calls), shown(estimate.cost),
                   shown(estimate.batch_fanout), Cat(Rounded(estimate.busiest_shard_ratio), " x mean"),
                   Cat(Rounded(estimate.largest_shard_ratio), " x even"),
                   Cat(Rounded(static_cast<double>(estimate.stored_bytes) / 1e6))});
    return Json::Object({{"shards", plan.shards},
                         {"lanes", plan.lanes},
                         {"wide_shards", plan.wide_shards},
                         {"fanout_mean", if_sampled(estimate.fanout)},
                         {"calls_per_request", if_sampled(estimate.calls)},
                         {"cost_in_calls", if_sampled(estimate.cost)},
                         {"calls_per_batch", if_sampled(estimate.batch_fanout)},
                         {"busiest_shard_ratio", Rounded(estimate.busiest_shard_ratio)},
                         {"largest_shard_ratio", Rounded(estimate.largest_shard_ratio)},
                         {"stored_ratio", Rounded(estimate.stored_ratio)},
                         {"stored_bytes", estimate.stored_bytes}});
  };
  const Json current =
      proposal.current ? describe("current", proposal.current->plan, proposal.current->tables) : Json();
  Json proposed = describe("proposed", proposal.plan, proposal.tables);
  if (json) return PrintJson(proposed.Set("tables", tables).Set("current", current));
  std::cout << table_text.ToString() << "\n" << plan_text.ToString();
  if (traffic.requests == 0)
    std::cout << "There is no sample of traffic. Send some lookups, or give --traffic.\n";
}

Status RunPlan(const PlanFlags& flags) {
  const bool alone = flags.cluster.empty();
  if (alone && (flags.path.empty() || !flags.shards)) {
    return Error(Code::kInvalidArgument, "give --cluster, or else both PATH and --shards");
  }
  if (!alone && (flags.memory_factor || (flags.shards && !flags.path.empty()))) {
    return Error(Code::kInvalidArgument,
                 "--memory-factor, and --shards with PATH, are for planning without --cluster");
  }
  SHEAF_ASSIGN(const Traffic traffic, ParseTraffic(flags.traffic));
  SHEAF_ASSIGN(const FolderOptions folder, flags.folder.Parse(/*delta=*/false));
  Input files;
  if (!flags.path.empty()) {
    SHEAF_ASSIGN(files, ScanVersionFolder(flags.path, folder));
  }
  SHEAF_ASSIGN(const Proposal proposal, (alone ? PlanAlone : AskCluster)(flags, files, traffic));
  for (const auto& [name, ids] : traffic.ids) {
    if (std::ranges::find(proposal.tables, name, &TableEntry::name) == proposal.tables.end()) {
      return Error(Code::kUnknownTable, "--traffic names ", name, ", which is not a table of this version");
    }
  }
  PrintProposal(proposal, flags.json);
  return {};
}

}  // namespace

void AddPlanCommand(Command& parent) {
  Command& command =
      parent.Add("plan", "Show the fan-out, balance and memory that a rebalance or a rebuild would give");
  auto& flags = command.MakeFlags<PlanFlags>();
  command.Option("--cluster", &flags.cluster, "A local cluster's folder, or a client configuration file")
      .Option("PATH", &flags.path, "Plan for publishing this version folder, not for a rebalance")
      .Option("--shards", &flags.shards, "The shard count; by default the cluster's")
      .Option("--lanes", &flags.lanes, "Fix the lane count; 0 for automatic")
      .Option("--traffic", &flags.traffic,
              "TABLE=IDS_PER_REQUEST, in place of the routers' sample; may be repeated")
      .Option("--memory-factor", &flags.memory_factor,
              "Without --cluster: the most a shard may store, over its even share")
      .Option("--json", &flags.json, "Print JSON")
      .OnRun([&flags] { return RunPlan(flags); });
  flags.folder.AddTo(command);
}

}  // namespace sheaf
