#include "shard/copy_keeper.h"

#include <algorithm>

#include "shard/guarded_disk.h"
#include "shard/shard_metrics.h"
#include "shard/store_values.h"

namespace sheaf {
namespace {

constexpr size_t kMaxTransfers = 4;
constexpr Duration kFirstRetryPause = 50ms;
constexpr Duration kLongestRetryPause = 2s;
constexpr Duration kLongRepair = 2s;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kFirstReloadPause = 100ms;
constexpr Duration kLongestReloadPause = 5min;
// How long a list of copies that cannot be read gets to come back, and how long on a full disk.
constexpr Duration kUnreadListPatience = 1h;
constexpr Duration kLeastUnreadListPatience = 1min;

std::string Describe(const CopyKey& key) { return Cat("shard ", key.shard, " of version ", key.version); }

bool Mentions(const Catalog& catalog, const Uid& identity) {
  return catalog.FindVersion(identity) != nullptr ||
         std::ranges::any_of(catalog.drafts, [&](const DraftRecord& draft) {
           return draft.candidate && draft.candidate->manifest.identity == identity;
         });
}

// Whether the copy may go because its version has ended, and not just this node's part in it.
bool IsOver(const Catalog& catalog, std::string_view node, const CopyKey& key) {
  return catalog.FindVersion(key.version) == nullptr && MayDropCopy(catalog, node, key.version, key.shard);
}

bool HoldsDraft(const Catalog& catalog, std::string_view node) {
  return std::ranges::any_of(catalog.drafts, [&](const DraftRecord& draft) {
    return std::ranges::any_of(draft.holders, [&](const auto& holders) { return Lists(holders, node); });
  });
}

// Whether the failure is this node's own, rather than something that it missed.
bool IsReportable(const Status& failure) {
  return failure.code() == Code::kNoSpace || failure.code() == Code::kIoError;
}

// CopyReport::written.
std::vector<uint64_t> CountPatchedRows(ShardStore& store, const SealSpec& spec) {
  std::vector<uint64_t> counts;
  for (const SealTable& table : spec.tables) {
    const std::optional<uint64_t> count =
        table.action == TableAction::kPatch && spec.draft ? store.CountPatched(*spec.draft, table.name) : 0;
    if (!count) return {};
    counts.push_back(*count);
  }
  return counts;
}

}  // namespace

CopyKeeper::CopyKeeper(NodeContext& context, CatalogKeeper& catalogs, const ControllerLink& link,
                       DraftIntake& intake, Census& census, ShardStore& store,
                       const std::vector<CopyKey>& keys, std::function<void()> on_change)
    : context_(context),
      catalogs_(catalogs),
      link_(link),
      intake_(intake),
      store_(store),
      on_change_(std::move(on_change)),
      gate_(context, catalogs, census, std::bind_front(&CopyKeeper::HasSurvived, this), on_change_),
      loaded_at_(context.host.Now()),
      unserved_(store.ListUnserved()) {
  for (const CopyKey& key : keys) Hold(*store.Find(key));
}

void CopyKeeper::Reconcile() {
  duties_ = ListDuties(catalogs_.known(), context_.name());
  std::erase_if(footholds_, [&](const auto& entry) {
    return !held_.contains(entry.first) || SuccessorOf(entry.first, entry.second) == nullptr;
  });
  const auto is_no_candidate = [&](const auto& entry) {
    const auto duty = std::ranges::find(duties_, entry.first, &Duty::key);
    return duty == duties_.end() || duty->draft == nullptr;
  };
  std::erase_if(written_, is_no_candidate);
  std::erase_if(left_out_, is_no_candidate);
  DropUnwanted();
  std::erase_if(uncatalogued_, [&](const Manifest& manifest) { return !Holds(manifest.identity); });
  RejectMismatched();
  TendUnserved();
  DropUnlisted();
  AbandonNeedlessEfforts();
  // The more urgent of a shard's copies gets one try before the others compete with it.
  std::set<ModelShard> claimed_shards;
  for (const Duty& duty : duties_) {
    if (held_.contains(duty.key)) continue;
    Effort& effort = efforts_[duty.key];
    effort.shard = {duty.record->manifest.model, duty.key.shard};
    effort.draft = duty.draft == nullptr ? std::nullopt : std::optional(duty.draft->id);
    effort.is_older = duty.draft == nullptr && !catalogs_.known().IsCurrent(*duty.record);
    progress_.try_emplace(effort.shard);
    Pursue(duty, effort, /*may_fetch=*/!claimed_shards.contains(effort.shard));
    if (effort.fetch != nullptr && effort.retry_pause == Duration()) claimed_shards.insert(effort.shard);
  }
  ReviewProgress();
}

void CopyKeeper::ReviewProgress() {
  std::set<ModelShard> lacked;
  for (const auto& [key, effort] : efforts_) lacked.insert(effort.shard);
  std::erase_if(progress_, [&](const auto& entry) { return !lacked.contains(entry.first); });
  for (auto& [shard, progress] : progress_) {
    if (EffortForCurrent(shard) == nullptr) progress.set_outrun(false);
  }
  WatchProgress();
}

void CopyKeeper::WatchProgress() {
  if (efforts_.empty() || std::exchange(watching_progress_, true)) return;
  context_.host.After(kProgressInterval, [this] {
    watching_progress_ = false;
    CountProgress();
    WatchProgress();
  });
}

void CopyKeeper::CountProgress() {
  bool any_fetch_advanced = false;
  for (const auto& [key, effort] : efforts_) {
    const bool fetches = effort.fetch != nullptr && effort.fetch->TakeProgress();
    if (fetches) progress_.at(effort.shard).Reach(effort.fetch->fetched_bytes());
    if (fetches || (effort.sealing && !effort.is_head_start)) progress_.at(effort.shard).Advance();
    any_fetch_advanced = any_fetch_advanced || fetches;
  }
  for (const auto& [key, effort] : efforts_) {
    const bool queues = any_fetch_advanced && effort.retry_pause == Duration() && !HasTransferSlot(effort);
    if (queues || (effort.draft && intake_.IsGettingParts({*effort.draft, key.shard})))
      progress_.at(effort.shard).Advance();
  }
}

void CopyKeeper::Forget(const std::vector<CopyKey>& keys) {
  for (const CopyKey& key : keys) {
    context_.host.Warn(Cat("set aside ", Describe(key), ", which is damaged or cannot be read"));
    held_.erase(key);
  }
  if (!keys.empty()) ChangeStore([] {}, [] {});
}

void CopyKeeper::Hold(const Copy& copy) {
  if (!Holds(copy.key().version) && !Mentions(catalogs_.known(), copy.key().version)) {
    if (Result<Manifest> manifest = Decode<Manifest>(copy.note());
        manifest.ok() && manifest->Validate().ok()) {
      gate_.Learn(*manifest);
      uncatalogued_.push_back(*std::move(manifest));
    }
  }
  held_[copy.key()] = DigestsOf(copy.tables());
  unserved_.copies.erase(copy.key());
  ++store_changes_;
}

bool CopyKeeper::Holds(const Uid& version) const {
  const auto first = held_.lower_bound({version, 0});
  return first != held_.end() && first->first.version == version;
}

// The current version of the copy's shard, if the node must fetch that and is getting somewhere.
const Duty* CopyKeeper::SuccessorOf(const CopyKey& key, const Manifest& manifest) const {
  const auto duty = std::ranges::find_if(duties_, [&](const Duty& other) {
    return other.key.shard == key.shard && other.record == catalogs_.known().Current(manifest.model);
  });
  if (duty == duties_.end() || held_.contains(duty->key)) return nullptr;
  const auto effort = efforts_.find(duty->key);
  return effort == efforts_.end() ||
                 (effort->second.failure.ok() && effort->second.retry_pause < kLongestRetryPause)
             ? &*duty
             : nullptr;
}

bool CopyKeeper::IsFoothold(const CopyKey& key) const {
  if (catalogs_.disk_full() || catalogs_.known().FindVersion(key.version) != nullptr) return false;
  const auto is_head_start_for = [&](const Duty& duty) {
    return duty.key.shard == key.shard && SerialOf(duty.key.version) == SerialOf(key.version) &&
           catalogs_.known().IsCurrent(*duty.record) && SuccessorOf(key, duty.record->manifest) != nullptr;
  };
  return footholds_.contains(key) || std::ranges::any_of(duties_, is_head_start_for) ||
         std::ranges::any_of(efforts_, [&](const auto& entry) {
           return entry.second.fetch != nullptr && entry.second.fetch->BuildsOn(key);
         });
}

std::set<CopyKey> CopyKeeper::CopiesOnDisk() const {
  std::set<CopyKey> keys;
  for (const auto& [key, tables] : held_) keys.insert(key);
  for (const auto& [key, entry] : unserved_.copies) {
    if (!dropping_.contains(key)) keys.insert(key);
  }
  return keys;
}

void CopyKeeper::DropUnwanted() {
  const Catalog& known = catalogs_.known();
  const std::set<CopyKey> on_disk = CopiesOnDisk();
  gate_.Review(on_disk);
  std::erase_if(unloaded_, [&](const CopyKey& key) { return !on_disk.contains(key); });
  bool awaits_catalog = false;
  for (const CopyKey& key : on_disk) {
    if (IsFoothold(key)) continue;
    if (!MayDropCopy(known, context_.name(), key.version, key.shard)) {
      awaits_catalog = awaits_catalog || catalogs_.MayFindReleased(key);
      continue;
    }
    const bool is_stored = MayDropCopy(catalogs_.stored(), context_.name(), key.version, key.shard);
    const bool is_over = IsOver(known, context_.name(), key);
    awaits_catalog = awaits_catalog || !is_stored;
    if (!gate_.Allows(key)) {
      // A discarded version must not be served, and a draft may be the rebuild that makes up for the lost
      // successor.
      if (is_over && is_stored && (gate_.WasHeld(key) || HoldsDraft(known, context_.name()))) Unload(key);
    } else if (is_stored || (is_over && catalogs_.disk_full())) {
      Drop(key);
    } else if (is_over && catalogs_.cannot_store()) {
      Unload(key);
    }
  }
  if (awaits_catalog) catalogs_.StoreNow();
}

void CopyKeeper::RejectMismatched() {
  for (const Duty& duty : duties_) {
    const auto held = held_.find(duty.key);
    const std::optional<uint64_t> expected = duty.checksum();
    if (held == held_.end() || !expected || *expected == ShardChecksum(held->second)) continue;
    context_.host.Warn(Cat(Describe(duty.key), " differs from the catalog's, and will be fetched again"));
    ShardMetrics::Get().CountDamage(1);
    wrong_copies_.insert(duty.key);
    held_.erase(held);
    ChangeStore([&store = store_, key = duty.key] { store.Reject(key); },
                [this, key = duty.key] { wrong_copies_.erase(key); });
    efforts_[duty.key].seal_failed = true;
  }
}

void CopyKeeper::Drop(const CopyKey& key) {
  held_.erase(key);
  dropping_.insert(key);
  ChangeStore([&store = store_, key] { store.Drop(key); }, [this, key] { dropping_.erase(key); });
}

void CopyKeeper::Unload(const CopyKey& key) {
  if (held_.erase(key) == 0) return;
  unloaded_.insert(key);
  ChangeStore([&store = store_, key] { store.Unload(key); }, [] {});
}

void CopyKeeper::ChangeStore(std::function<void()> change, std::function<void()> done) {
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, change = std::move(change)] {
        change();
        return store.ListUnserved();
      },
      [this, done = std::move(done)](Unserved unserved) {
        unserved_ = std::move(unserved);
        done();
        ++store_changes_;
        on_change_();
      });
}

