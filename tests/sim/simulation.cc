#include "sim/simulation.h"

#include <algorithm>
#include <deque>

#include "control/catalog_store.h"
#include "shard/duty.h"
#include "shard/folder_mark.h"
#include "sim/administrator.h"
#include "sim/curator.h"
#include "sim/handover_run.h"
#include "sim/nemesis.h"
#include "sim/online_run.h"
#include "sim/publisher.h"
#include "sim/reader.h"
#include "sim/restore_run.h"
#include "sim/rival_run.h"
#include "store/list_file.h"

namespace sheaf::sim {
namespace {

constexpr Duration kShortestTrouble = 5s;
constexpr Duration kLongestTrouble = 50s;
constexpr Duration kAuditInterval = 2s;
constexpr double kBlackoutChance = 0.5;
constexpr double kBystanderChance = 0.3;
constexpr double kLastCopyChance = 0.25;
constexpr double kGoneVersionChance = 0.3;
constexpr double kMemoryCheckChance = 0.3;
constexpr Duration kLongestReturn = 10s;
constexpr Duration kReportTime = 2s;
constexpr int kTrainers = 6;
constexpr uint64_t kSeedsThatDiffer = 4;  // within a range, in their features
constexpr uint64_t kEmptyTableBytes = 192;

// What a node that has no copy may keep, besides its folder's mark.
constexpr std::array<std::string_view, 7> kRecordFiles = {
    kCatalogSnapshotFile,       kCatalogLogFile,   kSpareCatalogFile, Witness::kFileName,
    GuardedDisk::kRoomFileName, kCopyListFileName, "purge-due"};

bool IsRecord(std::string_view file) {
  // A write that failed leaves this for the next to replace.
  constexpr std::string_view kUnfinished = ".new";
  if (file.ends_with(kUnfinished)) file.remove_suffix(kUnfinished.size());
  return std::ranges::count(kRecordFiles, file) > 0 || file.starts_with(kFolderMarkPrefix);
}

bool MixesOldDiskAndLostEtcd(uint64_t seed) {
  return seed >= kFirstMemorySeed ? seed % 4 < 2 : seed >= kFirstOldDiskSeed && seed < kFirstReadErrorSeed;
}

class Run {
 public:
  // `like` is a seed of the range whose features it has.
  Run(uint64_t seed, uint64_t like, bool print)
      : has_trainers_(like >= kFirstTrainerSeed),
        rolls_out_(like >= kFirstRolloutSeed && !has_trainers_),
        mixes_old_disk_and_lost_etcd_(MixesOldDiskAndLostEtcd(like) && !has_trainers_),
        world_(seed, print),
        nemesis_(world_, mixes_old_disk_and_lost_etcd_) {
    if (like >= kFirstReadErrorSeed && !has_trainers_) nemesis_.AddReadErrors();
    if (like >= kFirstMemorySeed && (!has_trainers_ || seed % 4 == 0)) nemesis_.AddMemoryLimits();
    for (const char* name : {"alpha", "beta"}) publishers_.emplace_back(world_, name, rolls_out_);
    for (int i = 0; has_trainers_ && i < kTrainers; ++i)
      publishers_.emplace_back(world_, Cat("trainer", i)).Train(Publisher::Habit::kErratic);
    if (world_.erases)
      publishers_.emplace_back(world_, "eraser", rolls_out_).Train(Publisher::Habit::kEraser);
    for (const char* model : std::span(kModels).first(rolls_out_ ? kModels.size() : 1))
      readers_.emplace_back(world_, model);
  }

  RunResult Play() {
    for (Publisher& publisher : publishers_) publisher.Start();
    for (Reader& reader : readers_) reader.Start();
    if (rolls_out_) curator_.Start();
    if (has_trainers_) KeepVersionsByAge(world_);
    nemesis_.Start();
    leases_.Start();
    Audit();
    simulator_.RunFor(simulator_.Between(kShortestTrouble, kLongestTrouble));
    nemesis_.Stop();
    curator_.Rest();
    for (Publisher& publisher : publishers_) publisher.Retire();

    // Without a controller, nobody learns of a node's new address.
    if (simulator_.Chance(kBlackoutChance) && !nemesis_.moved_nodes()) Blackout();
    Converge();
    if (simulator_.failure().empty()) TakeALastStep();
    world_.checker.Audit();
    return {simulator_.failure(), simulator_.fingerprint(), simulator_.counts()};
  }

