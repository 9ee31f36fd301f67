#include "cli/commands/survey.h"

#include <algorithm>
#include <map>

#include "cli/commands/node_probe.h"
#include "protocol/control_client.h"

namespace sheaf {
namespace {

constexpr Duration kLeaderPatience = 6s;  // a little longer than a change of leader

// Asks each holder of the version whether it serves its shard, and fills in the nodes and the shard counts.
void ProbeHolders(NodeProbe& probe, const View& view, const VersionView& version, ClusterStatus& status) {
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
    serving[shard] += answer.ok() ? 1 : 0;
    status.nodes.push_back({.node = {.info = questions[i].node},
                            .seat = Seat{shard, asked[shard]++},
                            .up = answer.ok() || answer.code() == Code::kVersionUnavailable,
                            .copies = 1,
                            .missing_copies = answer.ok() ? 0U : 1U,
                            .version = answer.ok() ? version.manifest.number : 0,
                            .problem = answer.message()});
  }
  for (size_t shard = 0; shard < asked.size(); ++shard) {
    status.under_replicated += serving[shard] < asked[shard] ? 1 : 0;
    status.unavailable += serving[shard] == 0 ? 1 : 0;
  }
  status.version = version.manifest.number;
  status.shards = version.manifest.plan.shards;
  status.replicas = std::ranges::min(asked);
}

Result<ClusterStatus> AskShardNodes(const ClusterConfig& config) {
  SHEAF_ASSIGN(const Security security, Security::Load(config.credentials));
  NodeProbe probe(config, security);
  SHEAF_ASSIGN(const View view, probe.FetchView());
  ClusterStatus status{.cluster = view.cluster, .revision = view.revision};
  status.cluster_name = security.identity().cluster().name;
  for (const VersionView& version : view.versions)
    status.versions.push_back({.manifest = version.manifest, .current = &version == view.Newest()});
  for (const VersionView& version : view.held) status.versions.push_back({.manifest = version.manifest});
  if (view.has_model()) status.models.push_back({.name = view.model, .version = view.newest_number()});
  if (const VersionView* newest = view.Newest()) ProbeHolders(probe, view, *newest, status);
  return status;
}

Result<ClusterStatus> AskLeader(const ClusterConfig& config) {
  SHEAF_ASSIGN(const auto control, ControlClient::Connect(config, {.patience = kLeaderPatience}));
  return control->GetStatus();
}

}  // namespace

Result<ClusterStatus> SurveyCluster(const std::string& cluster, const std::string& model) {
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(cluster, model));
  Result<ClusterStatus> from_leader = AskLeader(config);
  if (from_leader.ok() || from_leader.status().code() == Code::kPermissionDenied) return from_leader;

  const std::string& why = from_leader.status().message();
  Result<ClusterStatus> from_nodes = AskShardNodes(config);
  if (!from_nodes.ok()) return Error(from_leader.status().code(), why, "; ", from_nodes.status().message());
  from_nodes->warnings.push_back(
      Cat("this is what the shard nodes say, and nothing can be published: ", why));
  return from_nodes;
}

}  // namespace sheaf
