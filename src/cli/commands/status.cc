// sheaf status and sheaf versions
#include <algorithm>
#include <array>
#include <ctime>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/models.h"
#include "cli/commands/reach.h"
#include "cli/commands/recover.h"
#include "cli/commands/survey.h"
#include "cli/json.h"
#include "cli/row_text.h"
#include "cli/text_table.h"
#include "config/cluster_config.h"
#include "protocol/control_client.h"

namespace sheaf {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

struct StatusFlags : ClusterFlags {
  bool all = false;
};

std::string NodeState(const NodeStatus& node) {
  if (!node.up) return "down";
  if (node.draining) return node.copies == 0 ? "drained" : "draining";
  if (node.missing_copies > 0) return "behind";
  return node.seat ? "up" : "spare";
}

Json NodeJson(const NodeStatus& node) {
  return Json::Object({{"name", node.node.info.name},
                       {"state", NodeState(node)},
                       {"shard", node.seat ? Json(node.seat->shard) : Json()},
                       {"replica", node.seat ? Json(node.seat->replica) : Json()},
                       {"address", node.node.info.address},
                       {"machine", node.node.machine},
                       {"zone", node.node.info.zone},
                       {"version", node.version},
                       {"copies", node.copies},
                       {"missing_copies", node.missing_copies},
                       {"memory_bytes", node.usage.memory_bytes},
                       {"memory_limit_bytes", node.usage.memory_limit_bytes},
                       {"disk_bytes", node.usage.disk_bytes},
                       {"problem", node.problem}});
}

Json RouterJson(const RouterStatus& router) {
  return Json::Object({{"name", router.last.router.name},
                       {"state", router.up ? "up" : "down"},
                       {"address", router.last.router.address},
                       {"zone", router.last.router.zone},
                       {"version", router.last.version},
                       {"requests_per_s", router.last.requests_per_s},
                       {"p99_us", router.last.p99_us}});
}

Json DraftJson(const DraftStatus& draft) {
  return Json::Object({{"key", draft.key},
                       {"model", draft.model},
                       {"kind", DraftKindName(draft.kind)},
                       {"phase", DraftPhaseName(draft.phase)},
                       {"detail", draft.detail},
                       {"received_rows", draft.received_rows}});
}

// Only a controller knows how and when a version was made.
bool HasHistory(const VersionStatus& version) { return version.content != 0; }

Json ChecksumsJson(const VersionStatus& version) {
  Json checksums = Json::Object();
  for (size_t i = 0; i < std::min(version.tables.size(), version.manifest.tables.size()); ++i) {
    const uint64_t checksum = version.tables[i].digest.checksum;
    checksums.Set(version.manifest.tables[i].name, Hex(std::as_bytes(std::span(&checksum, 1))));
  }
  return checksums;
}

Json VersionJson(const VersionStatus& version) {
  const Manifest& manifest = version.manifest;
  Json tables = Json::Object();
  for (const TableEntry& table : manifest.tables) {
    tables.Set(table.name, Json::Object({{"dim", table.shape.dim},
                                         {"dtype", ElementTypeName(table.shape.type)},
                                         {"rows", table.rows},
                                         {"placement", table.laned ? "laned" : "wide"}}));
  }
  Json json = Json::Object({{"version", manifest.number},
                            {"label", manifest.label},
                            {"model", manifest.model},
                            {"current", version.current},
                            {"held", manifest.held},
                            {"meta", MetadataJson(manifest.meta)},
                            {"shards", manifest.plan.shards},
                            {"lanes", manifest.plan.lanes},
                            {"whole_lanes", manifest.plan.whole},
                            {"wide_shards", manifest.plan.wide_shards},
                            {"batch_shards", manifest.BatchShards()}});
  if (const VersionSource* source = manifest.copied_from())
    json.Set("source", Json::Object({{"cluster", source->cluster}, {"version", source->number}}));
  if (HasHistory(version)) {
    json.Set("kind", DraftKindName(version.kind))
        .Set("content", version.content)
        .Set("pinned", version.pinned)
        .Set("published", UtcText(version.published_unix_s))
        .Set("fewest_copies", version.fewest_copies)
        .Set("parked_copies", version.parked_copies)
        .Set("retiring", version.retiring)
        .Set("kept_until", version.kept_until_unix_s ? Json(UtcText(*version.kept_until_unix_s)) : Json())
        .Set("being_read", version.is_read)
        .Set("checksums", ChecksumsJson(version));
  }
  return json.Set("tables", tables);
}

template <class Item>
Json Each(const std::vector<Item>& items, Json (*convert)(const Item&)) {
  Json list = Json::Array();
  for (const Item& item : items) list.Push(convert(item));
  return list;
}

Json StatusJson(const ClusterStatus& status) {
  std::vector<uint64_t> retained;
  for (const VersionStatus& version : status.versions) retained.push_back(version.manifest.number);
  Json json = Json::Object({{"version", status.version},
                            {"under_replicated", status.under_replicated},
                            {"unavailable", status.unavailable},
                            {"shards", status.shards},
                            {"replicas", status.replicas},
                            {"leader", status.leader.empty() ? Json() : Json(status.leader)},
                            {"cluster", ClusterId{status.cluster_name, status.cluster}.ToString()},
                            {"retained", retained},
                            {"models", ModelsJson(status.models)},
                            {"warnings", status.warnings},
                            {"drafts", Each(status.drafts, DraftJson)},
                            {"routers", Each(status.routers, RouterJson)},
                            {"nodes", Each(status.nodes, NodeJson)}});
  AddRecoveryJson(status.recovery, json);
  return json;
}

void PrintUnlessEmpty(const TextTable& table) {
  if (!table.empty()) std::cout << "\n" << table.ToString();
}

void PrintStatusText(const ClusterStatus& status, bool all_nodes) {
  TextTable summary({"version", status.version == 0 ? "none yet" : Cat(status.version)});
  for (const ModelStatus& model : status.models) {
    if (model.name != kDefaultModelName)
      summary.Add({"model", Cat(model.name, " at version ", model.version)});
  }
  summary.Add({"leader", status.leader.empty() ? "none" : status.leader});
  summary.Add({"shards", Cat(status.shards, " x ", status.replicas, " replicas, ", status.under_replicated,
                             " under-replicated, ", status.unavailable, " unavailable")});
  summary.Add({"nodes", Cat(std::ranges::count(status.nodes, true, &NodeStatus::up), " of ",
                            status.nodes.size(), " up")});
  for (const std::string& warning : status.warnings) summary.Add({"warning", warning});
  std::cout << summary.ToString();

  TextTable routers({"ROUTER", "STATE", "VERSION", "REQUESTS/S", "P99 US", "ADDRESS"});
  for (const auto& [last, up] : status.routers) {
    routers.Add({last.router.name, up ? "up" : "down", Cat(last.version), Cat(last.requests_per_s),
                 Cat(last.p99_us), last.router.address});
  }
  PrintUnlessEmpty(routers);

  TextTable nodes({"NODE", "STATE", "SHARD", "VERSION", "MEMORY MIB", "DISK MIB", "ADDRESS", "PROBLEM"});
  for (const NodeStatus& node : status.nodes) {
    if (!all_nodes && NodeState(node) == "up" && node.problem.empty()) continue;
    nodes.Add({node.node.info.name, NodeState(node), node.seat ? Cat(node.seat->shard) : "-",
               Cat(node.version), Cat(node.usage.memory_bytes / kMebibyte),
               Cat(node.usage.disk_bytes / kMebibyte), node.node.info.address, node.problem});
  }
  PrintUnlessEmpty(nodes);

  TextTable drafts({"DRAFT", "KIND", "PHASE", "ROWS", "DETAIL"});
  for (const DraftStatus& draft : status.drafts) {
    drafts.Add({draft.key, Cat(DraftKindName(draft.kind)), Cat(DraftPhaseName(draft.phase)),
                Cat(draft.received_rows), draft.detail});
  }
  PrintUnlessEmpty(drafts);
}

std::string VersionState(const VersionStatus& version) {
  std::string state = version.current ? "current" : version.manifest.held ? "held" : "kept";
  if (version.promoted_as != 0) state = Cat("promoted as ", version.promoted_as);
  if (version.kept_until_unix_s) state = Cat("kept until ", UtcText(*version.kept_until_unix_s));
  if (version.retiring) state = "retiring";
  if (version.is_read) state += ", being read";
  return version.pinned ? state + ", pinned" : state;
}

void PrintVersionsText(const std::vector<VersionStatus>& versions) {
  if (versions.empty()) {
    std::cout << "Nothing is published yet.\n";
    return;
  }
  TextTable list({"VERSION", "STATE", "KIND", "ROWS OF", "PUBLISHED", "SHARDS", "LANES", "WIDE ON",
                  "A BATCH CALLS", "COPIES", "LABEL"});
  for (const VersionStatus& version : versions) {
    const auto known = [&](std::string text) { return HasHistory(version) ? std::move(text) : "?"; };
    const Manifest& manifest = version.manifest;
    list.Add({Cat(manifest.number), VersionState(version), known(Cat(DraftKindName(version.kind))),
              known(Cat(version.content)), known(UtcText(version.published_unix_s)),
              Cat(manifest.plan.shards), Cat(manifest.plan.lanes, " x ", manifest.plan.lane_size()),
              manifest.plan.whole ? "none" : Cat(manifest.plan.wide_width()), Cat(manifest.BatchShards()),
              known(Cat(version.fewest_copies)), manifest.label});
  }
  std::cout << list.ToString();

  const auto current = std::ranges::find(versions, true, &VersionStatus::current);
  if (current == versions.end()) return;
  TextTable tables({"CURRENT TABLE", "ROWS", "DIM", "TYPE", "PLACEMENT"});
  for (const TableEntry& table : current->manifest.tables) {
    tables.Add({table.name, Cat(table.rows), Cat(table.shape.dim), Cat(ElementTypeName(table.shape.type)),
                table.laned ? "laned" : "wide"});
  }
  PrintUnlessEmpty(tables);
}

Status RunStatus(const StatusFlags& flags) {
  SHEAF_ASSIGN(ClusterStatus status, SurveyCluster(flags.cluster, std::nullopt));
  // With no leader, the survey has called the nodes itself.
  if (!status.leader.empty()) {
    SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster));
    SHEAF_ASSIGN(const Security security, Security::Load(config.credentials));
    if (auto warning = CheckReach(status, security)) status.warnings.push_back(*std::move(warning));
    if (auto warning = CheckLeadersLevel(status.leader, config.controllers, security))
      status.warnings.push_back(*std::move(warning));
  }
  flags.json ? PrintJson(StatusJson(status)) : PrintStatusText(status, flags.all);
  return {};
}

Status RunVersions(const ClusterFlags& flags) {
  SHEAF_ASSIGN(ClusterStatus status, SurveyCluster(flags.cluster, flags.model));
  SHEAF_TRY(CheckKnowsVersions(status));
  WarnIfMayBeOld(status);
  if (flags.model != kDefaultModelName &&
      std::ranges::count(status.models, flags.model, &ModelStatus::name) == 0)
    return NoSuchModel(flags.model);
  std::erase_if(status.versions,
                [&](const VersionStatus& version) { return version.manifest.model != flags.model; });
  flags.json ? PrintJson(Each(status.versions, VersionJson)) : PrintVersionsText(status.versions);
  return {};
}

}  // namespace

void AddStatusCommands(Command& parent) {
  auto& flags = parent.MakeFlags<StatusFlags>();
  AddClusterCommand(parent, "status", "Show the version served and the cluster's health", flags)
      .Option("--all", &flags.all, "List the healthy shard nodes too")
      .OnRun([&flags] { return RunStatus(flags); });
  AddModelCommand(parent, "versions", "List a model's retained versions and their tables", flags)
      .OnRun([&flags] { return RunVersions(flags); });
}

}  // namespace sheaf