void CopyKeeper::TendUnserved() {
  if (unserved_.empty()) reload_pause_ = {};
  if (unserved_.empty() || std::exchange(tending_, true)) return;
  reload_pause_ = std::clamp(2 * reload_pause_, kFirstReloadPause, kLongestReloadPause);
  context_.host.After(reload_pause_, [this] {
    const auto loaded = std::make_shared<std::vector<CopyHandle>>();
    ChangeStore([&store = store_, loaded, keys = WorthReloading()] { *loaded = store.Reload(keys); },
                [this, loaded, had_unlisted = unserved_.unlisted] {
                  tending_ = false;
                  if (had_unlisted && !unserved_.unlisted) reload_pause_ = {};
                  for (const CopyHandle& copy : *loaded) {
                    context_.host.Note(Cat("read ", Describe(copy->key()), " from disk again"));
                    if (!dropping_.contains(copy->key())) Hold(*copy);
                  }
                });
  });
}

std::vector<CopyKey> CopyKeeper::WorthReloading() const {
  std::vector<CopyKey> keys;
  for (const auto& [key, entry] : unserved_.copies) {
    if ((catalogs_.cannot_store() || unloaded_.contains(key)) &&
        IsOver(catalogs_.known(), context_.name(), key))
      continue;
    const auto duty = std::ranges::find(duties_, key, &Duty::key);
    const std::optional<uint64_t> expected = duty != duties_.end() ? duty->checksum() : std::nullopt;
    if (expected ? *expected == ShardChecksum(DigestsOf(entry.tables)) : !entry.rejected) keys.push_back(key);
  }
  return keys;
}

