#include "sim/nemesis.h"

#include <algorithm>
#include <array>

#include "sim/commander.h"

namespace sheaf::sim {
namespace {

constexpr double kFaultInUseChance = 0.4;
constexpr double kEtcdLossRunChance = 0.5;
constexpr double kLongOutageChance = 0.25;
constexpr Duration kShortOutage = 2s;
constexpr Duration kLongOutage = 15s;
// Longer than a report can be late, so that nothing is released on the word of a disk that is already gone.
constexpr Duration kLeastGapBetweenDestructions = 5s;
constexpr std::array<double, 4> kAmbushChances = {0, 0.05, 0.15, 0.4};
constexpr Duration kAmbushDelay = 10ms;
constexpr double kStaleShare = 0.4;
constexpr uint32_t kMostFreeBytes = 3000;
// The least is enough for two versions of each model, and a further one. Only the most has room for the rows
// that rebuilds claim.
constexpr uint64_t kLeastMemoryLimit = 64 << 10;
constexpr uint32_t kMostMemoryDoublings = 10;
constexpr std::array<double, 4> kMessageFaultRates = {0, 0, 0.005, 0.04};

}  // namespace

Nemesis::Nemesis(World& world, bool old_disk_meets_lost_etcd)
    : world_(world), simulator_(world.simulator), mean_gap_(simulator_.Between(300ms, 3s)) {
  faults_ = {{"node killed", &Nemesis::KillNode},
             {"node killed while writing", &Nemesis::KillNodeWhileWriting},
             {"all power cut", &Nemesis::CutAllPower},
             {"node paused", &Nemesis::PauseNode},
             {"addresses swapped", &Nemesis::SwapAddresses},
             {"controller killed", &Nemesis::KillController},
             {"controller paused", &Nemesis::PauseController},
             {"all controllers killed", &Nemesis::KillAllControllers},
             {"process isolated", &Nemesis::Isolate},
             {"link cut", &Nemesis::CutLink},
             {"syncs fail", &Nemesis::FailSyncs},
             {"disk full", &Nemesis::FillDisk},
             {"all disks full", &Nemesis::FillAllDisks},
             {"node drained", &Nemesis::DrainNode},
             {"etcd stalled", &Nemesis::StallEtcd},
             {"etcd commit misplaced", &Nemesis::MisplaceCommit},
             {"disk wiped", &Nemesis::WipeDisk},
             {"foreign disk", &Nemesis::PlantStrangeDisk},
             {"disk rot", &Nemesis::RotDisk}};
  if (simulator_.Chance(kEtcdLossRunChance)) {
    faults_.insert(faults_.end(), {{"etcd lost", &Nemesis::LoseEtcd},
                                   {"etcd restored", &Nemesis::RestoreEtcd},
                                   {"leader and etcd lost", &Nemesis::LoseLeaderAndEtcd},
                                   {"two etcds", &Nemesis::ForkEtcd},
                                   {"only stale nodes left", &Nemesis::StrandTheStale}});
  } else {
    faults_.push_back({"old disk", &Nemesis::RestoreOldDisk});
  }
  const Fault certain = simulator_.Pick(faults_);
  std::erase_if(faults_, [&](const Fault&) { return !simulator_.Chance(kFaultInUseChance); });
  faults_.push_back(certain);
  // A save is lost if etcd and every witness that had it forget it, so these runs destroy only one node's
  // disk.
  if (old_disk_meets_lost_etcd) {
    only_victim_ = &AnyNode();
    faults_.insert(faults_.end(), {{"etcd lost", &Nemesis::LoseEtcd},
                                   {"old disk", &Nemesis::RestoreOldDisk},
                                   {"old disk and etcd lost", &Nemesis::OutvoteWithOldDisk}});
  }
}

void Nemesis::AddReadErrors() {
  faults_.insert(faults_.end(), {{"reads fail", &Nemesis::FailReads},
                                 {"reads fail at a start", &Nemesis::FailReadsAtAStart},
                                 {"all reads fail at a start", &Nemesis::FailAllReadsAtAStart}});
}

void Nemesis::AddMemoryLimits() {
  memory_limit_ = kLeastMemoryLimit << simulator_.random().Below(kMostMemoryDoublings + 1);
  for (const auto& node : world_.nodes) Restart(*node, memory_limit_);
  faults_.push_back({"memory short", &Nemesis::ShortenMemory});
}

void Nemesis::Restart(SimNode& node, uint64_t memory_limit) {
  if (node.memory_limit() == memory_limit) return;
  node.set_memory_limit(memory_limit);
  if (!node.running()) return;
  node.Kill(false);
  node.Start();
}

void Nemesis::Start() {
  world_.network.set_weather({.loss = simulator_.Pick(kMessageFaultRates),
                              .lateness = simulator_.Pick(kMessageFaultRates),
                              .repetition = simulator_.Pick(kMessageFaultRates)});
  StrikeNowAndThen();
  world_.on_news = [this, chance = simulator_.Pick(kAmbushChances)] {
    while (simulator_.Chance(chance))
      simulator_.After(life_, simulator_.Between(0ms, kAmbushDelay), [this] { Strike(); });
  };
}

void Nemesis::Stop() {
  simulator_.Trace("nemesis: stops");
  life_->alive = false;
  world_.network.set_weather({});
  world_.network.MendAll();
  world_.etcd.SetAvailable(true);
  world_.etcd.DeliverDelayed();
  if (etcd_forked_) {
    for (const auto& controller : world_.controllers) {
      controller->Kill();
      controller->UseEtcd(world_.etcd);
    }
  }
  RemoveStrangeDisk();
  for (const auto& node : world_.nodes) {
    node->Reprieve();
    node->disk().FailSyncs(false);
    node->disk().FailReadsAfter(std::nullopt);
    node->disk().SetCapacity(std::nullopt);
    Restart(*node, memory_limit_);
  }
}

void Nemesis::StrikeNowAndThen() {
  simulator_.After(life_, simulator_.Between(0ms, 2 * mean_gap_), [this] {
    Strike();
    StrikeNowAndThen();
  });
}

void Nemesis::Strike() {
  const Fault& fault = simulator_.Pick(faults_);
  simulator_.Trace("nemesis: ", fault.name);
  simulator_.Count(Cat("faults: ", fault.name));
  (this->*fault.inject)();
}

Duration Nemesis::Outage() {
  return simulator_.Between(0ms, simulator_.Chance(kLongOutageChance) ? kLongOutage : kShortOutage);
}

void Nemesis::Later(Simulator::Task undo) { simulator_.After(life_, Outage(), std::move(undo)); }

SimNode& Nemesis::AnyNode() { return *simulator_.Pick(world_.nodes); }

SimController& Nemesis::LeaderOrAny() {
  for (const auto& controller : world_.controllers) {
    if (controller->leader() != nullptr) return *controller;
  }
  return *simulator_.Pick(world_.controllers);
}

std::string Nemesis::AnyProcess() { return simulator_.Chance(0.3) ? LeaderOrAny().name() : AnyNode().name(); }

void Nemesis::KillNode() {
  SimNode& node = AnyNode();
  node.Kill(simulator_.Chance(0.5));
  Later([&node] { node.Start(); });
}

void Nemesis::KillNodeWhileWriting() {
  SimNode& node = AnyNode();
  node.KillWhileWriting(simulator_.Chance(0.5));
  simulator_.After(life_, kShortOutage + Outage(), [&node] {
    node.Reprieve();
    node.Start();
  });
}

void Nemesis::CutAllPower() {
  KillAllControllers();
  for (const auto& node : world_.nodes) {
    node->Kill(true);
    simulator_.After(life_, simulator_.Between(0ms, kShortOutage), [&node] { node->Start(); });
  }
}

void Nemesis::PauseNode() {
  Life& life = AnyNode().life();
  life.paused_until = std::max(life.paused_until, simulator_.now() + Outage());
  simulator_.Trace(life.name, ": paused for ", Seconds(life.paused_until - simulator_.now()));
}

void Nemesis::SwapAddresses() {
  SimNode& first = AnyNode();
  SimNode& second = AnyNode();
  const std::string address = first.address();
  for (SimNode* node : {&first, &second}) {
    node->Kill(false);
    Later([node] { node->Start(); });
  }
  first.set_address(second.address());
  second.set_address(address);
  moved_nodes_ = true;
}

void Nemesis::KillController() {
  SimController& controller = LeaderOrAny();
  controller.Kill();
  Later([&controller] { controller.Start(); });
}

void Nemesis::PauseController() {
  Life& life = LeaderOrAny().life();
  life.paused_until = std::max(life.paused_until, simulator_.now() + kShortOutage + Outage());
  simulator_.Trace(life.name, ": paused for ", Seconds(life.paused_until - simulator_.now()));
}

void Nemesis::KillAllControllers() {
  for (const auto& controller : world_.controllers) {
    controller->Kill();
    Later([&controller] { controller->Start(); });
  }
}

void Nemesis::Isolate() {
  const std::string name = AnyProcess();
  const std::array<std::pair<std::string, std::string>, 2> directions = {{{name, "*"}, {"*", name}}};
  const uint32_t spared = simulator_.random().Below(4);
  const Duration outage = Outage();
  for (uint32_t i = 0; i < directions.size(); ++i) {
    if (i == spared) continue;
    const auto& cut = directions[i];
    simulator_.Trace("nemesis: cuts ", cut.first, " -> ", cut.second, " for ", Seconds(outage));
    world_.network.Cut(cut.first, cut.second);
    simulator_.After(life_, outage, [this, cut] { world_.network.Mend(cut.first, cut.second); });
  }
}

void Nemesis::CutLink() {
  const std::string from = AnyProcess();
  const std::string to = simulator_.Chance(0.2) ? kEtcdName : AnyProcess();
  simulator_.Trace("nemesis: cuts ", from, " -> ", to);
  world_.network.Cut(from, to);
  Later([this, from, to] { world_.network.Mend(from, to); });
}

void Nemesis::FailSyncs() {
  SimNode& node = AnyNode();
  if (!node.running()) return;
  node.disk().FailSyncs(true);
  Later([&node] { node.disk().FailSyncs(false); });
}

void Nemesis::FailReadsOf(SimNode& node) {
  constexpr uint32_t kMostSparedReads = 12;
  node.disk().FailReadsAfter(simulator_.Chance(0.5) ? 0 : simulator_.random().Below(kMostSparedReads));
  Later([&node] { node.disk().FailReadsAfter(std::nullopt); });
}

void Nemesis::FailReads() { FailReadsOf(AnyNode()); }

void Nemesis::FailReadsAtAStart() {
  SimNode& node = AnyNode();
  node.Kill(simulator_.Chance(0.5));
  FailReadsOf(node);
  node.Start();
}

void Nemesis::FailAllReadsAtAStart() {
  CutAllPower();
  for (const auto& node : world_.nodes) FailReadsOf(*node);
}

void Nemesis::FillDisk() {
  MemoryEnv& disk = AnyNode().disk();
  disk.SetCapacity(disk.TotalBytes() + simulator_.random().Below(kMostFreeBytes));
  Later([&disk] { disk.SetCapacity(std::nullopt); });
}

void Nemesis::FillAllDisks() {
  for (const auto& node : world_.nodes) node->disk().SetCapacity(node->disk().TotalBytes());
  Later([this] {
    for (const auto& node : world_.nodes) node->disk().SetCapacity(std::nullopt);
  });
}

void Nemesis::ShortenMemory() {
  SimNode& node = AnyNode();
  Restart(node, 1 + simulator_.random().Below(kLeastMemoryLimit / 2));
  Later([this, &node] { Restart(node, memory_limit_); });
}

void Nemesis::DrainNode() {
  const std::string name = AnyNode().name();
  const auto change = [this, name](NodeAction action) {
    Command(world_, life_, ChangeNode{name, action}, [](const Status&) {});
  };
  change(NodeAction::kDrain);
  Later([change] { change(NodeAction::kUndrain); });
}

void Nemesis::StallEtcd() {
  world_.etcd.SetAvailable(false);
  Later([this] { world_.etcd.SetAvailable(true); });
}

void Nemesis::MisplaceCommit() {
  using enum FakeKvStore::CommitFault;
  constexpr uint32_t kMostSparedCommits = 4;
  constexpr std::array kFaults = {kRefuse, kLoseRequest, kLoseReply, kDelay};
  // The leader then stops in the middle of a save.
  const size_t spared = world_.stages_saves ? simulator_.random().Below(kMostSparedCommits + 1) : 0;
  world_.etcd.InjectCommitFault(simulator_.Pick(kFaults), spared);
  Later([this] { world_.etcd.DeliverDelayed(); });
}

void Nemesis::LoseEtcd() {
  world_.etcd.DeliverDelayed();
  world_.etcd.Restore({});
}

void Nemesis::RestoreEtcd() {
  if (etcd_backup_) {
    world_.etcd.DeliverDelayed();
    world_.etcd.Restore(*etcd_backup_);
  }
  if (!etcd_backup_ || simulator_.Chance(0.5)) Later([this] { etcd_backup_ = world_.etcd.Backup(); });
}

void Nemesis::LoseLeaderAndEtcd() {
  KillController();
  simulator_.Chance(0.5) ? LoseEtcd() : RestoreEtcd();
}

// One controller leads from an etcd of its own, beside whichever the others elect.
void Nemesis::ForkEtcd() {
  if (std::exchange(etcd_forked_, true)) return;
  SimController& controller = *simulator_.Pick(world_.controllers);
  const auto move_to = [&controller](KvStore& etcd) {
    controller.Kill();
    controller.UseEtcd(etcd);
    controller.Start();
  };
  world_.other_etcd.Restore(etcd_backup_.value_or(KvRange()));
  move_to(world_.other_etcd);
  simulator_.After(life_, kShortOutage + Outage(), [this, move_to] {
    move_to(world_.etcd);
    etcd_forked_ = false;
  });
}

// Some nodes are away for long enough to lose their seats. Then they are the only ones that a new leader
// hears, and etcd knows no better.
void Nemesis::StrandTheStale() {
  std::vector<SimNode*> stale;
  std::vector<SimNode*> others;
  for (const auto& node : world_.nodes)
    (simulator_.Chance(kStaleShare) ? stale : others).push_back(node.get());
  for (SimNode* node : stale) node->Kill(false);
  const KvRange etcd = simulator_.Chance(0.5) ? world_.etcd.Backup() : KvRange();
  simulator_.After(life_, simulator_.Between(0ms, kLongOutage), [=, this] {
    for (SimNode* node : others) {
      node->Kill(simulator_.Chance(0.5));
      simulator_.After(life_, kShortOutage + Outage(), [node] { node->Start(); });
    }
    KillController();
    world_.etcd.DeliverDelayed();
    world_.etcd.Restore(etcd);
    for (SimNode* node : stale) node->Start();
  });
}

// Half of the witnesses miss a few saves. Then they and a node whose disk goes back to before those are all
// that a leader hears, and etcd is empty or as old as that disk.
void Nemesis::OutvoteWithOldDisk() {
  if (only_victim_ == stranger_) return;
  const auto backup = std::make_shared<MemoryEnv>();
  backup->CopyFrom(only_victim_->disk());
  const bool erases = simulator_.Chance(0.5);
  const KvRange etcd = erases ? KvRange() : world_.etcd.Backup();
  std::vector<SimNode*> stale;
  std::vector<SimNode*> others;
  const std::vector<WitnessId>& witnesses = world_.checker.newest().witnesses;
  for (const auto& node : world_.nodes) {
    const bool is_witness = std::ranges::count(witnesses, node->name(), &WitnessId::name) > 0;
    if (node.get() != only_victim_)
      (is_witness && stale.size() < witnesses.size() / 2 ? stale : others).push_back(node.get());
  }
  for (SimNode* node : stale) node->Kill(false);
  simulator_.After(life_, kShortOutage + Outage(), [=, this] {
    if (only_victim_ != stranger_ && StopVictim() != nullptr) {
      simulator_.Count(erases ? "old disks beside an erased etcd" : "old disks beside as old an etcd");
      only_victim_->disk().CopyFrom(*backup);
      for (SimNode* node : others) {
        node->Kill(false);
        simulator_.After(life_, (2 * kShortOutage) + Outage(), [node] { node->Start(); });
      }
      KillController();
      world_.etcd.DeliverDelayed();
      world_.etcd.Restore(etcd);
      only_victim_->Start();
    }
    for (SimNode* node : stale) node->Start();
  });
}

void Nemesis::PlantStrangeDisk() {
  if (stranger_ != nullptr) return;
  stranger_ = StopVictim();
  if (stranger_ == nullptr) return;
  if (!strange_disk_) strange_disk_.emplace(simulator_.random().Next(), "strange");
  stranger_->disk().CopyFrom(strange_disk_->disk());
  world_.checker.SetForeign(stranger_->name(), true);
  simulator_.After(life_, kShortOutage + Outage(), [this] {
    SimNode* node = stranger_;
    RemoveStrangeDisk();
    node->Start();
  });
}

void Nemesis::RemoveStrangeDisk() {
  SimNode* node = std::exchange(stranger_, nullptr);
  if (node == nullptr) return;
  if (node->running() && node->agent().Ready().ok())
    simulator_.Fail(node->name(), " is ready on a foreign disk");
  node->Kill(false);
  node->disk().FailReadsAfter(std::nullopt);
  if (!strange_disk_->Matches(node->disk())) simulator_.Fail(node->name(), " changed another cluster's disk");
  node->disk().Wipe();
  world_.checker.SetForeign(node->name(), false);
}

SimNode* Nemesis::StopVictim() {
  SimNode& node = only_victim_ != nullptr ? *only_victim_ : AnyNode();
  if (simulator_.now() - destroyed_at_ < kLeastGapBetweenDestructions || !world_.checker.MayDestroy(node))
    return nullptr;
  destroyed_at_ = simulator_.now();
  simulator_.Count("disks destroyed");
  world_.checker.OnDestroying(node);
  node.Kill(false);
  Later([&node] { node.Start(); });
  return &node;
}

void Nemesis::WipeDisk() {
  if (SimNode* node = StopVictim()) node->disk().Wipe();
}

void Nemesis::RestoreOldDisk() {
  for (const auto& node : world_.nodes) {
    if (node.get() != stranger_ && !disk_backups_.contains(node->name()))
      disk_backups_[node->name()].CopyFrom(node->disk());
  }
  if (SimNode* node = StopVictim()) {
    node->disk().CopyFrom(disk_backups_[node->name()]);
    disk_backups_.erase(node->name());
  }
}

void Nemesis::RotDisk() {
  SimNode* node = StopVictim();
  if (node == nullptr) return;
  MemoryEnv& disk = node->disk();
  const std::vector<std::string> files = *disk.List();
  if (files.empty()) return;
  const std::string& file = simulator_.Pick(files);
  const uint32_t place = simulator_.random().Below(kMostFreeBytes);
  simulator_.Trace("nemesis: damages ", file);
  simulator_.Chance(0.5) ? disk.Corrupt(file, place) : disk.Truncate(file, place);
}

}  // namespace sheaf::sim
