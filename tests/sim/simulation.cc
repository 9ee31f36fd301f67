#include "sim/simulation.h"

#include <algorithm>
#include <deque>

#include "shard/duty.h"
#include "sim/administrator.h"
#include "sim/curator.h"
#include "sim/nemesis.h"
#include "sim/publisher.h"
#include "sim/reader.h"

namespace sheaf::sim {
namespace {

constexpr Duration kShortestTrouble = 5s;
constexpr Duration kLongestTrouble = 50s;
constexpr Duration kAuditInterval = 2s;
constexpr double kBlackoutChance = 0.5;
constexpr double kBystanderChance = 0.3;
constexpr Duration kRecoveryLimit = 90s;
constexpr size_t kMostFilesBesideSegments = 6;

class Run {
 public:
  Run(uint64_t seed, bool print)
      : rolls_out_(seed >= kFirstRolloutSeed),
        world_(seed, print),
        nemesis_(world_, seed >= kFirstOldDiskSeed && seed < kFirstReadErrorSeed) {
    if (seed >= kFirstReadErrorSeed) nemesis_.AddReadErrors();
    for (const char* model : std::span(kModels).first(rolls_out_ ? kModels.size() : 1))
      readers_.emplace_back(world_, model);
  }

  RunResult Play() {
    for (Publisher& publisher : publishers_) publisher.Start();
    for (Reader& reader : readers_) reader.Start();
    if (rolls_out_) curator_.Start();
    nemesis_.Start();
    Audit();
    simulator_.RunFor(simulator_.Between(kShortestTrouble, kLongestTrouble));
    nemesis_.Stop();
    curator_.CleanUp();
    for (Publisher& publisher : publishers_) publisher.Retire();

    // Without a controller, nobody learns of a node's new address.
    if (simulator_.Chance(kBlackoutChance) && !nemesis_.moved_nodes()) Blackout();
    Converge();
    world_.checker.Audit();
    return {simulator_.failure(), simulator_.fingerprint(), simulator_.counts()};
  }

 private:
  void Audit() {
    world_.checker.Audit();
    simulator_.After(world_.outside, kAuditInterval, [this] { Audit(); });
  }

  // `lack` says what is still wrong, or nothing.
  void Await(const std::string& goal, const std::function<std::string()>& lack) {
    if (!simulator_.RunUntil(kRecoveryLimit, [&] { return lack().empty(); }))
      simulator_.Fail(goal, ": ", lack());
  }

  // Every machine loses power. One holder of each shard and a few bystanders come back, one of them with an
  // empty disk, and with no controller they must serve everything.
  void Blackout() {
    simulator_.Trace("blackout");
    for (const auto& controller : world_.controllers) controller->Kill();
    Catalog best;
    SimNode* witness = nullptr;
    for (const auto& node : world_.nodes) {
      node->Kill(true);
      if (Catalog catalog = node->CatalogOnDisk(); Supersedes(catalog.stamp, best.stamp)) {
        best = std::move(catalog);
        witness = node.get();
      }
    }
    if (best.versions.empty()) return;
    simulator_.Count("blackouts");
    witness->Start();
    for (const VersionRecord& version : best.versions) StartOneHolderOfEachShard(version);
    for (const auto& node : world_.nodes) {
      if (node->running() || !simulator_.Chance(kBystanderChance)) continue;
      if (std::exchange(may_wipe_, false) && world_.checker.MayDestroy(*node)) {
        world_.checker.OnDestroying(*node);
        node->disk().Wipe();
      }
      node->Start();
    }
    Await("with no controller", [&] { return FindUnservedDuty(best.stamp.published); });
  }

  void StartOneHolderOfEachShard(const VersionRecord& version) {
    if (world_.checker.IsDiscarded(version.manifest.identity)) return;
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      std::vector<SimNode*> holders;
      for (const auto& node : world_.nodes) {
        if (Lists(version.holders[shard], node->name()) &&
            node->CopiesOnDisk().contains({version.manifest.identity, shard})) {
          holders.push_back(node.get());
        }
      }
      if (holders.empty())
        return simulator_.Fail("no holder has shard ", shard, " of version ", version.manifest.number);
      if (std::ranges::none_of(holders, &SimNode::running)) simulator_.Pick(holders)->Start();
    }
  }

