#include "sim/rival_run.h"

#include <algorithm>

#include "protocol/leader_notice.h"
#include "shard/restored_folder.h"
#include "sim/publisher.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestStart = 10s;
constexpr Duration kTrouble = 60s;
constexpr Duration kCheckInterval = 50ms;
constexpr Duration kLookInterval = 5s;
constexpr std::string_view kClonePrefix = "clone-";
constexpr const char* kCloneController = "clone-controller";

class RivalRun {
 protected:
  RivalRun(uint64_t seed, bool print) : world_(seed, print) { publisher_.Retire(); }

  void Publish(const std::string& goal) {
    publisher_.RebuildOnce();
    world_.Await(goal, [&] { return publisher_.idle() ? "" : "it has had no outcome"; });
    if (!publisher_.outcome().ok()) simulator_.Fail(goal, ": ", publisher_.outcome());
  }

  void PublishSome() {
    for (uint32_t left = 1 + simulator_.random().Below(3); left > 0; --left) {
      Publish("a publish with no faults");
      simulator_.RunFor(simulator_.Between(0ms, kLookInterval));
    }
  }

  void Repeat(Duration interval, const Simulator::Task& task) {
    simulator_.After(trouble_, interval, [=, this] {
      Repeat(interval, task);
      task();
    });
  }

  template <class Process>
  void StartSoon(Process& process) {
    simulator_.After(world_.outside, simulator_.Between(0ms, kLongestStart), [&process] { process.Start(); });
  }

  void Reboot(SimNode& node) {
    if (!node.running()) return;
    node.Kill(/*power_cut=*/true);
    StartSoon(node);
  }

  void Reboot(SimController& controller) {
    if (!controller.running()) return;
    controller.Kill();
    StartSoon(controller);
  }

  void StopAll() {
    for (const auto& node : world_.nodes) node->Kill(/*power_cut=*/false);
    for (const auto& controller : world_.controllers) controller->Kill();
  }

  RunResult End() {
    trouble_->alive = false;
    return {simulator_.failure(), simulator_.fingerprint(), simulator_.counts()};
  }

  World world_;
  Simulator& simulator_ = world_.simulator;
  Publisher publisher_{world_, "alpha"};
  LifeHandle trouble_ = NewLife("trouble");
};

class CloneRun : RivalRun {
 public:
  CloneRun(uint64_t seed, bool print) : RivalRun(seed, print) {}
  CloneRun(const CloneRun&) = delete;
  CloneRun& operator=(const CloneRun&) = delete;
  ~CloneRun() {
    controller_.Kill();
    simulator_.DropEvents();
  }

  RunResult Play() {
    PublishSome();
    if (!simulator_.failure().empty()) return End();
    const bool keeps_leader = simulator_.Chance(0.5);
    simulator_.Count(keeps_leader ? "clones beside a leader" : "clones beside outages");
    CopyDisks();
    if (simulator_.Chance(0.5)) PublishSome();
    if (!keeps_leader) StopAll();
    if (!keeps_leader && world_.checker.newest().witnesses.size() > 2) Wipe(*simulator_.Pick(world_.nodes));
    controller_.Start();
    for (const auto& node : clones_) StartSoon(*node);
    Repeat(kCheckInterval, [this] { Check(); });
    Repeat(1s, [this] { NotifySilent(); });
    Repeat(kLookInterval, [this] { AcceptLoss(); });
    if (!keeps_leader) {
      world_.Await("the clone", [&] { return has_led_ ? "" : "it has no proof"; });
      for (const auto& node : world_.nodes) StartSoon(*node);
      for (const auto& controller : world_.controllers) StartSoon(*controller);
    }
    Repeat(kLookInterval, [this, keeps_leader] { Strike(keeps_leader); });
    simulator_.RunFor(kTrouble);

    trouble_->alive = false;
    simulator_.RunFor(2 * kLongestStart);
    Publish("a publish beside the clone");
    Check();
    world_.checker.Audit();
    return End();
  }

 private:
  void Wipe(SimNode& node) {
    world_.checker.OnDestroying(node);
    node.disk().Wipe();
  }

  void CopyDisks() {
    const Catalog& catalog = world_.checker.newest();
    const SimNode* first = simulator_.Pick(world_.nodes).get();
    const double share = simulator_.random().Fraction();
    NodeOptions options{.cluster_name = catalog.cluster_name, .controllers = {kCloneController}};
    for (const auto& node : world_.nodes) {
      if (node.get() != first && !simulator_.Chance(share)) continue;
      options.self = {.info = {node->name(), Cat(kClonePrefix, node->address()), node->zone()},
                      .machine = Cat(kClonePrefix, node->name())};
      options.seeds.push_back(options.self.info.address);
      clones_.push_back(
          std::make_unique<SimNode>(simulator_, world_.network, options, [](const Catalog&) {}));
      clones_.back()->disk().CopyFrom(node->disk());
    }
    if (simulator_.Chance(0.5)) world_.other_etcd.Restore(world_.etcd.Backup());
    controller_.on_written = [this](const Catalog& written) { has_led_ |= !written.stamp.cluster.empty(); };
  }

  Result<ClusterStatus> CloneStatus() const {
    if (controller_.leader() == nullptr) return Status(Code::kUnavailable, "no controller leads");
    return controller_.leader()->GetStatus();
  }

  void Call(const std::string& address, uint16_t type, const Bytes& request) {
    world_.network.Call(world_.outside, address, type, request, kLookInterval, [](const Result<Bytes>&) {});
  }