void CopyKeeper::DropUnlisted() {
  if (!unserved_.unlisted || dropping_unlisted_ || !MayDropUnlisted()) return;
  dropping_unlisted_ = true;
  // A list that has become readable keeps its segments.
  ChangeStore(
      [&store = store_] {
        store.Reload({});
        store.DropUnlisted();
      },
      [this] {
        context_.host.After(kLongestRetryPause, [this] {
          dropping_unlisted_ = false;
          on_change_();
        });
      });
}

// The segments of a lost list may hold any version, and a peer's catalog may be too old to name it.
bool CopyKeeper::MayDropUnlisted() {
  if (catalogs_.known().stamp.published == 0) return false;
  if (!link_.vouched() && (unserved_.unread || !catalogs_.found_at_start())) return false;
  const bool needs_room = catalogs_.disk_full() || DiskRefusal().code() == Code::kNoSpace;
  const Duration patience = needs_room ? kLeastUnreadListPatience : kUnreadListPatience;
  if (unserved_.unread && context_.host.Now() - loaded_at_ < patience) return false;
  bool replaced = true;
  for (const Duty& duty : duties_) {
    if (duty.draft != nullptr || held_.contains(duty.key)) continue;
    if (!needs_room || !gate_.IsSafeElsewhere(duty)) replaced = false;
  }
  return replaced;
}

