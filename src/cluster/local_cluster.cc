// The cluster's folder. Starting and stopping are in lifecycle.cc.
#include "cluster/local_cluster.h"

#include <algorithm>

#include "base/codec.h"
#include "base/file.h"
#include "base/status.h"
#include "cluster/config_files.h"
#include "cluster/local_init.h"
#include "cluster/ports.h"
#include "cluster/process_lock.h"
#include "config/config_file.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLayoutFile = "layout";
constexpr uint32_t kLayoutFormat = 1;
constexpr uint32_t kControlPlaneSize = 3;
constexpr uint64_t kMaxProcesses = 4000;

struct Layout {
  uint32_t format = kLayoutFormat;
  LocalClusterOptions options;
  std::vector<LocalProcess> processes;
  std::string name;
  SHEAF_FIELDS(format, options, processes, name)
};

std::string NewName() { return "local-" + Uid::New().ToString().substr(0, 12); }

Status Validate(const LocalClusterOptions& options) {
  if (options.shards == 0 || options.replicas == 0) {
    return Error(Code::kInvalidArgument, "a cluster needs at least one shard and one replica");
  }
  const uint64_t processes = uint64_t{options.shards} * options.replicas + options.spares + options.routers;
  if (processes > kMaxProcesses) {
    return Error(Code::kTooLarge, "a local cluster has at most ", kMaxProcesses,
                 " shard nodes and routers, not ", processes);
  }
  return {};
}

// Appends the processes of the role with the indexes [first, end).
void AppendNumbered(std::vector<LocalProcess>& processes, ProcessRole role, uint32_t first, uint32_t end) {
  for (uint32_t i = first; i < end; ++i) {
    if (role == ProcessRole::kShard) {
      processes.push_back({.name = Cat("spare-", i), .role = role});
    } else {
      processes.push_back({.name = Cat(ProcessRoleName(role), "-", i), .role = role, .replica = i});
    }
  }
}

Status AssignPorts(const fs::path& dir, std::vector<LocalProcess>& processes) {
  std::vector<uint16_t*> slots;
  for (LocalProcess& process : processes) {
    slots.push_back(&process.port);
    if (process.role != ProcessRole::kEtcd) slots.push_back(&process.http_port);
    if (process.role == ProcessRole::kEtcd || process.role == ProcessRole::kRouter) {
      slots.push_back(&process.extra_port);
    }
  }
  SHEAF_ASSIGN(const std::vector<uint16_t> ports, ReservePorts(dir, slots.size()));
  for (size_t i = 0; i < slots.size(); ++i) *slots[i] = ports[i];
  return {};
}

Status WriteConfig(const std::string& path, const std::string& generated) {
  const Result<std::string> existing = ReadFile(path);
  return WriteFile(path, existing.ok() ? WithNewAddresses(*existing, generated) : generated);
}

}  // namespace

std::string_view ProcessRoleName(ProcessRole role) {
  switch (role) {
    case ProcessRole::kEtcd:
      return "etcd";
    case ProcessRole::kController:
      return "controller";
    case ProcessRole::kShard:
      return "shard";
    case ProcessRole::kRouter:
      return "router";
  }
  return "unknown";
}

std::string LoopbackAddress(uint16_t port) { return Cat("127.0.0.1:", port); }

LocalCluster::LocalCluster(const fs::path& dir, const fs::path& program)
    : dir_(fs::absolute(dir / ".").lexically_normal().parent_path()), program_(fs::absolute(program)) {}

bool LocalCluster::Exists(const fs::path& dir) { return PathExists(dir / kLayoutFile); }

Result<LocalCluster> LocalCluster::Create(const fs::path& dir, const LocalClusterOptions& options,
                                          const fs::path& program) {
  SHEAF_TRY(Validate(options));
  SHEAF_TRY(MakeFolders(dir));
  SHEAF_ASSIGN(const Fd lock, LockFolder(dir));
  LocalCluster cluster(dir, program);
  for (const fs::path& path : {cluster.dir_ / kLayoutFile, cluster.ClientConfigPath(),
                               cluster.ConfigPath("controller-0"), cluster.DataDir("shard-0-0")}) {
    if (PathExists(path))
      return Error(Code::kConflict, "cannot make a new cluster: ", path, " already exists");
  }

  std::vector<LocalProcess> processes;
  AppendNumbered(processes, ProcessRole::kEtcd, 0, kControlPlaneSize);
  AppendNumbered(processes, ProcessRole::kController, 0, kControlPlaneSize);
  for (uint32_t shard = 0; shard < options.shards; ++shard) {
    for (uint32_t replica = 0; replica < options.replicas; ++replica) {
      processes.push_back({Cat("shard-", shard, "-", replica), ProcessRole::kShard, shard, replica});
    }
  }
  AppendNumbered(processes, ProcessRole::kShard, 0, options.spares);
  AppendNumbered(processes, ProcessRole::kRouter, 0, options.routers);
  SHEAF_TRY(AssignPorts(cluster.dir_, processes));
  cluster.name_ = NewName();
  cluster.options_ = options;
  cluster.processes_ = std::move(processes);

  if (!options.insecure) SHEAF_TRY(MakeClusterCertificates(cluster.CertsDir(), {}, cluster.name_));
  SHEAF_TRY(MarkAsNew(cluster));
  SHEAF_TRY(cluster.Save());
  return cluster;
}

