#include "bench/sheaf_cluster.h"

#include <algorithm>
#include <cstdlib>

#include "base/log.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "bench/work_folder.h"
#include "protocol/control_client.h"

namespace sheaf::bench {

Result<std::unique_ptr<SheafCluster>> SheafCluster::Open(const SystemOptions& options, const Layout& layout) {
  std::unique_ptr<SheafCluster> cluster(new SheafCluster(options, layout));
  cluster->path_ = options.cluster;
  if (options.cluster.empty()) {
    SHEAF_TRY(cluster->StartOwn());
  } else if (LocalCluster::Exists(options.cluster)) {
    SHEAF_ASSIGN(cluster->local_, LocalCluster::Open(options.cluster, options.program));
  }
  SHEAF_ASSIGN(cluster->config_, ClusterConfig::Load(cluster->path_));
  return cluster;
}

Status SheafCluster::StartOwn() {
  LogInfo("starting ", layout_.shards, " shards x ", layout_.replicas, " replicas and ", layout_.routers,
          " routers");
  path_ = ClusterDirIn(options_.work_dir);
  SHEAF_ASSIGN(local_, LocalCluster::Create(path_,
                                            {.shards = layout_.shards,
                                             .replicas = layout_.replicas,
                                             .routers = layout_.routers,
                                             .insecure = options_.insecure,
                                             .router_threads = layout_.router_threads,
                                             .router_cache = !options_.no_cache,
                                             .router_defences = !options_.no_defences},
                                            options_.program));
  for (const LocalProcess& router : local_->WithRole(ProcessRole::kRouter)) {
    const ScopedCores inherited(CoresOf(router));
    SHEAF_TRY(local_->Launch({router.name}));
  }
  const ScopedCores inherited(layout_.cores.servers);
  SHEAF_TRY(local_->Up());
  for (const LocalProcess& process : local_->processes()) PinNodeThreads(process);
  return {};
}

SheafCluster::~SheafCluster() {
  if (!options_.cluster.empty()) return;
  if (local_ && !options_.logs_dir.empty()) {
    std::error_code error;
    std::filesystem::create_directories(options_.logs_dir, error);
    std::filesystem::copy(
        local_->LogPath("any").parent_path(), options_.logs_dir,
        std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive, error);
    if (error) LogError("copying the logs to ", options_.logs_dir, ": ", error.message());
  }
  RemoveCluster(options_.work_dir);
}

CoreList SheafCluster::CoresOf(const LocalProcess& process) const {
  const CoreSplit& cores = layout_.cores;
  if (process.role != ProcessRole::kRouter) return cores.servers;
  const bool pinned = layout_.pin && cores.routers != cores.servers;
  return pinned ? ShareOfCores(cores.routers, process.replica.value_or(0), layout_.routers) : cores.routers;
}

// A node's other threads stay free to load a version on whichever core has time.
void SheafCluster::PinNodeThreads(const LocalProcess& process) const {
  const std::optional<pid_t> pid = local_->Pid(process.name);
  if (!pid || !layout_.pin || !process.shard) return;
  for (const char* loader : {"store", "bulk"}) PinThreads(*pid, loader, layout_.loading_cores);
  // A reader takes the replicas in turn from one shard to the next. Its choices are spread evenly over the
  // cores, and the nodes of one core have their stand-ins on different cores, as on well-planned machines.
  const size_t shard = *process.shard, replicas = layout_.replicas, cores = layout_.cores.servers.size();
  const size_t turn = (process.replica.value_or(0) + replicas - (shard % replicas)) % replicas;
  PinThreads(*pid, "serve", {layout_.cores.servers[(shard + (turn * (1 + (shard / cores)))) % cores]});
}

Status SheafCluster::Start(const LocalProcess& process) const {
  const ScopedCores inherited(CoresOf(process));
  SHEAF_TRY(local_->Start({process.name}));
  PinNodeThreads(process);
  return {};
}

std::vector<ServerProcess> SheafCluster::RunningProcesses() const {
  std::vector<ServerProcess> running;
  if (!local_) return running;
  for (const LocalProcess& process : local_->processes()) {
    const bool serves = process.role == ProcessRole::kShard || process.role == ProcessRole::kRouter;
    if (const std::optional<pid_t> pid = local_->Pid(process.name)) {
      running.push_back({*pid, std::string(serves ? ProcessRoleName(process.role) : "control")});
    }
  }
  return running;
}

Result<ClusterStatus> SheafCluster::GetStatus() const {
  SHEAF_ASSIGN(const auto control, ControlClient::Connect(config_));
  return control->GetStatus();
}

Result<Published> SheafCluster::Publish(const Workload& workload, size_t version) const {
  const WorkloadSpec& spec = workload.spec();
  const std::filesystem::path dir = std::filesystem::absolute(workload.VersionDir(version));
  std::vector<std::string> arguments = {"publish", dir, "--allow-shrink"};
  if (spec.versions[version].delta) arguments.emplace_back("--delta");
  for (const TableSpec& table : spec.tables) {
    // NumPy has no name for this type, so the files cannot declare it.
    if (table.shape.type == ElementType::kBfloat16 &&
        std::filesystem::exists(dir / table.name / "vectors.npy")) {
      arguments.insert(arguments.end(), {"--dtype", table.name + "=bfloat16"});
    }
  }
  if (version == 0 && spec.lanes) arguments.insert(arguments.end(), {"--lanes", Cat(*spec.lanes)});
  return RunSheaf(std::move(arguments));
}

Result<Published> SheafCluster::Rebalance(std::optional<uint32_t> lanes) const {
  if (lanes) return RunSheaf({"rebalance", "--lanes", Cat(*lanes)});
  return RunSheaf({"rebalance"});
}

Result<Published> SheafCluster::RunSheaf(std::vector<std::string> arguments) const {
  constexpr std::string_view kKey = "\"version\":";
  arguments.insert(arguments.begin(), options_.program);
  arguments.insert(arguments.end(), {"--cluster", path_, "--json"});
  const ScopedCores inherited(layout_.cores.servers);
  SHEAF_ASSIGN(const ProgramOutput result, RunProgram(arguments));
  const size_t at = result.out.find(kKey);
  const uint64_t version =
      at == std::string::npos ? 0 : std::strtoull(&result.out[at + kKey.size()], nullptr, 10);
  if (version == 0)
    return Error(Code::kInternal, "sheaf ", arguments[1], " printed no version: ", result.out);
  return Published{version, Seconds(result.cpu)};
}

}  // namespace sheaf::bench
