#include "cli/commands/survey.h"

#include <algorithm>
#include <iostream>
#include <set>

#include "cli/commands/node_probe.h"
#include "net/resolver.h"
#include "protocol/control_client.h"

namespace sheaf {
namespace {

constexpr Duration kLeaderPatience = 6s;  // a little longer than a change of leader
constexpr char kUncheckedWarning[] =
    "some node refuses this caller's reads, so its copies were not checked, and may be missing";

// A shard counts once, in however many models it is short of replicas.
struct ShortShards {
  std::set<size_t> under_replicated;
  std::set<size_t> unavailable;
};

void AddNode(NodeStatus node, ClusterStatus& status) {
  const auto known = std::ranges::find_if(status.nodes, [&](const NodeStatus& each) {
    return each.node.info.name == node.node.info.name && each.seat->shard == node.seat->shard;
  });
  if (known == status.nodes.end()) return status.nodes.push_back(std::move(node));
  known->up = known->up || node.up;
  known->copies += node.copies;
  known->missing_copies += node.missing_copies;
  known->version = std::max(known->version, node.version);
  if (known->problem.empty()) known->problem = std::move(node.problem);
}

// Asks each holder of the version whether it serves its shard, and fills in the nodes and the shard counts.
void ProbeHolders(NodeProbe& probe, const View& view, const VersionView& version, ClusterStatus& status,
                  ShortShards& short_shards) {
  std::vector<NodeProbe::Question> questions;
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    for (const uint32_t node : version.holders[shard]) questions.push_back({view.nodes[node], shard});
  }
  const std::vector<NodeProbe::Reply> replies = probe.Ask(version.manifest, questions);

  std::vector<uint32_t> asked(version.holders.size());
  std::vector<uint32_t> serving(version.holders.size());
  for (size_t i = 0; i < questions.size(); ++i) {
    const uint32_t shard = questions[i].shard;
    const Status& answer = replies[i].status();
    const bool refuses_caller =
        answer.code() == Code::kOverloaded ||
        (answer.code() == Code::kPermissionDenied && probe.HasGreeted(questions[i].node.address));
    if (refuses_caller && !Lists(status.warnings, kUncheckedWarning))
      status.warnings.emplace_back(kUncheckedWarning);
    serving[shard] += answer.ok() || refuses_caller ? 1 : 0;
    AddNode({.node = {.info = questions[i].node},
             .seat = Seat{shard, asked[shard]++},
             .up = answer.ok() || refuses_caller || answer.code() == Code::kVersionUnavailable,
             .copies = 1,
             .missing_copies = answer.ok() || refuses_caller ? 0U : 1U,
             .version = answer.ok() ? version.manifest.number : 0,
             .problem = answer.message()},
            status);
  }
  for (size_t shard = 0; shard < asked.size(); ++shard) {
    if (serving[shard] < asked[shard]) short_shards.under_replicated.insert(shard);
    if (serving[shard] == 0) short_shards.unavailable.insert(shard);
  }
  const uint32_t replicas = std::ranges::min(asked);
  status.replicas = status.shards == 0 ? replicas : std::min(status.replicas, replicas);
  status.shards = std::max(status.shards, version.manifest.plan.shards);
}

Result<std::vector<View>> FetchViews(NodeProbe& probe, bool of_all_models) {
  if (of_all_models) return probe.FetchAllViews();
  SHEAF_ASSIGN(View view, probe.FetchView());
  return std::vector{std::move(view)};
}

Result<ClusterStatus> AskShardNodes(const ClusterConfig& config, bool of_all_models) {
  SHEAF_ASSIGN(const Security security, Security::Load(config.credentials));
  NodeProbe probe(config, security);
  ClusterStatus status;
  SHEAF_ASSIGN(const std::vector<View> views, FetchViews(probe, of_all_models));
  status.cluster = views[0].cluster;
  status.revision = views[0].revision;
  status.cluster_name = security.identity().cluster().name;
  if (!of_all_models || views[0].model == kDefaultModelName) status.version = views[0].newest_number();
  ShortShards short_shards;
  for (const View& view : views) {
    for (const VersionView& version : view.versions)
      status.versions.push_back({.manifest = version.manifest, .current = &version == view.Newest()});
    for (const VersionView& version : view.held) status.versions.push_back({.manifest = version.manifest});
    if (view.has_model()) status.models.push_back({.name = view.model, .version = view.newest_number()});
    if (const VersionView* newest = view.Newest()) ProbeHolders(probe, view, *newest, status, short_shards);
  }
  std::ranges::sort(status.versions, {},
                    [](const VersionStatus& version) { return version.manifest.number; });
  status.under_replicated = static_cast<uint32_t>(short_shards.under_replicated.size());
  status.unavailable = static_cast<uint32_t>(short_shards.unavailable.size());
  return status;
}

Result<ClusterStatus> AskLeader(const ClusterConfig& config) {
  SHEAF_ASSIGN(const auto control, ControlClient::Connect(config, {.patience = kLeaderPatience}));
  return control->GetStatus();
}

}  // namespace

void WarnIfMayBeOld(const ClusterStatus& status) {
  if (status.leader.empty()) {
    for (const std::string& warning : status.warnings) std::cerr << Cat("warning: ", warning, "\n");
  } else if (!status.recovery.awaited.empty()) {
    std::cerr << Cat("warning: versions may exist that are not shown: the leader awaits ",
                     JoinNames(status.recovery.awaited), "\n");
  }
}

Result<ClusterStatus> SurveyCluster(const std::string& cluster, const std::optional<std::string>& model) {
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(cluster, model.value_or(kDefaultModelName)));
  Result<ClusterStatus> from_leader = AskLeader(config);
  const Status unknown = from_leader.ok() ? CheckKnowsVersions(*from_leader) : from_leader.status();
  if (unknown.ok() || unknown.code() == Code::kPermissionDenied) return from_leader;

  const std::string& why = unknown.message();
  Result<ClusterStatus> from_nodes = AskShardNodes(config, /*of_all_models=*/!model);
  if (from_leader.ok() && (!from_nodes.ok() || from_nodes->cluster.empty())) {
    // The leader knows of no node to name, and the silent seeds may have the catalog.
    std::vector<std::string>& silent = from_leader->recovery.awaited =
        std::make_shared<Resolver>()->FindServers(config.seeds, Resolver::kUsualPatience);
    for (const NodeStatus& each : from_leader->nodes) {
      if (each.up) std::erase(silent, each.node.info.address);
    }
    if (!silent.empty()) from_leader->warnings.emplace_back("versions may exist that are not shown");
    return from_leader;
  }
  if (!from_nodes.ok()) return Error(unknown.code(), why, "; ", from_nodes.status().message());
  from_nodes->warnings.push_back(
      Cat("this is what the shard nodes say, and nothing can be published: ", why));
  if (from_leader.ok()) {
    from_nodes->recovery.foreign = from_leader->recovery.foreign;
    for (const ForeignNode& node : from_leader->recovery.foreign) from_nodes->warnings.push_back(node.why);
  }
  return from_nodes;
}

}  // namespace sheaf
