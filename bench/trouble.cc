#include "bench/trouble.h"

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>

#include "base/status.h"
#include "base/thread.h"

namespace sheaf::bench {
namespace {

constexpr std::chrono::microseconds kSlowDelay = 5ms;
constexpr Duration kTimeToPrepare = 400ms;

// Changing the packet filter takes long, so network faults that differ only in their victims are made as one.
bool GoTogether(const FaultSpec& a, const FaultSpec& b) {
  return a.needs_network() && a.action == b.action && a.at_s == b.at_s && a.for_ms == b.for_ms;
}

}  // namespace

Trouble::Trouble(const SheafCluster& cluster, NetworkFaults* network, UsageMeter& usage,
                 const ClusterMeter& meter, std::vector<FaultSpec> faults, Time start)
    : cluster_(cluster),
      local_(*cluster.local()),
      network_(network),
      usage_(usage),
      meter_(meter),
      start_(start),
      names_(local_.options().replicas) {
  for (const LocalProcess& process : local_.processes()) {
    Victim& victim = victims_[process.name];
    victim.process = &process;
    victim.killed = !local_.Pid(process.name);
  }
  std::ranges::stable_sort(faults, {}, [this](const FaultSpec& fault) { return DispatchTime(fault); });
  dispatcher_ = std::thread([this, faults = std::move(faults)] { Dispatch(faults); });
}

Trouble::~Trouble() { Stop(); }

void Trouble::Stop() {
  if (dispatcher_.joinable()) dispatcher_.join();
  finishing_.Ring();
  running_.clear();
}

void Trouble::Finish(Tally& tally) {
  Stop();
  for (const auto& [name, victim] : victims_) {
    if (!victim.killed && !local_.Pid(name)) problems_.push_back(Cat(name, " died by itself"));
  }
  std::ranges::sort(applied_, {}, &FaultEvent::at_s);
  tally.faults = applied_;
  tally.problems.insert(tally.problems.end(), problems_.begin(), problems_.end());
}

Time Trouble::DispatchTime(const FaultSpec& fault) const {
  return start_ + FromSeconds(fault.at_s) - (fault.needs_network() ? kTimeToPrepare : 0s);
}

// Each fault has a thread, so that a slow one, such as a restart, delays no other.
void Trouble::Dispatch(std::span<const FaultSpec> faults) {
  NameThread("trouble");
  KeepTimeExactly();
  while (!faults.empty() && abandoned_.SleepUntil(DispatchTime(faults[0]))) {
    const FaultSpec& fault = faults[0];
    const auto apart = [&](const FaultSpec& other) { return !GoTogether(fault, other); };
    const std::vector group(faults.begin(), std::ranges::find_if(faults.subspan(1), apart));
    faults = faults.subspan(group.size());
    running_.remove_if([](const auto& done) { return done.wait_for(0s) == std::future_status::ready; });
    running_.push_back(std::async(std::launch::async, [this, fault, group] {
      const Status status = fault.needs_network() ? Disturb(group) : Apply(fault);
      const std::lock_guard lock(mutex_);
      if (!status.ok()) {
        problems_.push_back(Cat("could not ", FaultActionName(fault.action), " a ", FaultRoleName(fault.role),
                                " process at ", fault.at_s, " s: ", status.message()));
      }
    }));
  }
}

Result<Trouble::Victim*> Trouble::Choose(const FaultSpec& fault) {
  std::vector<Victim*> candidates;
  const auto shard = static_cast<uint32_t>(fault.shard % local_.options().shards);
  for (const LocalProcess& process : local_.processes()) {
    if ((fault.role == FaultRole::kShard && process.shard == shard) ||
        (fault.role == FaultRole::kRouter && process.role == ProcessRole::kRouter) ||
        (fault.role == FaultRole::kControl && process.role == ProcessRole::kController)) {
      candidates.push_back(&victims_.at(process.name));
    }
  }
  if (candidates.empty()) return Error(Code::kNotFound, "the cluster has none");
  if (fault.role == FaultRole::kRouter) return candidates[fault.replica % candidates.size()];
  if (fault.role == FaultRole::kShard) {
    std::vector<double> use;
    use.reserve(candidates.size());
    for (const Victim* replica : candidates) use.push_back(RowsPerSecond(*replica));
    const std::lock_guard lock(mutex_);
    if (fault.action != FaultAction::kPause) names_.Aim(shard, fault.replica, use);
    return candidates.at(names_.Find(shard, fault.replica));
  }

  // The leader that was killed is the one to restart, though it leads no more.
  for (Victim* controller : candidates) {
    const std::lock_guard lock(controller->mutex);
    if (fault.action == FaultAction::kRestart && controller->killed) return controller;
  }
  SHEAF_ASSIGN(const ClusterState status, cluster_.GetState());
  if (!victims_.contains(status.leader)) return Error(Code::kNotFound, "the leader is not a local process");
  return &victims_.at(status.leader);
}

// Diverts the victims' packets ahead of time, unharmed, so that the faults begin and end on time.
Status Trouble::Disturb(std::span<const FaultSpec> faults) {
  std::vector<std::pair<Victim*, double>> victims;
  std::set<pid_t> pids;
  for (const FaultSpec& fault : faults) {
    SHEAF_ASSIGN(Victim* const victim, Choose(fault));
    victims.emplace_back(victim, RowsPerSecond(*victim));
    if (const std::optional<pid_t> pid = local_.Pid(victim->process->name)) pids.insert(*pid);
  }
  const std::string name = Cat("fault ", ++network_faults_);
  std::vector<PacketRule> rules;
  for (const pid_t pid : pids) rules.push_back({.from = pid});
  std::ignore = network_->Add(name, rules);  // A victim may be killed meanwhile.
  KeepTimeExactly();
  std::this_thread::sleep_until(start_ + FromSeconds(faults[0].at_s));

  const Time began = Now();
  const Status added = [&]() -> Status {
    pids.clear();
    for (Victim* victim : victims | std::views::keys) {
      const std::lock_guard lock(victim->mutex);
      if (victim->killed) continue;
      const std::optional<pid_t> pid = local_.Pid(victim->process->name);
      if (!pid) return Error(Code::kNotFound, victim->process->name, " is not running");
      pids.insert(*pid);
    }
    rules.clear();
    for (const pid_t pid : pids) {
      const std::vector<PacketRule> slow = {{.from = pid, .delay = kSlowDelay}};
      std::ranges::copy(faults[0].action == FaultAction::kIsolate ? Isolation(pid) : slow,
                        std::back_inserter(rules));
    }
    return network_->Add(name, rules);
  }();
  if (added.ok()) finishing_.SleepUntil(Now() + FromSeconds(faults[0].for_ms / 1000));
  SHEAF_TRY(network_->Lift(name));
  SHEAF_TRY(added);
  for (const auto& [victim, rows_per_s] : victims) NoteApplied(faults[0], *victim, began, rows_per_s);
  return {};
}

Status Trouble::Apply(const FaultSpec& fault) {
  SHEAF_ASSIGN(Victim* const victim, Choose(fault));
  const double rows_per_s = RowsPerSecond(*victim);
  const Time began = Now();
  const Duration length = FromSeconds(fault.for_ms / 1000);
  if (fault.action == FaultAction::kPause) {
    SHEAF_TRY(Pause(*victim, length));
  } else {
    SHEAF_TRY(Kill(*victim, fault.action == FaultAction::kWipe));
    if (fault.action == FaultAction::kWipe) finishing_.SleepUntil(Now() + length);
    if (fault.action != FaultAction::kKill) SHEAF_TRY(Revive(*victim));
  }
  NoteApplied(fault, *victim, began, rows_per_s);
  return {};
}

double Trouble::RowsPerSecond(const Victim& victim) const {
  return victim.process->shard ? meter_.RowsPerSecond(victim.process->address()) : NAN;
}

void Trouble::NoteApplied(const FaultSpec& fault, const Victim& victim, Time began, double rows_per_s) {
  const double took_ms = Seconds(Now() - began) * 1000;
  const std::lock_guard lock(mutex_);
  applied_.push_back({Seconds(began - start_), fault.for_ms > 0 ? took_ms : 0,
                      std::string(FaultActionName(fault.action)), victim.process->name, rows_per_s,
                      fault.role == FaultRole::kControl, victim.process->address()});
}

Status Trouble::Pause(Victim& victim, Duration length) {
  KeepTimeExactly();
  std::unique_lock lock(victim.mutex);
  if (victim.killed) return {};
  SHEAF_TRY(local_.Pause(victim.process->name));
  ++victim.pauses;
  lock.unlock();
  finishing_.SleepUntil(Now() + length);
  lock.lock();
  return --victim.pauses > 0 || victim.killed ? Status() : local_.Signal(victim.process->name, SIGCONT);
}

Status Trouble::Kill(Victim& victim, bool erase) {
  const std::lock_guard lock(victim.mutex);
  const std::string& name = victim.process->name;
  if (!victim.killed) {
    usage_.Sample();
    SHEAF_TRY(local_.Signal(name, SIGKILL));
    SHEAF_TRY(local_.Kill({name}));
    victim.killed = true;
  }
  std::error_code error;
  if (erase) std::filesystem::remove_all(local_.DataDir(name), error);
  return error ? Error(Code::kIoError, error.message()) : Status();
}

Status Trouble::Revive(Victim& victim) {
  const std::lock_guard lock(victim.mutex);
  SHEAF_TRY(cluster_.Start({*victim.process}));
  victim.killed = false;
  return {};
}

}  // namespace sheaf::bench
