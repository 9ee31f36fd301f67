// Starting, finding and stopping a local cluster's processes.
#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "base/thread.h"
#include "cluster/etcd_member.h"
#include "cluster/local_cluster.h"
#include "cluster/local_init.h"
#include "cluster/ports.h"
#include "cluster/process_lock.h"
#include "cluster/readiness.h"
#include "cluster/ready_probe.h"

namespace sheaf {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kStopGrace = 5s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kStartTimeout = 300s;  // A shard node may have much to load.
constexpr size_t kWaveProcessesPerCore = 24;
constexpr Duration kWavePatience = 4s;  // After a restart, the leader may want to hear from more nodes first.

std::string LastLine(const std::string& path) {
  constexpr std::streamoff kTailBytes = 4096;
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kTailBytes));
  std::string last = "its log is empty";
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

// etcd listens before it joins. Until it has, it may yet exit, and it counts as erased.
bool HasStarted(const LocalCluster& cluster, const LocalProcess& process) {
  if (process.role == ProcessRole::kRouter) return IsListening(process.http_port);  // the last that it opens
  return IsListening(process.port) && (process.role != ProcessRole::kEtcd || HasEtcdData(cluster, process));
}

// An erased etcd member listens only once the others have let it in, which needs all that have data.
bool WaitsForEtcdQuorum(const LocalCluster& cluster, const LocalProcess& process) {
  if (process.role != ProcessRole::kEtcd || ChooseEtcdStart(cluster, process) != EtcdStart::kRejoin)
    return false;
  return std::ranges::any_of(cluster.WithRole(ProcessRole::kEtcd), [&](const LocalProcess& other) {
    return !cluster.Pid(other.name) && ChooseEtcdStart(cluster, other) != EtcdStart::kRejoin;
  });
}

// The running etcd member, if any, that must start again before the erased ones among `starting` can rejoin.
std::vector<std::string> StrandedEtcdMembers(const LocalCluster& cluster,
                                             const std::vector<LocalProcess>& starting) {
  std::vector<std::string> stranded;
  if (std::ranges::count(starting, ProcessRole::kEtcd, &LocalProcess::role) == 0) return stranded;
  for (const LocalProcess& member : cluster.WithRole(ProcessRole::kEtcd)) {
    if (ChooseEtcdStart(cluster, member) == EtcdStart::kResumeAlone && cluster.Pid(member.name)) {
      stranded.push_back(member.name);
    }
  }
  return stranded;
}

Status StopAll(const LocalCluster& cluster, const std::vector<std::string>& names, Duration grace) {
  for (const std::string& name : names) SHEAF_TRY(cluster.Find(name));
  std::vector<LockHolder> stopping;
  for (const std::string& name : names) {
    std::optional<LockHolder> holder = LockHolder::Find(cluster.LockPath(name));
    if (!holder) continue;
    SHEAF_TRY(holder->Signal(grace > 0s ? SIGTERM : SIGKILL));
    SHEAF_TRY(holder->Signal(SIGCONT));
    stopping.push_back(*std::move(holder));
  }
  const Time grace_ends = Now() + grace;
  for (const LockHolder& holder : stopping) {
    if (!holder.AwaitExit(grace_ends)) SHEAF_TRY(holder.Signal(SIGKILL));
  }
  for (const LockHolder& holder : stopping) {
    if (!holder.AwaitExit(grace_ends + kKillTimeout)) {
      return Error(Code::kDeadlineExceeded, "process ", holder.pid(), " is still there after SIGKILL");
    }
  }
  return {};
}

}  // namespace

std::optional<pid_t> LocalCluster::Pid(const std::string& name) const {
  const std::optional<LockHolder> holder = LockHolder::Find(LockPath(name));
  return holder ? std::optional(holder->pid()) : std::nullopt;
}

Status LocalCluster::Signal(const std::string& name, int signal) const {
  const std::optional<LockHolder> holder = LockHolder::Find(LockPath(name));
  return holder ? holder->Signal(signal) : Error(Code::kNotFound, name, " is not running");
}

Status LocalCluster::Pause(const std::string& name) const {
  const std::optional<LockHolder> holder = LockHolder::Find(LockPath(name));
  return holder ? holder->Pause() : Error(Code::kNotFound, name, " is not running");
}

Status LocalCluster::CheckRunning(const std::string& name) const {
  if (Pid(name)) return {};
  return Error(Code::kUnavailable, name, " has exited. The end of ", LogPath(name), ": ",
               LastLine(LogPath(name)));
}