void CopyKeeper::AbandonNeedlessEfforts() {
  std::erase_if(efforts_, [&](const auto& entry) {
    const auto& [key, effort] = entry;
    if (!held_.contains(key) && std::ranges::find(duties_, key, &Duty::key) != duties_.end()) return false;
    const bool leads_on = effort.fetch != nullptr && effort.fetch->transferring() && !held_.contains(key) &&
                          catalogs_.known().FindVersion(key.version) == nullptr &&
                          SuccessorOf(key, effort.fetch->manifest()) != nullptr;
    if (effort.fetch != nullptr && !leads_on) effort.fetch->Cancel();
    return !effort.sealing && effort.fetch == nullptr;
  });
}

// Even a copy that is fetched waits, so that whoever holds a version has synced its list.
bool CopyKeeper::AwaitsErasedIds(const Duty& duty) const {
  return duty.draft != nullptr && !link_.erased().HasAllFor(*duty.draft);
}

void CopyKeeper::Pursue(const Duty& duty, Effort& effort, bool may_fetch) {
  if (effort.sealing || AwaitsErasedIds(duty)) return;
  if (!effort.seal_failed) {
    if (const std::optional<SealSpec> spec = PlanSeal(duty)) return Seal(duty, *spec, effort);
    if (const std::optional<SealSpec> spec = PlanHeadStart(duty)) return Seal(duty, *spec, effort);
  }
  if (const std::optional<SealSpec> spec = effort.twin_tried ? std::nullopt : PlanTwin(duty)) {
    effort.twin_tried = true;
    return Seal(duty, *spec, effort);
  }
  const bool follows = effort.draft && intake_.IsFollowing({*effort.draft, duty.key.shard});
  if (may_fetch && !follows && effort.fetch == nullptr && context_.host.Now() >= effort.retry_at &&
      HasTransferSlot(effort)) {
    Fetch(duty, effort);
  }
}