 private:
  void Audit() {
    world_.checker.Audit();
    simulator_.After(world_.outside, kAuditInterval, [this] { Audit(); });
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
      if (std::exchange(may_wipe_, false) && world_.checker.MayDestroy(*node) && !IsLastToKnow(*node))
        Destroy(*node, /*with_records=*/true);
      node->Start();
    }
    world_.Await("with no controller", [&] { return FindUnservedDuty(best.stamp.published); });
  }

  // Whether it alone could show a leader that another disk is old. See the limits in
  // docs/operate/recovery.md.
  bool IsLastToKnow(const SimNode& node) {
    const auto knows_less = [&](const auto& other) {
      return other.get() == &node || IsNewer(node.witnessed(), other->witnessed());
    };
    if (!mixes_old_disk_and_lost_etcd_ || !std::ranges::all_of(world_.nodes, knows_less)) return false;
    const auto in_etcd = CatalogStore::Peek(world_.etcd);
    if (!in_etcd.ok() || *in_etcd != nullptr) return false;
    simulator_.Count("last records of a save spared");
    return true;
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
    world_.StartAll();
    administrator_.Start();
    world_.Await("after the faults", [&] { return FindUnfinishedWork(); });
    if (simulator_.Chance(kMemoryCheckChance) && simulator_.failure().empty()) CompareMemory();
    curator_.CleanUp();
    if (world_.nodes.front()->memory_limit() != 0)
      world_.Await("to make room", [&] { return FindOldVersions(); });
    Publish();
    world_.Await("after a last publish", [&] { return FindUnfinishedWork(); });
    world_.Await("at rest", [&] { return FindLeftovers(); });
  }

  void TakeALastStep() {
    if (simulator_.Chance(kLastCopyChance)) return LeaveALastCopy();
    if (!rolls_out_ || world_.nodes.front()->memory_limit() != 0) return;
    if (simulator_.Chance(kGoneVersionChance))
      simulator_.Chance(0.5) ? RollBackToARetiredVersion() : BuildOnADiscardedVersion();
    if (!simulator_.failure().empty()) return;
    publishers_.front().BuildOn(world_.checker.newest().CurrentNumber(kDefaultModelName));
    AwaitSuccess();
  }

  // Its rows live on in a version with other metadata.
  void RollBackToARetiredVersion() {
    const uint64_t number = world_.checker.last_number();
    publishers_.front().RepeatRows();
    AwaitSuccess();
    if (!AwaitGone(number)) return;
    publishers_.front().RollBack(number);
    AwaitSuccess();
    simulator_.Count("rollbacks to retired versions");
  }

  // Nothing else is amiss, so only its base can get the publish refused.
  void BuildOnADiscardedVersion() {
    publishers_.front().HoldOnce();
    AwaitSuccess();
    const uint64_t number = world_.checker.last_number();
    if (simulator_.failure().empty()) Publish();
    if (!AwaitGone(number)) return;  // The curator is cleaning up.
    publishers_.front().BuildOn(number);
    if (AwaitOutcome().code() != Code::kConflict)
      simulator_.Fail("a publish on a discarded version ended with: ", publishers_.front().outcome());
    simulator_.Count("discarded bases refused");
  }

  bool AwaitGone(uint64_t number) {
    world_.Await(Cat("version ", number), [&] {
      return world_.checker.newest().FindVersion(number) == nullptr ? "" : "it is still retained";
    });
    return simulator_.failure().empty();
  }

  void Publish() {
    publishers_.front().PublishOnce();
    AwaitSuccess();
  }

  Status AwaitOutcome() {
    const Publisher& publisher = publishers_.front();
    world_.Await("a publish", [&] { return publisher.idle() ? "" : "it has had no outcome"; });
    return publisher.outcome();
  }

  void AwaitSuccess() {
    if (const Status outcome = AwaitOutcome(); !outcome.ok())
      simulator_.Fail("a publish with no faults failed: ", outcome);
  }

  SimNode& NodeNamed(const std::string& name) {
    return **std::ranges::find(world_.nodes, name, &SimNode::name);
  }

  uint64_t MemoryOf(const std::string& name) {
    const std::vector<NodeStatus> nodes = world_.GetStatus()->nodes;
    const auto name_of = [](const NodeStatus& node) { return node.node.info.name; };
    return std::ranges::find(nodes, name, name_of)->usage.memory_bytes;
  }

