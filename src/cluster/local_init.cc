#include "cluster/local_init.h"

#include <algorithm>

#include "base/file.h"
#include "cluster/readiness.h"
#include "shard/folder_mark.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNewFile = "new";
constexpr Duration kPatience = 20s;

bool IsMarked(const fs::path& folder) {
  std::error_code absent;
  return std::ranges::any_of(fs::directory_iterator(folder, absent), [](const fs::directory_entry& file) {
    return file.path().filename().string().starts_with(kFolderMarkPrefix);
  });
}

}  // namespace

Status MarkAsNew(const LocalCluster& cluster) { return WriteFile(cluster.dir() / kNewFile, ""); }

bool IsDueForInit(const LocalCluster& cluster) {
  const auto runs = [&](const LocalProcess& process) { return cluster.Pid(process.name).has_value(); };
  const auto is_ready = [&](const LocalProcess& node) {
    return !IsMarked(cluster.DataDir(node.name)) && (!node.shard || runs(node));
  };
  const std::vector<LocalProcess> etcd = cluster.WithRole(ProcessRole::kEtcd);
  return std::ranges::all_of(cluster.WithRole(ProcessRole::kShard), is_ready) &&
         std::ranges::any_of(cluster.WithRole(ProcessRole::kController), runs) &&
         2 * std::ranges::count_if(etcd, runs) > std::ssize(etcd);
}

Status InitIfBlank(const LocalCluster& cluster) {
  std::vector<std::string> nodes = NamesOf(cluster.WithRole(ProcessRole::kShard));
  std::erase_if(nodes, [&](const std::string& name) { return !cluster.Pid(name); });
  SHEAF_TRY(AwaitJoined(cluster, nodes, kPatience));
  SHEAF_ASSIGN(const auto control, ConnectToControl(cluster, kPatience));
  SHEAF_ASSIGN(const ClusterStatus status, control->GetStatus());
  const fs::path new_file = cluster.dir() / kNewFile;
  if (status.cluster.empty()) {
    const Status founded = control->Found({.from_one = PathExists(new_file)});
    if (!founded.ok() && founded.code() != Code::kConflict) return founded.Within("cannot found the cluster");
  }
  std::error_code error;
  fs::remove(new_file, error);
  return error ? Error(Code::kIoError, "cannot remove ", new_file, ": ", error.message()) : Status();
}

}  // namespace sheaf