std::optional<SealSpec> CopyKeeper::PlanSeal(const Duty& duty) const {
  const DraftRecord* draft = duty.draft;
  if (draft == nullptr || (!draft->base.empty() && !held_.contains({draft->base, duty.key.shard}))) {
    return std::nullopt;
  }
  const auto uses_source = [](const auto& filter) {
    return filter.second.is_on_source || filter.second.replays;
  };
  const bool needs_source =
      !draft->restored.empty() || std::ranges::any_of(draft->erasures.filters, uses_source);
  if (needs_source && !held_.contains({draft->source, duty.key.shard})) return std::nullopt;
  if (draft->parts.empty()) return SealSpecFor(duty, {}, link_.erased().pages());
  std::optional<std::vector<WriterTally>> writers = intake_.WritersOf(*draft, duty.key.shard);
  if (!writers) return std::nullopt;
  return SealSpecFor(duty, *std::move(writers), link_.erased().pages());
}

// The node has the rows of the tables that the draft replaces, but lacks those that it carries. It seals the
// former as a candidate of its own, which nobody reads, and the fetch then builds on that.
std::optional<SealSpec> CopyKeeper::PlanHeadStart(const Duty& duty) {
  const DraftRecord* draft = duty.draft;
  if (draft == nullptr || draft->parts.empty() || draft->replays || !SameDraftsCopies(duty.key).empty() ||
      std::ranges::count(draft->tables, ChangeKind::kPatch, &DraftTable::change) > 0) {
    return std::nullopt;
  }
  std::optional<std::vector<WriterTally>> writers = intake_.WritersOf(*draft, duty.key.shard);
  if (!writers) return std::nullopt;
  SealSpec spec = SealSpecFor(duty, *std::move(writers), link_.erased().pages());
  std::erase_if(spec.tables, [](const SealTable& table) { return table.action == TableAction::kCarry; });
  spec.key.version = catalogs_.known().lineage.NewIdentity(SerialOf(duty.key.version), context_.random);
  spec.base.reset();
  spec.note = {};
  return spec;
}

// A rollback or a promotion has the rows of another version, so a node that missed it may need no peer. Nor
// does one that has moved to another whole lane.
std::optional<SealSpec> CopyKeeper::PlanTwin(const Duty& duty) const {
  if (duty.draft != nullptr) return std::nullopt;
  // A peer's empty copy may let older rows go, where a remade one cannot. So peers get their time first.
  if (std::optional<SealSpec> empty = SealSpecIfEmpty(duty)) {
    const bool may_get_it = efforts_.at(duty.key).retry_pause < kLongestRetryPause &&
                            !PeerNamesFor(catalogs_.known(), duty, context_.name()).empty();
    return may_get_it ? std::nullopt : std::move(empty);
  }
  const Manifest& manifest = duty.record->manifest;
  for (const auto& [key, digests] : held_) {
    const uint32_t period = manifest.plan.whole ? manifest.plan.lane_size() : kMaxShards;
    if (key.shard % period != duty.key.shard % period || duty.checksum() != ShardChecksum(digests)) continue;
    const CopyHandle twin = store_.Find(key);
    if (twin == nullptr || !AreTablesOf(twin->tables(), manifest)) continue;
    SealSpec spec{.key = duty.key, .number = manifest.number, .base = key, .note = NoteForRemade(manifest)};
    for (const CopyTable& table : twin->tables())
      spec.tables.push_back({table.name, table.row_bytes, TableAction::kCarry, table.digest});
    return spec;
  }
  return std::nullopt;
}

// The versions under which the node holds the same shard of the same draft.
std::vector<Uid> CopyKeeper::SameDraftsCopies(const CopyKey& key) const {
  std::vector<Uid> versions;
  for (const auto& [other, tables] : held_) {
    if (other.shard == key.shard && SerialOf(other.version) == SerialOf(key.version))
      versions.push_back(other.version);
  }
  return versions;
}