  // As ControllerService does.
  void NotifySilent() {
    const Result<ClusterStatus> status = CloneStatus();
    if (!status.ok()) return;
    const Bytes notice = Encode(controller_.leader()->NoticeFrom(kCloneController));
    for (const NodeStatus& node : status->nodes) {
      if (!node.up) Call(node.node.info.address, kLeaderNotice, notice);
    }
  }

  void AcceptLoss() {
    const Result<ClusterStatus> status = CloneStatus();
    if (!status.ok() || !std::ranges::all_of(clones_, &SimNode::running)) return;
    if (!status->recovery.awaited.empty())
      Call(kCloneController, kRecover, Encode(Recover{.accept_loss = status->recovery.awaited}));
  }

  void Strike(bool keeps_leader) {
    if (simulator_.Chance(0.3)) Reboot(controller_);
    const double share = simulator_.random().Fraction();
    for (const auto& node : world_.nodes) {
      if (simulator_.Chance(share / 2)) Reboot(*node);
    }
    if (keeps_leader || simulator_.Chance(0.5)) return;
    for (const auto& controller : world_.controllers) Reboot(*controller);
  }

  void Check() {
    for (const auto& node : world_.nodes) {
      if (!node->running()) continue;
      for (const auto& [name, member] : node->catalogs().known().members) {
        if (member.node.info.address.starts_with(kClonePrefix))
          return simulator_.Fail(node->name(), " has taken a catalog of the clone");
      }
    }
  }

  SimController controller_{simulator_,
                            world_.network,
                            world_.other_etcd,
                            {.name = kCloneController, .cluster_name = Shape().cluster_name}};
  std::vector<std::unique_ptr<SimNode>> clones_;
  bool has_led_ = false;
};

class LeftOutRun : RivalRun {
 public:
  LeftOutRun(uint64_t seed, bool print) : RivalRun(seed, print) {}

  RunResult Play() {
    PublishSome();
    if (!simulator_.failure().empty()) return End();
    std::map<std::string, MemoryEnv> snapshots;
    const std::string first = simulator_.Pick(world_.checker.newest().witnesses).name;
    const double share = simulator_.random().Fraction();
    for (const auto& node : world_.nodes) {
      if (node->name() == first || simulator_.Chance(share)) snapshots[node->name()].CopyFrom(node->disk());
    }
    if (2 * snapshots.size() < world_.nodes.size()) simulator_.Count("restores that left most nodes out");
    PublishSome();

    Restore(snapshots);
    Repeat(kLookInterval, [this] { AcceptLoss(); });
    AwaitRestoredCluster("a stamped restore");
    simulator_.RunFor(simulator_.Between(kLookInterval, kLongestStart));
    Repeat(kCheckInterval, [this] { Check(); });

    // The restored nodes must be there to speak, and the others may all be quicker to.
    for (const auto& controller : world_.controllers) Reboot(*controller);
    world_.etcd.Restore({});
    for (const auto& node : world_.nodes) {
      if (simulator_.Chance(0.5)) continue;
      node->Kill(/*power_cut=*/true);
      node->Start();
    }
    simulator_.RunFor(kTrouble);
    AwaitRestoredCluster("the loss of etcd");
    return End();
  }

 private:
  void Restore(std::map<std::string, MemoryEnv>& snapshots) {
    world_.ExpectLostHistories();
    StopAll();
    simulator_.RunFor(2 * Network::kMostLateness);
    world_.etcd.Restore({});
    for (const auto& controller : world_.controllers) controller->Start();
    world_.CallLeader(world_.outside, kInit, Encode(Init{.restore = true}), [](const Result<Bytes>&) {});
    world_.Await("init --restore", [&] {
      if (const Result<ClusterStatus> status = world_.GetStatus(); status.ok())
        founding_ = status->recovery.awaited_founding;
      return founding_.empty() ? "it has drawn no founding" : "";
    });
    simulator_.RunFor(kLookInterval);
    for (const auto& node : world_.nodes) {
      StartSoon(*node);
      const auto snapshot = snapshots.find(node->name());
      if (snapshot == snapshots.end()) continue;
      world_.checker.OnDestroying(*node);
      node->disk().CopyFrom(snapshot->second);
      if (const Status stamped = StampFolder(node->disk(), founding_).status(); !stamped.ok())
        simulator_.Fail("a stamp failed: ", stamped);
    }
    simulator_.RunFor(kLongestStart);
  }

  void AcceptLoss() {
    const Result<ClusterStatus> status = world_.GetStatus();
    if (!status.ok() || status->recovery.awaited.empty() || has_ended_) return;
    world_.CallLeader(trouble_, kRecover, Encode(Recover{.accept_loss = status->recovery.awaited}),
                      [](const Result<Bytes>&) {});
  }

  void AwaitRestoredCluster(const std::string& goal) {
    world_.Await(goal, [&] {
      const auto saved = CatalogStore::Peek(world_.etcd);
      return saved.ok() && *saved && (*saved)->stamp.cluster == founding_ ? "" : "no leader has proof";
    });
    has_ended_ = true;
  }

  void Check() {
    if (world_.checker.newest().stamp.cluster != founding_)
      simulator_.Fail("the nodes that were left out have undone the restore");
  }

  Uid founding_;
  bool has_ended_ = false;
};

}  // namespace

RunResult SimulateClone(uint64_t seed, bool print) { return CloneRun(seed, print).Play(); }
RunResult SimulateLeftOutNodes(uint64_t seed, bool print) { return LeftOutRun(seed, print).Play(); }

}  // namespace sheaf::sim