  // Reads all that each running node should hold.
  std::string FindUnservedDuty(uint64_t published) {
    for (const auto& node : world_.nodes) {
      if (!node->running()) continue;
      const NodeAgent& agent = node->agent();
      if (agent.catalog().stamp.published < published)
        return Cat(node->name(), " has not heard of version ", published);
      for (const Duty& duty : ListDuties(agent.catalog(), node->name())) {
        if (duty.draft != nullptr || world_.checker.IsDiscarded(duty.key.version)) continue;
        const Probe probe = Probe::For(duty.record->manifest, duty.key.shard);
        const Result<Bytes> reply = agent.read_path().Answer(probe.call);
        if (!reply.ok()) return Cat(node->name(), " gives ", reply.status());
        world_.checker.OnReply(probe, *reply);
      }
    }
    return "";
  }

  void Converge() {
    simulator_.Trace("everything restarts");
    for (const auto& controller : world_.controllers) controller->Start();
    for (const auto& node : world_.nodes) node->Start();
    administrator_.Start();
    Await("after the faults", [&] { return FindUnfinishedWork(); });
    publishers_.front().PublishOnce();
    Await("after a last publish", [&] { return FindUnfinishedWork(); });
    if (const Status& outcome = publishers_.front().outcome(); !outcome.ok()) {
      simulator_.Fail("a publish on the healed cluster failed: ", outcome);
    }
    Await("at rest", [&] { return FindLeftovers(); });
  }

  std::string FindUnfinishedWork() {
    const Result<ClusterStatus> status = world_.GetStatus();
    if (!status.ok()) return status.status().ToString();
    if (status->cluster != world_.checker.newest().stamp.cluster)
      return "the leader and the nodes are of different clusters";
    if (!status->recovery.other_histories.empty()) return "there is another history";
    if (!status->recovery.awaited.empty())
      return Cat("the leader awaits ", JoinNames(status->recovery.awaited));
    if (!std::ranges::all_of(publishers_, &Publisher::idle)) return "a publisher has had no outcome";
    if (!status->drafts.empty()) return Cat("a draft is open: ", status->drafts.front().detail);
    for (const NodeStatus& node : status->nodes) {
      if (!node.up) return Cat("the leader does not hear ", node.node.info.name);
      if (node.missing_copies > 0) return Cat(node.node.info.name, " is behind: ", node.problem);
    }
    if (status->under_replicated > 0) return Cat(status->under_replicated, " shards are under-replicated");
    for (const auto& node : world_.nodes) {
      if (const Status ready = node->agent().Ready(); !ready.ok())
        return Cat(node->name(), " is ", ready.message());
    }
    for (const Reader& reader : readers_) {
      const uint64_t current = rolls_out_ ? world_.checker.newest().CurrentNumber(reader.view().model)
                                          : world_.checker.last_number();
      if (reader.view().newest_number() != current) return "a reader is stuck at an old version";
    }
    return FindUnservedDuty(world_.checker.last_number());
  }

  std::string FindLeftovers() {
    const Catalog& catalog = world_.checker.newest();
    if (catalog.versions.size() > 2 * catalog.CurrentVersions().size()) return "old versions are not retired";
    for (const auto& node : world_.nodes) {
      std::set<CopyKey> extra = node->CopiesOnDisk();
      if (extra.empty() && node->disk().List()->size() > kMostFilesBesideSegments)
        return Cat(node->name(), " keeps files");
      for (const Duty& duty : ListDuties(catalog, node->name())) {
        if (!Lists(catalog.replicas[duty.key.shard], node->name()))
          return Cat(node->name(), " keeps a parked copy");
        if (extra.erase(duty.key) == 0) return Cat(node->name(), " lacks ", duty.key, " on its disk");
      }
      if (!extra.empty()) return Cat(node->name(), " keeps ", *extra.begin());
    }
    return "";
  }

  const bool rolls_out_;
  World world_;
  Simulator& simulator_ = world_.simulator;
  Nemesis nemesis_;
  std::array<Publisher, 2> publishers_ = {Publisher(world_, "alpha", rolls_out_),
                                          Publisher(world_, "beta", rolls_out_)};
  std::deque<Reader> readers_;
  Curator curator_{world_};
  Administrator administrator_{world_};
  bool may_wipe_ = true;
};

}  // namespace

RunResult Simulate(uint64_t seed, bool print) { return Run(seed, print).Play(); }

}  // namespace sheaf::sim