  // Whether all work is done, and reported.
  bool Settle(const std::string& when) {
    simulator_.RunFor(kReportTime);
    world_.Await(when, [&] { return FindUnfinishedWork(); });
    simulator_.RunFor(kReportTime);
    return simulator_.failure().empty();
  }

  // A replica that fetches all its copies needs no more memory than the leanest did, and one that loads them
  // no more than before. Replicas may differ otherwise: by free slots, and by what a fetch found to share.
  void CompareMemory() {
    if (!Settle("before memory is compared") || world_.checker.newest().versions.empty()) return;
    const std::vector<std::string> replicas = world_.checker.newest().replicas.front();
    SimNode& node = NodeNamed(simulator_.Pick(replicas));
    const bool wipes = simulator_.Chance(0.5) && world_.checker.MayDestroy(node);
    uint64_t enough = MemoryOf(node.name());
    for (const std::string& name : replicas) enough = wipes ? std::min(enough, MemoryOf(name)) : enough;
    wipes ? Destroy(node, /*with_records=*/true) : node.Kill(false);
    node.Start();
    if (!Settle("after a restart")) return;
    simulator_.Count("memory compared");
    // A load does not share the headers of tables that have no row on the shard.
    uint64_t headers = 0;
    for (const VersionRecord& version : world_.checker.newest().versions)
      headers += version.manifest.tables.size() * kEmptyTableBytes;
    if (const uint64_t bytes = MemoryOf(node.name());
        bytes > std::max(enough + (enough / 4), wipes ? 0 : headers))
      simulator_.Fail(node.name(), wipes ? " fetched into " : " loaded into ", bytes, " bytes what fits in ",
                      enough);
  }

  void Destroy(SimNode& node, bool with_records) {
    world_.checker.OnDestroying(node);
    node.Kill(false);
    if (with_records) return node.disk().Wipe();
    const std::vector<std::string> files = *node.disk().List();
    for (const std::string& file : files) {
      if (file.starts_with("segment-") || file.starts_with("copies"))
        SHEAF_CHECK(node.disk().Remove(file).ok());
    }
    SHEAF_CHECK(node.disk().SyncFolder().ok());
  }

