#include "cluster/local_init.h"

#include <algorithm>

#include "base/file.h"
#include "cluster/readiness.h"
#include "config/config_file.h"
#include "shard/folder_mark.h"
#include "store/segment.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNewFile = "new";
constexpr Duration kPatience = 20s;

bool IsMark(std::string_view name) { return name.starts_with(kFolderMarkPrefix); }
bool IsSegment(std::string_view name) { return ParseSegmentFileName(name).has_value(); }

bool HasFile(const fs::path& folder, bool (*matches)(std::string_view)) {
  std::error_code absent;
  return std::ranges::any_of(fs::directory_iterator(folder, absent), [&](const fs::directory_entry& file) {
    return matches(file.path().filename().string());
  });
}

// Its configuration may have been edited.
bool UsesAnotherEtcd(const LocalCluster& cluster, const LocalProcess& controller) {
  const Result<ConfigFile> file = ConfigFile::Load(cluster.ConfigPath(controller.name));
  return file.ok() &&
         std::ranges::none_of(cluster.WithRole(ProcessRole::kEtcd), [&](const LocalProcess& member) {
           return Lists(file->Strings("etcd"), member.address());
         });
}

}  // namespace

Status MarkAsNew(const LocalCluster& cluster) { return WriteFile(cluster.dir() / kNewFile, ""); }

std::vector<std::string> FindEmptyNodes(const LocalCluster& cluster) {
  std::vector<std::string> nodes = NamesOf(cluster.WithRole(ProcessRole::kShard));
  std::erase_if(nodes, [&](const std::string& name) { return HasFile(cluster.DataDir(name), IsMark); });
  return nodes;
}

bool IsDueForInit(const LocalCluster& cluster) {
  const auto runs = [&](const LocalProcess& process) { return cluster.Pid(process.name).has_value(); };
  const auto is_ready = [&](const LocalProcess& node) {
    const fs::path folder = cluster.DataDir(node.name);
    return !HasFile(folder, IsSegment) && (runs(node) || (!node.shard && !HasFile(folder, IsMark)));
  };
  const std::vector<LocalProcess> etcd = cluster.WithRole(ProcessRole::kEtcd);
  const bool has_quorum = 2 * std::ranges::count_if(etcd, runs) > std::ssize(etcd);
  const auto may_lead = [&](const LocalProcess& controller) {
    return runs(controller) && (has_quorum || UsesAnotherEtcd(cluster, controller));
  };
  return std::ranges::all_of(cluster.WithRole(ProcessRole::kShard), is_ready) &&
         std::ranges::any_of(cluster.WithRole(ProcessRole::kController), may_lead);
}

Status InitIfUnused(const LocalCluster& cluster, const std::vector<std::string>& empty_nodes) {
  std::vector<std::string> nodes = NamesOf(cluster.WithRole(ProcessRole::kShard));
  std::erase_if(nodes, [&](const std::string& name) { return !cluster.Pid(name); });
  SHEAF_TRY(AwaitJoined(cluster, nodes, kPatience));
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kPatience));
  SHEAF_ASSIGN(const ClusterStatus status, control->GetStatus());
  const fs::path new_file = cluster.dir() / kNewFile;
  const std::vector<std::string>& awaited = status.recovery.awaited;
  const auto was_erased = [&](const std::string& name) { return Lists(empty_nodes, name); };
  if (status.cluster.empty()) {
    const Status founded = control->Found({.from_one = PathExists(new_file)});
    if (!founded.ok() && founded.code() != Code::kConflict) return founded.Within("cannot found the cluster");
  } else if (status.recovery.next_version == 1 && !awaited.empty() &&
             std::ranges::all_of(awaited, was_erased)) {
    SHEAF_TRY(control->Decide({.accept_loss = empty_nodes}));
  }
  std::error_code error;
  fs::remove(new_file, error);
  return error ? Error(Code::kIoError, "cannot remove ", new_file, ": ", error.message()) : Status();
}

}  // namespace sheaf