Result<LocalCluster> LocalCluster::Open(const fs::path& dir, const fs::path& program) {
  if (!Exists(dir)) return Error(Code::kNotFound, dir, " is not a folder made by 'sheaf cluster up'");
  SHEAF_ASSIGN(const std::string bytes, ReadFile(dir / kLayoutFile));
  Result<Layout> layout = Decode<Layout>(AsBytes(bytes));
  if (!layout.ok() || layout->format != kLayoutFormat) {
    return Error(Code::kCorrupt, dir / kLayoutFile, " is damaged, or is from a newer release");
  }
  LocalCluster cluster(dir, program);
  cluster.name_ = std::move(layout->name);
  cluster.options_ = std::move(layout->options);
  cluster.processes_ = std::move(layout->processes);
  return cluster;
}

Result<std::vector<std::string>> LocalCluster::Add(uint32_t spares, uint32_t routers) {
  SHEAF_TRY(Validate({.shards = 1, .replicas = 1, .routers = routers, .spares = spares}));
  SHEAF_ASSIGN(const Fd lock, LockFolder(dir_));
  SHEAF_ASSIGN(LocalCluster grown, Open(dir_, program_));  // Another handle may have added some.
  const LocalClusterOptions before = grown.options_;
  grown.options_.spares += spares;
  grown.options_.routers += routers;
  SHEAF_TRY(Validate(grown.options_));

  std::vector<LocalProcess> added;
  AppendNumbered(added, ProcessRole::kShard, before.spares, grown.options_.spares);
  AppendNumbered(added, ProcessRole::kRouter, before.routers, grown.options_.routers);
  SHEAF_TRY(AssignPorts(dir_, added));
  grown.processes_.insert(grown.processes_.end(), added.begin(), added.end());
  SHEAF_TRY(grown.Save());
  *this = std::move(grown);
  return NamesOf(added);
}

// The layout holds the name before any configuration does, so a second try gives the same one.
Status LocalCluster::NameIfUnnamed() const {
  SHEAF_ASSIGN(const Fd lock, LockFolder(dir_));
  SHEAF_ASSIGN(LocalCluster current, Open(dir_, program_));
  if (current.name_.empty()) {
    for (const LocalProcess& process : current.processes_) {
      if (process.role == ProcessRole::kEtcd || !Pid(process.name)) continue;
      return Error(Code::kConflict, process.name,
                   " was started by an older release, which cannot run beside this one: run "
                   "'sheaf cluster down', then 'sheaf cluster up'");
    }
    current.name_ = NewName();
    SHEAF_TRY(current.SaveLayout());
  }
  std::vector<fs::path> paths = {ClientConfigPath()};
  for (const LocalProcess& process : current.processes_) {
    if (process.role != ProcessRole::kEtcd) paths.push_back(ConfigPath(process.name));
  }
  for (const fs::path& path : paths) {
    SHEAF_ASSIGN(const ConfigFile file, ConfigFile::Load(path));
    if (file.Has("cluster")) continue;
    SHEAF_ASSIGN(const std::string text, ReadFile(path));
    SHEAF_TRY(WriteFile(path, ClusterNameText(current) + text));
  }
  return {};
}

Status LocalCluster::Save() const {
  SHEAF_TRY(MakeFolders(dir_ / "config"));
  SHEAF_TRY(WriteConfig(ClientConfigPath(), ClientConfigText(*this)));
  for (const LocalProcess& process : processes_) {
    if (process.role == ProcessRole::kEtcd) continue;
    SHEAF_TRY(WriteConfig(ConfigPath(process.name), ProcessConfigText(*this, process)));
  }
  return SaveLayout();
}

Status LocalCluster::SaveLayout() const {
  return WriteFile(dir_ / kLayoutFile, AsText(Encode(Layout{kLayoutFormat, options_, processes_, name_})));
}

Result<LocalProcess> LocalCluster::Find(std::string_view name) const {
  const auto found = std::ranges::find(processes_, name, &LocalProcess::name);
  if (found != processes_.end()) return *found;
  return Error(Code::kNotFound, "the cluster has no process named '", name, "': see 'sheaf cluster ps'");
}

std::vector<LocalProcess> LocalCluster::WithRole(ProcessRole role) const {
  std::vector<LocalProcess> found;
  std::ranges::copy_if(processes_, std::back_inserter(found),
                       [role](const LocalProcess& process) { return process.role == role; });
  return found;
}

std::vector<std::string> NamesOf(const std::vector<LocalProcess>& processes) {
  std::vector<std::string> names;
  names.reserve(processes.size());
  for (const LocalProcess& process : processes) names.push_back(process.name);
  return names;
}

fs::path LocalCluster::ClientConfigPath() const { return dir_ / "client.toml"; }
fs::path LocalCluster::CertsDir() const { return dir_ / "certs"; }
fs::path LocalCluster::RunDir() const { return dir_ / "run"; }
fs::path LocalCluster::ConfigPath(const std::string& name) const {
  return dir_ / "config" / (name + ".toml");
}
fs::path LocalCluster::DataDir(const std::string& name) const { return dir_ / "data" / name; }
fs::path LocalCluster::LogPath(const std::string& name) const { return dir_ / "logs" / (name + ".log"); }
fs::path LocalCluster::LockPath(const std::string& name) const { return RunDir() / (name + ".lock"); }

}  // namespace sheaf