Status LocalCluster::Launch(const std::vector<std::string>& names) const {
  if (name_.empty()) SHEAF_TRY(NameIfUnnamed());
  std::vector<LocalProcess> starting;
  for (const std::string& name : names) {
    SHEAF_ASSIGN(LocalProcess process, Find(name));
    const std::optional<LockHolder> holder = LockHolder::Find(LockPath(name));
    if (!holder) LockHolder::AwaitLast(LockPath(name), Now() + kKillTimeout);
    if (!holder || (holder->IsDying() && holder->AwaitExit(Now() + kKillTimeout))) {
      starting.push_back(std::move(process));
    }
  }
  if (starting.empty()) return {};
  const std::vector<std::string> stranded = StrandedEtcdMembers(*this, starting);
  SHEAF_TRY(Kill(stranded));

  std::vector<std::string> arguments = {program_, "cluster", "launch", "--dir", dir_};
  std::ranges::copy(stranded, std::back_inserter(arguments));
  std::ranges::copy(NamesOf(starting), std::back_inserter(arguments));
  SHEAF_ASSIGN(const ProgramOutput output, RunAndCapture(arguments));
  if (output.exit_code == 0 && output.err.empty()) return {};
  return Error(Code::kIoError, "cannot start the processes: ", output.err);
}

Status LocalCluster::Start(const std::vector<std::string>& names) const {
  const std::vector<std::string> empty_nodes = FindEmptyNodes(*this);
  SHEAF_TRY(StartProcesses(names));
  if (empty_nodes.empty() || !IsDueForInit(*this)) return {};
  if (const Status founded = InitIfUnused(*this, empty_nodes); !founded.ok())
    LogWarning("the processes have started, but ", founded.message());
  return {};
}

Status LocalCluster::StartProcesses(const std::vector<std::string>& names) const {
  SHEAF_TRY(Launch(names));
  const Time deadline = Now() + kStartTimeout;
  for (const std::string& name : names) {
    SHEAF_ASSIGN(const LocalProcess process, Find(name));
    while (!HasStarted(*this, process) && !WaitsForEtcdQuorum(*this, process)) {
      SHEAF_TRY(CheckRunning(name));
      if (Now() > deadline)
        return Error(Code::kDeadlineExceeded, name, " is not listening: see ", LogPath(name));
      std::this_thread::sleep_for(kPollInterval);
    }
    SHEAF_TRY(CheckRunning(name));
  }
  return {};
}

Status LocalCluster::Up() const {
  SHEAF_TRY(NameIfUnnamed());
  const std::vector<std::string> empty_nodes = FindEmptyNodes(*this);
  // Hundreds of nodes that all look for a leader at once would leave etcd and the controllers no time to
  // elect one. So they start in waves, the control plane in the first.
  const std::vector<std::string> names = NamesOf(processes_);
  const auto wave_size = static_cast<ptrdiff_t>(kWaveProcessesPerCore * AllowedCpuCount());
  for (auto next = names.begin(); next != names.end();) {
    const std::vector<std::string> wave(next, next + std::min(wave_size, names.end() - next));
    next += std::ssize(wave);
    SHEAF_TRY(StartProcesses(wave));
    if (next != names.end()) std::ignore = AwaitJoined(*this, wave, kWavePatience);  // Checked below.
  }
  SHEAF_TRY(AwaitJoined(*this, names));
  SHEAF_TRY(InitIfUnused(*this, empty_nodes));
  SHEAF_TRY(AwaitCaughtUp(*this));
  AwaitReady(processes());
  return {};
}

Status LocalCluster::Stop(const std::vector<std::string>& names) const {
  return StopAll(*this, names, kStopGrace);
}

Status LocalCluster::Kill(const std::vector<std::string>& names) const { return StopAll(*this, names, 0s); }

Status LocalCluster::Down() const {
  SHEAF_ASSIGN(const LocalCluster current, Open(dir_, program_));  // Another handle may have added processes.
  std::vector<LocalProcess> rest = current.processes_;
  std::erase_if(rest, [](const LocalProcess& process) { return process.role == ProcessRole::kEtcd; });
  Status stopped = current.Stop(NamesOf(rest));
  // On SIGTERM, etcd's leader spends seconds trying to hand over to members that are stopping too.
  SHEAF_TRY(current.Kill(NamesOf(WithRole(ProcessRole::kEtcd))));
  return stopped;
}

}  // namespace sheaf