  // A replica stays away until a record lets its copies go. Then every other copy of its shard is destroyed,
  // and it returns. If it has the current version, the shard must be whole again.
  void LeaveALastCopy() {
    simulator_.RunFor(Network::kMostLateness);  // A drain that is still on its way would take the spare.
    if (!Settle("before a replica goes away")) return;
    const Catalog& catalog = world_.checker.newest();
    const VersionRecord first = *catalog.Current();
    const CopyKey key{first.manifest.identity, simulator_.random().Below(first.manifest.plan.shards)};
    const std::vector<NodeStatus> nodes = world_.GetStatus()->nodes;
    const bool has_spare =
        std::ranges::any_of(nodes, [](const NodeStatus& node) { return !node.seat && !node.draining; });
    const bool retires = catalog.replica_count > 2 && (!has_spare || simulator_.Chance(0.4));
    if (!retires && !has_spare) return;
    SimNode& absent = NodeNamed(simulator_.Pick(catalog.replicas[key.shard]));
    world_.checker.Audit();
    absent.Kill(simulator_.Chance(0.5));
    if (retires) {
      for (int i = 0; i < 2; ++i) Publish();
    }
    world_.Await("with a replica away", [&] {
      return MayDropCopy(catalog, absent.name(), key.version, key.shard) ? "" : "no record lets its copy go";
    });
    simulator_.Count(retires ? "last copies: retired" : "last copies: released");
    if (retires) world_.checker.ExpectLoss(key.shard);
    // A leader would soon take the release back, so in most runs the node hears of it from its peers alone.
    if (simulator_.Chance(0.75)) {
      for (const auto& controller : world_.controllers) controller->Kill();
    }
    const bool with_records = simulator_.Chance(0.5);
    for (const auto& node : world_.nodes) {
      if (node.get() == &absent || std::ranges::count(node->CopiesOnDisk(), key.shard, &CopyKey::shard) == 0)
        continue;
      Destroy(*node, with_records);
      simulator_.After(world_.outside, simulator_.Between(0ms, kLongestReturn), [&node] { node->Start(); });
    }
    simulator_.RunFor(kAuditInterval + 1s);
    absent.Start();
    simulator_.RunFor(kLongestReturn);
    for (const auto& controller : world_.controllers) controller->Start();
    if (!retires) world_.Await("from a last copy", [&] { return FindUnfinishedWork(); });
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

  std::string FindOldVersions() const {
    const Catalog& catalog = world_.checker.newest();
    return catalog.versions.size() > 2 * catalog.CurrentVersions().size() ? "old versions are not retired"
                                                                          : "";
  }

  std::string FindLeftovers() {
    if (std::string old = FindOldVersions(); !old.empty()) return old;
    const Catalog& catalog = world_.checker.newest();
    for (const auto& node : world_.nodes) {
      std::set<CopyKey> extra = node->CopiesOnDisk();
      std::vector<std::string> files = *node->disk().List();
      std::erase_if(files, [](const std::string& file) { return file.starts_with(kPageFilePrefix); });
      std::set<uint64_t> erased_pages;
      std::erase_if(files, [&](std::string_view file) {
        if (!file.starts_with(kErasedFilePrefix)) return false;
        erased_pages.insert(ParseNumber<uint64_t>(file.substr(kErasedFilePrefix.size())).value_or(0));
        return true;
      });
      if (erased_pages != ErasedPagesOf(catalog))
        return Cat(node->name(), " has other pages of erased IDs than the catalog");
      if (extra.empty() && (!std::ranges::all_of(files, IsRecord) || files.size() > kRecordFiles.size() + 1))
        return Cat(node->name(), " keeps files: ", JoinNames(files));
      for (const Duty& duty : ListDuties(catalog, node->name())) {
        if (!Lists(catalog.replicas[duty.key.shard], node->name()))
          return Cat(node->name(), " keeps a parked copy");
        if (extra.erase(duty.key) == 0) return Cat(node->name(), " lacks ", duty.key, " on its disk");
      }
      if (!extra.empty()) return Cat(node->name(), " keeps ", *extra.begin());
    }
    return "";
  }

  const bool has_trainers_;
  const bool rolls_out_;
  const bool mixes_old_disk_and_lost_etcd_;
  World world_;
  Simulator& simulator_ = world_.simulator;
  Nemesis nemesis_;
  std::deque<Publisher> publishers_;
  std::deque<Reader> readers_;
  LeaseChecker leases_{world_};
  Curator curator_{world_, leases_};
  Administrator administrator_{world_};
  bool may_wipe_ = true;
};

}  // namespace

uint64_t FeatureSeed(uint64_t seed) {
  constexpr std::array<uint64_t, 9> kRanges = {0,
                                               kFirstRolloutSeed,
                                               kFirstOldDiskSeed,
                                               kFirstReadErrorSeed,
                                               kFirstMemorySeed,
                                               kFirstTrainerSeed,
                                               kFirstHandoverSeed,
                                               kFirstHandoverSeed,
                                               kFirstHandoverSeed};
  constexpr std::array<uint64_t, 7> kErasureRanges = {0,
                                                      kFirstRolloutSeed,
                                                      kFirstOldDiskSeed,
                                                      kFirstReadErrorSeed,
                                                      kFirstMemorySeed,
                                                      kFirstRestoreSeed,
                                                      kFirstTrainerSeed};
  if (seed >= kFirstErasureSeed)
    return kErasureRanges[seed % kErasureRanges.size()] + (seed % kSeedsThatDiffer);
  return seed < kFirstWholeLanesSeed ? seed : kRanges[seed % kRanges.size()] + (seed % kSeedsThatDiffer);
}

RunResult Simulate(uint64_t seed, bool print) {
  if (FeatureSeed(seed) / kFirstRolloutSeed == kFirstRestoreSeed / kFirstRolloutSeed)
    return SimulateRestores(seed, print);
  if (const uint64_t like = FeatureSeed(seed); like != seed && like < kFirstHandoverSeed)
    return Run(seed, like, print).Play();
  if (seed >= kFirstHandoverSeed) return SimulateHandovers(seed, print);
  if (seed >= kFirstOnlineSeed) return SimulateOnline(seed, print);
  if (seed >= kFirstTrainerSeed) return Run(seed, seed, print).Play();
  if (seed >= kFirstLeftOutSeed) return SimulateLeftOutNodes(seed, print);
  if (seed >= kFirstCloneSeed) return SimulateClone(seed, print);
  return Run(seed, seed, print).Play();
}

}  // namespace sheaf::sim