void CopyKeeper::Seal(const Duty& duty, const SealSpec& spec, Effort& effort) {
  const CopyKey& key = duty.key;
  if (effort.fetch != nullptr) effort.fetch->Cancel();
  effort.sealing = true;
  effort.is_head_start = spec.key != key;
  const bool is_rollback = duty.draft != nullptr && duty.draft->kind == DraftKind::kRollback;
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, spec, is_rollback] {
        const GuardedDisk::LendRoom lending(is_rollback);
        Result<CopyHandle> copy = store.Seal(spec);
        return std::tuple(std::move(copy), CountPatchedRows(store, spec), store.LeftOutOf(spec.key));
      },
      [this, key, is_whole = spec.key == key](auto sealed) {
        auto& [copy, written, left_out] = sealed;
        written_[key] = std::move(written);
        if (is_whole) left_out_[key] = std::move(left_out);
        OnSealed(key, copy);
      });
}

void CopyKeeper::OnSealed(const CopyKey& key, const Result<CopyHandle>& copy) {
  Effort& effort = efforts_.at(key);
  effort.sealing = false;
  if (copy.ok()) {
    if (!effort.is_head_start) progress_.at(effort.shard).Finish();
    Hold(**copy);
  } else {
    const Status& failure = copy.status();
    context_.host.Warn(Cat("cannot seal ", Describe(key), ": ", failure));
    effort.seal_failed = true;
    // Rows that contradict each other would do so on every replica.
    if (IsReportable(failure) || failure.code() == Code::kInvalidArgument) {
      effort.failure = failure;
      effort.retry_pause = kLongestRetryPause;
      RetryLater(effort);
    }
  }
  on_change_();
}

// One transfer at a time for each model's shard, so that the second can build on the first. But publishes
// wait for the current version, so that never waits for a transfer which is only filling in an older one.
bool CopyKeeper::HasTransferSlot(const Effort& wanted) const {
  size_t transfers = 0;
  for (const auto& [key, effort] : efforts_) {
    if (effort.fetch == nullptr || !effort.fetch->transferring() || (effort.is_backfill && !wanted.is_older))
      continue;
    if (effort.shard == wanted.shard || ++transfers == kMaxTransfers) return false;
  }
  return true;
}

// A peer offers an older version, so peers can be reached, and the current one gets a fresh try first.
bool CopyKeeper::GivesWay(Effort& effort) {
  Effort* urgent = effort.is_older ? EffortForCurrent(effort.shard) : nullptr;
  if (urgent == nullptr || !urgent->failure.ok() || std::exchange(effort.gave_way, true)) return false;
  if (urgent->fetch != nullptr) urgent->fetch->Cancel();
  urgent->retry_pause = {};
  urgent->retry_at = context_.host.Now();
  return true;
}

CopyKeeper::Effort* CopyKeeper::EffortForCurrent(const ModelShard& shard) {
  const VersionRecord* current = catalogs_.known().Current(shard.first);
  const auto found =
      current != nullptr ? efforts_.find({current->manifest.identity, shard.second}) : efforts_.end();
  return found != efforts_.end() ? &found->second : nullptr;
}

void CopyKeeper::Fetch(const Duty& duty, Effort& effort) {
  const CopyKey key = duty.key;
  FetchRequest request{.shard = key.shard,
                       .manifest = duty.record->manifest,
                       .checksum = duty.checksum(),
                       .peers = PeersFor(catalogs_.known(), duty, context_.name(), context_.random),
                       .bases = VersionsLike(catalogs_.known(), duty)};
  if (request.peers.empty()) return;
  // A twin's shard has the same rows only in versions with the same lanes.
  const auto suits_twins = [plan = request.manifest.plan](const Manifest& base) {
    return !plan.whole || plan.HasLanesLike(base.plan);
  };
  std::erase_if(request.bases, [&](const Uid& version) {
    return !held_.contains({version, key.shard}) ||
           !suits_twins(catalogs_.known().FindVersion(version)->manifest);
  });
  for (const Uid& version : SameDraftsCopies(key)) request.bases.insert(request.bases.begin(), version);
  for (const auto& [foothold, manifest] : footholds_) {
    if (SuccessorOf(foothold, manifest) == &duty && IsFoothold(foothold) && suits_twins(manifest))
      request.bases.insert(request.bases.begin(), foothold.version);
  }

  const auto may_transfer = [this, key, draft = effort.draft] {
    Effort& own = efforts_.at(key);
    if ((draft && intake_.IsFollowing({*draft, key.shard})) || !HasTransferSlot(own) || GivesWay(own))
      return false;
    own.is_backfill = own.is_older && EffortForCurrent(own.shard) == nullptr;
    if (draft) intake_.Close({*draft, key.shard});
    context_.host.After(0ms, on_change_);
    return true;
  };
  const auto successor = [this, key]() -> std::optional<Uid> {
    if (std::ranges::find(duties_, key, &Duty::key) != duties_.end()) return std::nullopt;
    const Duty* next = SuccessorOf(key, efforts_.at(key).fetch->manifest());
    return next == nullptr ? std::nullopt : std::optional(next->key.version);
  };
  const auto done = [this, key](const Result<CopyHandle>& copy) { OnFetched(key, copy); };
  effort.fetch = std::make_shared<CopyFetch>(context_, store_, std::move(request),
                                             CopyFetch::Events{may_transfer, successor, done});
  effort.fetch->Start();
}

