#include "sim/time_machine.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestGap = 8s;
constexpr Duration kLongestStart = 3s;
constexpr Duration kMostClockError = 24h * 365;
constexpr double kRestoreChance = 0.4;
constexpr double kClockChance = 0.25;

}  // namespace

void TimeMachine::Start() {
  simulator_.After(life_, simulator_.Between(0ms, kLongestGap), [this] {
    !moments_.empty() && simulator_.Chance(kRestoreChance) ? Restore() : TakeSnapshot();
    Start();
  });
}

void TimeMachine::TakeSnapshot() {
  if (world_.checker.newest().stamp.cluster.empty()) return;
  simulator_.Trace("time machine: takes snapshot ", moments_.size());
  Moment& moment = moments_.emplace_back();
  moment.etcd = world_.etcd.Backup();
  for (const auto& node : world_.nodes) {
    MemoryEnv& copy = moment.disks[node->name()];
    if (!world_.checker.IsForeign(node->name())) copy.CopyFrom(node->disk());
  }
}

void TimeMachine::PutBack(SimNode& node, const Moment& moment) {
  node.Kill(/*power_cut=*/false);
  if (world_.checker.IsForeign(node.name())) return;
  world_.checker.OnDestroying(node);
  node.disk().CopyFrom(moment.disks.at(node.name()));
  simulator_.Trace("time machine: ", node.name(), " is back at version ",
                   node.CatalogOnDisk().stamp.published);
}

void TimeMachine::Restore() {
  const bool takes_all = simulator_.Chance(0.5);
  const bool mixes_moments = simulator_.Chance(0.3);
  simulator_.Count(Cat("restores of ", takes_all ? "all" : "some", " disks", mixes_moments ? ", mixed" : ""));
  world_.ExpectLostHistories();
  const Moment& chosen = simulator_.Pick(moments_);
  const auto moment = [&]() -> const Moment& { return mixes_moments ? simulator_.Pick(moments_) : chosen; };
  const auto start_later = [&](auto& process) {
    simulator_.After(life_, simulator_.Between(0ms, kLongestStart), [&process] { process.Start(); });
  };
  for (const auto& node : world_.nodes) {
    if (!takes_all && simulator_.Chance(0.4)) continue;
    PutBack(*node, moment());
    start_later(*node);
  }
  for (const auto& controller : world_.controllers) {
    if (simulator_.Chance(0.2)) continue;
    controller->Kill();
    start_later(*controller);
  }
  world_.etcd.DeliverDelayed();
  if (simulator_.Chance(0.9)) world_.etcd.Restore(simulator_.Chance(0.7) ? moment().etcd : KvRange());
  if (simulator_.Chance(kClockChance)) ChangeClocks();
}

void TimeMachine::ChangeClocks() {
  changed_clocks_ = true;
  const Duration error = simulator_.Between(0ms, kMostClockError);
  if (simulator_.Chance(0.3)) return simulator_.Pick(world_.nodes)->MoveClock(error);
  simulator_.Count("clocks set back");
  for (const auto& node : world_.nodes) node->MoveClock(-error);
}

}  // namespace sheaf::sim
