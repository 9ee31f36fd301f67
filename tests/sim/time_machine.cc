#include "sim/time_machine.h"

#include "shard/restored_folder.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestGap = 8s;
constexpr Duration kLongestStart = 3s;
constexpr Duration kMostClockError = 24h * 365;
constexpr double kRestoreChance = 0.4;
constexpr double kClockChance = 0.25;

}  // namespace

template <class Process>
void TimeMachine::StartSoon(Process& process, const LifeHandle& starter) {
  simulator_.After(starter, simulator_.Between(0ms, kLongestStart), [&process] { process.Start(); });
}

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
  moment.highest_taken = world_.history.highest_taken();
  if (world_.checker.has_one_history()) moment.confirmed = world_.checker.last_confirmed();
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
  for (const auto& node : world_.nodes) {
    if (!takes_all && simulator_.Chance(0.4)) continue;
    PutBack(*node, moment());
    StartSoon(*node, life_);
  }
  for (const auto& controller : world_.controllers) {
    if (simulator_.Chance(0.2)) continue;
    controller->Kill();
    StartSoon(*controller, life_);
  }
  world_.etcd.DeliverDelayed();
  if (simulator_.Chance(0.9)) world_.etcd.Restore(simulator_.Chance(0.7) ? moment().etcd : KvRange());
  if (simulator_.Chance(kClockChance)) ChangeClocks();
}

Uid TimeMachine::BeginRestore() {
  for (const auto& node : world_.nodes) node->Kill(/*power_cut=*/false);
  for (const auto& controller : world_.controllers) controller->Kill();
  simulator_.RunFor(2 * Network::kMostLateness);
  world_.etcd.Restore({});
  for (const auto& controller : world_.controllers) controller->Start();
  world_.CallLeader(world_.outside, kInit, Encode(Init{.restore = true}), [this](const Result<Bytes>& reply) {
    if (!reply.ok()) simulator_.Fail("init --restore: ", reply.status());
    world_.FindLeader(world_.outside, [this](const std::string&, const ClusterStatus& status) {
      drawn_ = status.recovery.awaited_founding;
    });
  });
  world_.Await("init --restore", [&] { return drawn_.empty() ? "it has drawn no founding" : ""; });
  return drawn_;
}

void TimeMachine::RestoreWithStamps() {
  if (moments_.empty()) return;
  world_.ExpectLostHistories();
  const Moment& moment = simulator_.Pick(moments_);
  const Uid founding = BeginRestore();
  if (simulator_.Chance(kClockChance)) ChangeClocks();
  SimNode* left_out = simulator_.Chance(0.3) ? simulator_.Pick(world_.nodes).get() : nullptr;
  simulator_.Count(left_out != nullptr ? "stamped restores that left a node out" : "stamped restores");
  for (const auto& node : world_.nodes) {
    StartSoon(*node, world_.outside);
    if (node.get() == left_out) continue;
    PutBack(*node, moment);
    const Status stamped = StampFolder(node->disk(), founding).status();
    if (!stamped.ok() && stamped.code() != Code::kNotFound) simulator_.Fail("a stamp failed: ", stamped);
  }
  simulator_.RunFor(kLongestStart);
  const Catalog& catalog = world_.checker.newest();
  world_.Await("a stamped restore",
               [&] { return catalog.stamp.cluster == founding ? "" : "it has not ended"; });
  for (const VersionRecord& version : catalog.versions) {
    if (version.manifest.number > moment.highest_taken && version.manifest.number < catalog.resumed_at)
      simulator_.Fail("version ", version.manifest.number, " outlived a restore to before it");
  }
  if (left_out != nullptr) {
    left_out->Kill(/*power_cut=*/false);
    left_out->disk().Wipe();
  } else if (catalog.CurrentNumber(kDefaultModelName) < moment.confirmed) {
    simulator_.Fail("a restore lost version ", moment.confirmed, ", which was in the snapshots");
  }
}

void TimeMachine::ChangeClocks() {
  changed_clocks_ = true;
  const Duration error = simulator_.Between(0ms, kMostClockError);
  if (simulator_.Chance(0.3)) return simulator_.Pick(world_.nodes)->MoveClock(error);
  simulator_.Count("clocks set back");
  for (const auto& node : world_.nodes) node->MoveClock(-error);
}

}  // namespace sheaf::sim