void CopyKeeper::OnFetched(const CopyKey& key, const Result<CopyHandle>& copy) {
  Effort& effort = efforts_.at(key);
  const std::shared_ptr<CopyFetch> fetch = std::exchange(effort.fetch, nullptr);
  if (copy.status().code() != Code::kCancelled) effort.twin_tried = false;
  const VersionRecord* current = catalogs_.known().Current(fetch->manifest().model);
  if (fetch->has_begun() && current != nullptr && current->manifest.number > fetch->manifest().number)
    progress_.at(effort.shard).set_outrun(true);
  if (copy.ok()) {
    const Duty* next = SuccessorOf(key, fetch->manifest());
    std::erase_if(footholds_,
                  [&](const auto& entry) { return SuccessorOf(entry.first, entry.second) == next; });
    if (next != nullptr) footholds_[key] = fetch->manifest();
    context_.host.Note(Cat("fetched ", Describe(key)));
    progress_.at(effort.shard).Finish();
    Hold(**copy);
  } else if (const Status& failure = copy.status(); failure.code() != Code::kCancelled) {
    if (IsReportable(failure)) effort.failure = failure;
    if (!fetch->has_begun()) effort.gave_way = false;
    if (fetch->has_begun()) progress_.at(effort.shard).Fail(failure, context_.host.Now());
    if (effort.retry_pause < kLongestRetryPause)
      context_.host.Warn(Cat("cannot fetch ", Describe(key), ": ", failure));
    RetryLater(effort);
  }
  on_change_();
}

void CopyKeeper::RetryLater(Effort& effort) {
  effort.retry_pause = std::clamp(2 * effort.retry_pause, kFirstRetryPause, kLongestRetryPause);
  effort.retry_at = context_.host.Now() + effort.retry_pause;
  context_.host.After(effort.retry_pause, on_change_);
}

Status CopyKeeper::DiskRefusal() const {
  for (const auto& [key, effort] : efforts_) {
    if (IsDiskFailure(effort.failure)) return effort.failure;
  }
  for (const auto& [shard, progress] : progress_) SHEAF_TRY(progress.disk_refusal());
  return {};
}

bool CopyKeeper::IsHeld(const CopyKey& key) const {
  return held_.contains(key) && !catalogs_.MayFindReleased(key);
}

CopyHandle CopyKeeper::FindHeld(const CopyKey& key) const { return IsHeld(key) ? store_.Find(key) : nullptr; }

bool CopyKeeper::HasSurvived(const CopyKey& key) const {
  const CopyHandle copy = FindHeld(key);
  return copy != nullptr && ShowsSurvival(*copy);
}

NodeCopies CopyKeeper::Confirm(std::span<const CopyKey> keys) const {
  NodeCopies answer{context_.name()};
  for (const CopyKey& key : keys) {
    if (FindHeld(key) == nullptr) continue;
    answer.keys.push_back(key);
    if (!HasSurvived(key)) answer.remade.insert(key);
  }
  return answer;
}

bool CopyKeeper::AwaitsLongRepair(const Duty& duty) const {
  if (duty.draft == nullptr || duty.draft->base.empty() || held_.contains({duty.draft->base, duty.key.shard}))
    return false;
  return std::ranges::any_of(efforts_, [&](const auto& entry) {
    const auto& [key, effort] = entry;
    return effort.shard == efforts_.at(duty.key).shard && effort.fetch != nullptr &&
           effort.fetch->Outlasts(kLongRepair);
  });
}

