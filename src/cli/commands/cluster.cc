// sheaf cluster: a whole cluster on this machine.
#include <iostream>

#include "base/status.h"
#include "base/subprocess.h"
#include "cli/commands/commands.h"
#include "cli/json.h"
#include "cli/text_table.h"
#include "cluster/launcher.h"
#include "cluster/local_cluster.h"
#include "cluster/readiness.h"
#include "cluster/rolling_restart.h"

namespace sheaf {
namespace {

struct LocalFlags {
  std::string dir;
  bool json = false;
  std::vector<std::string> names;
  bool kill = false;

  std::optional<uint32_t> shards;
  std::optional<uint32_t> replicas;
  std::optional<uint32_t> routers;
  std::optional<uint32_t> spares;
  std::optional<uint32_t> router_threads;
  bool insecure = false;
  bool no_cache = false;
  bool no_defences = false;
};

std::optional<std::string> AddressIf(bool present, uint16_t port) {
  return present ? std::optional(LoopbackAddress(port)) : std::nullopt;
}

Status PrintProcesses(const LocalCluster& cluster, bool json) {
  Json list = Json::Array();
  TextTable table({"NAME", "ROLE", "PID", "ADDRESS", "HTTP", "GRPC"});
  for (const LocalProcess& process : cluster.processes()) {
    const std::optional<pid_t> pid = cluster.Pid(process.name);
    const auto http = AddressIf(process.role != ProcessRole::kEtcd, process.http_port);
    const auto grpc = AddressIf(process.role == ProcessRole::kRouter, process.extra_port);
    list.Push(Json::Object({{"name", process.name},
                            {"role", ProcessRoleName(process.role)},
                            {"shard", process.shard},
                            {"replica", process.replica},
                            {"pid", pid},
                            {"address", process.address()},
                            {"data_dir", cluster.DataDir(process.name).string()},
                            {"http_address", http},
                            {"grpc_address", grpc},
                            {"log", cluster.LogPath(process.name).string()}}));
    table.Add({process.name, Cat(ProcessRoleName(process.role)), pid ? Cat(*pid) : "-", process.address(),
               http.value_or("-"), grpc.value_or("-")});
  }
  std::cout << (json ? list.text() + "\n" : table.ToString());
  return {};
}

// `base`, with the flags that were given.
LocalClusterOptions WithFlags(LocalClusterOptions base, const LocalFlags& flags) {
  base.shards = flags.shards.value_or(base.shards);
  base.replicas = flags.replicas.value_or(base.replicas);
  base.routers = flags.routers.value_or(base.routers);
  base.spares = flags.spares.value_or(base.spares);
  base.router_threads = flags.router_threads.value_or(base.router_threads);
  base.insecure = base.insecure || flags.insecure;
  base.router_cache = base.router_cache && !flags.no_cache;
  base.router_defences = base.router_defences && !flags.no_defences;
  return base;
}

Status RunUp(const LocalFlags& flags) {
  const bool existed = LocalCluster::Exists(flags.dir);
  SHEAF_ASSIGN(const LocalCluster cluster,
               existed ? LocalCluster::Open(flags.dir, OwnProgramPath())
                       : LocalCluster::Create(flags.dir, WithFlags({}, flags), OwnProgramPath()));
  const LocalClusterOptions& options = cluster.options();
  const std::string shape = Cat(options.shards, " shards x ", options.replicas, " replicas, ", options.spares,
                                " spares, ", options.routers, " routers");
  if (WithFlags(options, flags) != options) {
    return Error(Code::kConflict, flags.dir, " holds a cluster made with other options (", shape,
                 "). Leave them out to start it; 'sheaf cluster add' and 'sheaf rebalance' grow it");
  }
  if (Status up = cluster.Up(); !up.ok()) {
    if (!existed) SHEAF_TRY(cluster.Down());  // Nobody is using it yet. The logs stay.
    return up;
  }
  if (flags.json) return PrintProcesses(cluster, true);
  std::cout << "The cluster is up, with " << cluster.processes().size()
            << " processes. Use it with --cluster " << flags.dir << "\n";
  return {};
}

Status RunAdd(LocalCluster& cluster, const LocalFlags& flags) {
  SHEAF_ASSIGN(const auto names, cluster.Add(flags.spares.value_or(0), flags.routers.value_or(0)));
  if (names.empty()) return Error(Code::kInvalidArgument, "say what to add, with --spares or --routers");
  SHEAF_TRY(cluster.Start(names));
  for (const std::string& name : names) std::cerr << "Started " << name << "\n";
  return AwaitJoined(cluster, names);
}

Status RunRestart(LocalCluster& cluster, const LocalFlags& /*flags*/) {
  return RollingRestart(cluster, [](const std::vector<std::string>& names) {
    std::string line = "Restarting";
    for (const std::string& name : names) line += " " + name;
    std::cerr << line + "\n";
  });
}

}  // namespace

void AddClusterCommands(Command& parent) {
  Command& group = parent.Add("cluster", "Run a whole cluster on this machine");
  auto& flags = group.MakeFlags<LocalFlags>();
  const auto add = [&](const char* name, const char* description) -> Command& {
    return group.Add(name, description)
        .Required("--dir", &flags.dir, "The cluster's folder")
        .Option("--json", &flags.json, "Print the processes as JSON");
  };
  // An action on an existing cluster. With --json, the processes are printed afterwards.
  const auto on_cluster = [&flags](auto action) {
    return [&flags, action]() -> Status {
      SHEAF_ASSIGN(LocalCluster cluster, LocalCluster::Open(flags.dir, OwnProgramPath()));
      SHEAF_TRY(action(cluster, flags));
      return flags.json ? PrintProcesses(cluster, true) : Status();
    };
  };

  const LocalClusterOptions defaults;
  add("up", "Make the cluster if it is new, start whatever is not running, and wait until it is ready")
      .Option("--shards", &flags.shards, Cat("Shards (default ", defaults.shards, ")"))
      .Option("--replicas", &flags.replicas, Cat("Replicas of each shard (default ", defaults.replicas, ")"))
      .Option("--routers", &flags.routers, Cat("Routers (default ", defaults.routers, ")"))
      .Option("--spares", &flags.spares, "Shard nodes that wait to replace others (default 0)")
      .Option("--router-threads", &flags.router_threads, "Threads of each router")
      .Option("--insecure", &flags.insecure, "Plain text, with every right for every caller")
      .Option("--no-cache", &flags.no_cache, "For measurements: routers keep no hot cache")
      .Option("--no-defences", &flags.no_defences, "For measurements: routers neither hedge nor steer")
      .OnRun([&flags] { return RunUp(flags); });
  add("ps", "List the processes").OnRun(on_cluster([](const LocalCluster& cluster, const LocalFlags& given) {
    return given.json ? Status() : PrintProcesses(cluster, false);
  }));
  add("start", "Start the named processes")
      .Required("NAME", &flags.names, "Names from 'sheaf cluster ps'")
      .OnRun(on_cluster(
          [](const LocalCluster& cluster, const LocalFlags& given) { return cluster.Start(given.names); }));
  add("stop", "Stop the named processes")
      .Option("--kill", &flags.kill, "With SIGKILL, as in a crash")
      .Required("NAME", &flags.names, "Names from 'sheaf cluster ps'")
      .OnRun(on_cluster([](const LocalCluster& cluster, const LocalFlags& given) {
        return given.kill ? cluster.Kill(given.names) : cluster.Stop(given.names);
      }));
  add("add", "Add and start more processes")
      .Option("--spares", &flags.spares, "Shard nodes, to replace others or to take new shards")
      .Option("--routers", &flags.routers, "Routers")
      .OnRun(on_cluster(RunAdd));
  add("restart", "Restart every running process, a few at a time, while the cluster serves")
      .OnRun(on_cluster(RunRestart));
  add("down", "Stop every process; the data stays")
      .OnRun(on_cluster([](const LocalCluster& cluster, const LocalFlags&) { return cluster.Down(); }));
  add("launch", "Used by the commands above")
      .Hide()
      .Required("NAME", &flags.names, "")
      .OnRun(on_cluster([](const LocalCluster& cluster, const LocalFlags& given) {
        return LaunchProcesses(cluster, given.names);
      }));
}

}  // namespace sheaf
