#include "bench/trouble.h"

#include <algorithm>
#include <csignal>
#include <ranges>

#include "base/status.h"
#include "base/thread.h"

namespace sheaf::bench {
namespace {

constexpr std::chrono::microseconds kSlowDelay = 5ms;
constexpr Duration kTimeToPrepare = 200ms;

}  // namespace

Trouble::Trouble(const SheafCluster& cluster, NetworkFaults* network, UsageMeter& usage,
                 std::vector<FaultSpec> faults, Time start)
    : cluster_(cluster), local_(*cluster.local()), network_(network), usage_(usage), start_(start) {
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
void Trouble::Dispatch(const std::vector<FaultSpec>& faults) {
  NameThread("trouble");
  KeepTimeExactly();
  for (const FaultSpec& fault : faults) {
    std::this_thread::sleep_until(DispatchTime(fault));
    running_.remove_if([](const auto& done) { return done.wait_for(0s) == std::future_status::ready; });
    running_.push_back(std::async(std::launch::async, [this, fault] {
      const Status status = fault.needs_network() ? PrepareAndApply(fault) : Apply(fault);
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
  const LocalClusterOptions& size = local_.options();
  for (const LocalProcess& process : local_.processes()) {
    const bool is_the_replica =
        process.shard == fault.shard % size.shards && process.replica == fault.replica % size.replicas;
    if ((fault.role == FaultRole::kShard && is_the_replica) ||
        (fault.role == FaultRole::kRouter && process.role == ProcessRole::kRouter) ||
        (fault.role == FaultRole::kControl && process.role == ProcessRole::kController)) {
      candidates.push_back(&victims_.at(process.name));
    }
  }
  if (candidates.empty()) return Error(Code::kNotFound, "the cluster has none");
  if (fault.role != FaultRole::kControl) return candidates[fault.replica % candidates.size()];

  // The leader that was killed is the one to restart, though it leads no more.
  for (Victim* controller : candidates) {
    const std::lock_guard lock(controller->mutex);
    if (fault.action == FaultAction::kRestart && controller->killed) return controller;
  }
  SHEAF_ASSIGN(const ClusterStatus status, cluster_.GetStatus());
  if (!victims_.contains(status.leader)) return Error(Code::kNotFound, "the leader is not a local process");
  return &victims_.at(status.leader);
}

// Diverts the victim's packets ahead of time, unharmed, so that the fault begins and ends on time. If the
// victim cannot be found yet, Apply() does that work or says why not.
Status Trouble::PrepareAndApply(const FaultSpec& fault) {
  const std::string name = Cat("preparation ", ++network_faults_);
  if (const Result<Victim*> victim = Choose(fault); victim.ok()) {
    if (const std::optional<pid_t> pid = local_.Pid((*victim)->process->name)) {
      std::ignore = network_->Add(name, {{.from = *pid}});
    }
  }
  KeepTimeExactly();
  std::this_thread::sleep_until(start_ + FromSeconds(fault.at_s));
  Status applied = Apply(fault);
  SHEAF_TRY(network_->Lift(name));
  return applied;
}

Status Trouble::Apply(const FaultSpec& fault) {
  SHEAF_ASSIGN(Victim* const victim, Choose(fault));
  const Time began = Now();
  const Duration length = FromSeconds(fault.for_ms / 1000);
  if (fault.action == FaultAction::kPause) {
    SHEAF_TRY(Pause(*victim, length));
  } else if (fault.needs_network()) {
    SHEAF_TRY(Disturb(*victim, fault, length));
  } else {
    SHEAF_TRY(Kill(*victim, fault.action == FaultAction::kWipe));
    if (fault.action == FaultAction::kWipe) finishing_.SleepUntil(Now() + length);
    if (fault.action != FaultAction::kKill) SHEAF_TRY(Revive(*victim));
  }
  const double took_ms = Seconds(Now() - began) * 1000;
  const std::lock_guard lock(mutex_);
  applied_.push_back({Seconds(began - start_), fault.for_ms > 0 ? took_ms : 0,
                      std::string(FaultActionName(fault.action)), victim->process->name});
  return {};
}

Status Trouble::Pause(Victim& victim, Duration length) {
  KeepTimeExactly();
  std::unique_lock lock(victim.mutex);
  if (victim.killed) return {};
  SHEAF_TRY(local_.Signal(victim.process->name, SIGSTOP));
  ++victim.pauses;
  lock.unlock();
  finishing_.SleepUntil(Now() + length);
  lock.lock();
  return --victim.pauses > 0 || victim.killed ? Status() : local_.Signal(victim.process->name, SIGCONT);
}

Status Trouble::Disturb(Victim& victim, const FaultSpec& fault, Duration length) {
  std::unique_lock lock(victim.mutex);
  if (victim.killed) return {};
  const std::optional<pid_t> pid = local_.Pid(victim.process->name);
  if (!pid) return Error(Code::kNotFound, victim.process->name, " is not running");
  const std::string name = Cat("fault ", ++network_faults_);
  const std::vector<PacketRule> slow = {{.from = *pid, .delay = kSlowDelay}};
  SHEAF_TRY(network_->Add(name, fault.action == FaultAction::kIsolate ? Isolation(*pid) : slow));
  lock.unlock();
  finishing_.SleepUntil(Now() + length);
  return network_->Lift(name);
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
  SHEAF_TRY(cluster_.Start(*victim.process));
  victim.killed = false;
  return {};
}

}  // namespace sheaf::bench