CopyReport CopyKeeper::ReportOn(const Duty& duty) const {
  CopyReport report{.identity = duty.key.version, .shard = duty.key.shard, .state = CopyState::kWorking};
  if (IsHeld(duty.key)) {
    report.state = CopyState::kHeld;
    if (duty.draft != nullptr) report.tables = held_.at(duty.key);
    if (const auto written = written_.find(duty.key); written != written_.end() && duty.draft != nullptr)
      report.written = written->second;
    if (const auto left_out = left_out_.find(duty.key); left_out != left_out_.end())
      report.left_out = left_out->second;
  } else if (!held_.contains(duty.key)) {
    const Effort& effort = efforts_.at(duty.key);
    const bool busy = effort.sealing || AwaitsErasedIds(duty) ||
                      (effort.fetch != nullptr && effort.fetch->transferring()) ||
                      (duty.draft != nullptr && intake_.IsGettingParts({duty.draft->id, duty.key.shard}));
    const Status failure = effort.failure.ok() && duty.draft != nullptr
                               ? link_.erased().FailureFor(*duty.draft)
                               : effort.failure;
    report.error = failure;
    report.is_disk_failure = IsDiskFailure(failure);
    const ShardProgress& progress = progress_.at(effort.shard);
    report.short_of_space_for = busy ? Duration() : progress.short_of_space_for();
    report.progress = progress.count();
    report.is_outrun = progress.is_outrun();
    const auto aside = unserved_.copies.find(duty.key);
    const bool may_be_on_disk = aside != unserved_.copies.end() ? !aside->second.rejected : unserved_.unread;
    if (!failure.ok()) {
      report.state = CopyState::kFailed;
    } else if (!busy && may_be_on_disk && duty.draft == nullptr) {
      report.state = CopyState::kFailed;
      report.error = Error(Code::kUnavailable, "it cannot load its copy of shard ", duty.key.shard);
    } else if (!busy) {
      report.state = CopyState::kLacking;
    }
    if (failure.ok() && AwaitsLongRepair(duty))
      report.error =
          Error(Code::kUnavailable, "it is still fetching shard ", duty.key.shard, " from its peers");
  }
  return report;
}

std::vector<CopyReport> CopyKeeper::Reports() const {
  std::vector<CopyReport> reports;
  reports.reserve(duties_.size());
  for (const Duty& duty : duties_) reports.push_back(ReportOn(duty));
  // The leader cannot release a copy that it does not know of, such as one parked under a catalog that was
  // lost. Nor can it take back the release of one that is needed after all.
  for (const auto& [key, tables] : held_) {
    const VersionRecord* version = catalogs_.known().FindVersion(key.version);
    if (version == nullptr || key.shard >= version->holders.size() ||
        Lists(version->holders[key.shard], context_.name())) {
      continue;
    }
    // Reporting a copy brings its checksum.
    const std::optional<uint64_t> expected = version->ChecksumOf(key.shard);
    if (expected && *expected != ShardChecksum(tables)) continue;
    reports.push_back(
        {key.version, key.shard, expected && IsHeld(key) ? CopyState::kHeld : CopyState::kWorking});
  }
  return reports;
}

std::string CopyKeeper::DescribeKept() const {
  if (gate_.long_refused() == 0) return "";
  return "it keeps retired or released copies, since too few nodes confirm that they hold what replaces them";
}

CopyKeeper::Summary CopyKeeper::Summarize() const {
  const Catalog& catalog = catalogs_.known();
  Summary summary;
  for (const Duty& duty : duties_) {
    if (duty.draft != nullptr) continue;
    const auto held = held_.find(duty.key);
    ++(held == held_.end() ? summary.missing : summary.held);
    if (!catalog.IsCurrent(*duty.record)) continue;
    if (held == held_.end()) {
      summary.holds_current = false;
    } else if (Lists(catalog.replicas[duty.key.shard], context_.name())) {
      for (const Digest& table : held->second) summary.own_rows += table.rows;
    }
  }
  return summary;
}

}  // namespace sheaf
