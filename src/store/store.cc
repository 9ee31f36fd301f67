// What reaches the disk, in which order:
// - A segment's content is synced before the list of copies names it. One sync of the folder then covers the
//   segment's name and the list's. Only after that does Seal succeed.
// - A compaction also syncs the folder before it writes the list, since old copies will depend on the new
//   name.
// - When writing the list fails, the disk may hold the old list or the new. So a segment that a kept copy
//   needs under either is not removed until a later write has succeeded.
#include "store/store.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <map>
#include <set>

#include "base/status.h"
#include "store/copy_directory.h"
#include "store/copy_list.h"
#include "store/draft.h"
#include "store/loader.h"
#include "store/repack.h"
#include "store/restoration.h"
#include "store/scrubber.h"
#include "store/set_aside.h"
#include "store/sweep.h"
#include "store/table_builder.h"

namespace sheaf {
namespace {

Status CheckTables(const SealSpec& spec) {
  if (spec.tables.size() > kMaxTables)
    return Error(Code::kTooLarge, "a copy has at most ", kMaxTables, " tables");
  std::set<std::string_view> names;
  for (const SealTable& table : spec.tables) {
    const auto refuse = [&](std::string_view why) {
      return Error(Code::kInvalidArgument, "table '", table.name, "' ", why);
    };
    if (!names.insert(table.name).second) return refuse("is listed twice");
    if (!IsLegalRowSize(table.row_bytes)) return refuse("has an impossible row size");
    if (table.action > TableAction::kPatch) return refuse("has an unknown action");
  }
  return {};
}

Status CheckOutcome(const SealSpec& spec, const std::vector<CopyTable>& tables) {
  const auto same_shape = [](const SealTable& wanted, const CopyTable& table) {
    return wanted.name == table.name && wanted.row_bytes == table.row_bytes;
  };
  if (!std::ranges::equal(spec.tables, tables, same_shape)) {
    return Error(Code::kConflict, spec.key, " exists already, with other tables");
  }
  for (size_t i = 0; i < tables.size(); ++i) {
    const Digest& digest = tables[i].digest;
    const Digest expected = spec.tables[i].expected.value_or(digest);
    if (digest == expected) continue;
    return Error(Code::kCorrupt, "table '", tables[i].name, "' has ", digest.rows, " rows with checksum ",
                 digest.checksum, ", but should have ", expected.rows, " with checksum ", expected.checksum);
  }
  return {};
}

std::vector<CopyKey> BasesOf(const SealSpec& spec) {
  std::set<CopyKey> bases;
  if (spec.base) bases.insert(*spec.base);
  for (const SealTable& table : spec.tables) {
    if (table.lender) bases.insert(*table.lender);
  }
  return {bases.begin(), bases.end()};
}

// A patch of unknown size may touch every page.
uint64_t IndexBytesToCopy(const HeldCopies& copies, std::span<const ExpectedTable> expected) {
  uint64_t bytes = 0;
  for (const ExpectedTable& table : expected) {
    const auto held = copies.find(table.base);
    if (!table.patched || held == copies.end()) continue;
    if (const Snapshot* base = held->second.copy->FindSnapshot(table.name, table.row_bytes))
      bytes += base->IndexBytesToCopy(table.most_rows > 0 ? table.most_rows : kMaxRowsPerTable);
    // Pages that it fills again and again get room for half as many rows again.
    bytes += IndexPage::BucketsFor(table.most_rows) / 2 * sizeof(Bucket);
  }
  return bytes;
}

uint64_t FreeSlotBytes(const Snapshot& snapshot) {
  const std::scoped_lock lock(snapshot.arena().mutex());
  return snapshot.arena().FreeSlots() * snapshot.arena().stride();
}

// The version of the table whose arena has the most free slots, or null.
Snapshot::Handle Roomiest(const HeldCopies& copies, const std::string& table, uint32_t row_bytes) {
  std::vector<Snapshot::Handle> hosts = SnapshotsNamed(copies, table);
  std::erase_if(hosts, [&](const Snapshot::Handle& host) { return host->row_bytes() != row_bytes; });
  if (hosts.empty()) return nullptr;
  return std::ranges::max(hosts, {}, [](const Snapshot::Handle& host) { return FreeSlotBytes(*host); });
}

// One table of a copy that is being sealed.
struct SealedTable {
  Chain chain;
  Snapshot::Handle snapshot;
};

struct OpenDraft {
  Draft records;
  uint64_t reserved_bytes = 0;    // Its staged tables have taken their part of this from the heap.
  uint64_t index_copy_bytes = 0;  // The part that is for pages which a delta copies.
  std::map<std::string, ExpectedTable> tables;  // Announced or seen.
  // Set once the heap alone is too small: what the free slots of those tables can take.
  uint64_t reused_bytes = 0;
};

class LocalStore final : public ShardStore {
 public:
  LocalStore(Env& env, const StoreOptions& options) : env_(env), options_(options) {}

  Status Recover(std::span<const CopyKey> first);
  Damage LoadRest() override;
  void ShowRest() override { Publish(); }

  CopyHandle Find(const CopyKey& key) const override { return directory_.Find(key); }
  StoreUsage usage() const override {
    return {memory_bytes_, reserved_bytes_, disk_bytes_, damaged_, check_due_};
  }
  std::vector<CopyKey> List() const override { return KeysOf(copies_); }
  std::vector<DraftKey> ListDrafts() const override { return KeysOf(drafts_); }

  Status BeginDraft(const DraftKey& key, uint64_t memory_bytes,
                    std::span<const ExpectedTable> expected) override;
  Status Append(const DraftKey& key, const std::string& writer, uint64_t sequence,
                std::span<const RecordBatch> batches, std::optional<uint32_t> part) override;
  Result<CopyHandle> Seal(const SealSpec& spec, std::optional<Conflict>* conflict) override;
  Result<std::optional<std::vector<RecordBatch>>> ReadBack(const DraftKey& key, const std::string& writer,
                                                           uint64_t sequence) override {
    SHEAF_ASSIGN(OpenDraft* const draft, FindDraft(key));
    return draft->records.ReadBack(writer, sequence);
  }
  std::optional<uint64_t> CountPatched(const DraftKey& key, const std::string& table) override {
    const Result<OpenDraft*> draft = FindDraft(key);
    return draft.ok() ? (*draft)->records.DistinctUpserts(table) : std::nullopt;
  }
  void CloseDraft(const DraftKey& key) override;
  void Drop(const CopyKey& key) override;
  Unserved ListUnserved() const override;
  void Reject(const CopyKey& key) override;
  void Unload(const CopyKey& key) override;
  std::vector<CopyHandle> Reload(std::span<const CopyKey> keys) override;
  void DropUnlisted() override;
  Result<bool> Maintain() override;
  void Purge() override;
  ScrubProgress Scrub(uint64_t max_bytes) override;
  Damage CheckMemory(std::span<const CopyKey> keys) override;

 private:
  template <class Map>
  static std::vector<CopyKey> KeysOf(const Map& map) {
    std::vector<CopyKey> keys;
    keys.reserve(map.size());
    for (const auto& [key, value] : map) keys.push_back(key);
    return keys;
  }

  Result<OpenDraft*> FindDraft(const DraftKey& key);
  Status Reserve(OpenDraft& draft, uint64_t bytes);
  uint64_t ReusableBytes(const OpenDraft& draft) const;
  void Stage(OpenDraft& draft, std::span<const ExpectedTable> expected);

  Result<CopyHandle> SealNew(const SealSpec& spec, Draft* draft, std::optional<Conflict>* conflict);
  Result<SealedTable> SealOne(const SealTable& table, const HeldCopy* base, Draft* draft, bool reuses_slots,
                              TableBuilder& builder) const;
  Status EnsureDurable(const CopyRecord& record);

  Result<bool> MaintainStep();
  Result<bool> RestoreStep();
  Result<bool> SweepStep();
  const Compaction* compaction() const {
    return restoration_ ? static_cast<const Compaction*>(&*restoration_) : sweep_ ? &*sweep_ : nullptr;
  }
  Status CommitCompaction(const Compaction& compaction);
  void NoteDamaged(uint64_t segment);
  void Load(const CopyList& list, Damage& damage, LoadedTables spared = {});
  void RecoverLostLists();
  bool MendMemory(std::span<const CopyKey> keys);
  void SuspectMemory() { memory_suspect_ = check_due_ = true; }
  void ReloadFromDisk(const Scrubber::Findings& findings);
  bool LoadBeside(const CopyList& list, LoadedTables spared);

  CopyList CurrentList() const;
  std::set<SegmentRef> ListedSegments() const;
  Status WriteList(const CopyList& list, const CopyRecord* replacement = nullptr);
  Status WriteListWith(const CopyRecord& record);
  uint64_t NewSegmentNumber();
  void Publish();
  void Tidy();
  void UpdateUsage();
  void CountMemory();

  Env& env_;
  StoreOptions options_;
  std::shared_ptr<PageHeap> heap_ =
      std::make_shared<PageHeap>(options_.memory_limit_bytes, options_.index_seed);
  HeldCopies copies_;
  CopyDirectory directory_;  // The handles of `copies_`, for other threads.
  SetAside aside_{env_};     // No key is both here and in `copies_`.
  CopyList unloaded_;        // These two are for LoadRest.
  LoadedTables loaded_early_;
  std::map<DraftKey, OpenDraft> drafts_;
  std::optional<Restoration> restoration_;  // At most one of these two runs.
  std::optional<Sweep> sweep_;
  SweepGoal sweep_goal_;
  bool sweep_is_stale_ = false;  // The goal or the copies have changed since it was planned.
  std::optional<Scrubber> scrubber_;

  uint64_t last_segment_number_ = 0;
  std::set<uint64_t> segments_;                  // Every one that may have a file.
  std::set<uint64_t> doubtful_segments_;         // A list on the disk may name them, whatever `copies_` says.
  std::set<uint64_t> damaged_segments_;          // To be rewritten from memory.
  std::map<uint64_t, uint64_t> unlisted_bytes_;  // Of each segment that a lost list may name.
  bool list_stale_ = false;                      // The durable list may differ from `copies_`.
  bool upkeep_due_ = true;  // Something has changed since Maintain last found nothing to do.
  bool memory_suspect_ = false;
  Damage unreported_;
  uint64_t heap_bytes_ = 0;  // In use when memory was last counted.

  std::atomic<uint64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> check_due_ = false;
};

Status LocalStore::Recover(std::span<const CopyKey> first) {
  SHEAF_ASSIGN(const std::vector<std::string> names, env_.List());
  for (const std::string& name : names) {
    if (const auto number = ParseSegmentFileName(name)) segments_.insert(*number);
  }
  aside_.Recover(names);
  last_segment_number_ =
      std::max(segments_.empty() ? 0 : *segments_.rbegin(), aside_.last_unlisted_segment());

  const Result<CopyList> list = ReadCopyList(env_);
  const bool absent = list.status().code() == Code::kNotFound;
  const bool unread = list.status().code() == Code::kIoError;
  if (list.status().code() == Code::kCorrupt || unread ||
      (absent && last_segment_number_ > aside_.last_unlisted_segment())) {
    unreported_.findings.push_back(Cat("the list of copies is lost: ", list.status().message()));
    SHEAF_TRY(aside_.AddList(++last_segment_number_, unread));
  } else if (absent) {
    // So that the segment of a first draft is not taken for that of a lost list.
    std::ignore = WriteList({});
  } else {
    SHEAF_TRY(list);
    for (const CopyRecord& record : list->copies) {
      for (const SegmentRef& ref : SegmentsOf(record)) {
        last_segment_number_ = std::max(last_segment_number_, ref.number);
      }
      aside_.IsRejected(record) ? aside_.Add(record) : unloaded_.copies.push_back(record);
    }
    heap_->set_limit_bytes(0);
    loaded_early_ = LoadFirstCopies(env_, *heap_, options_.threads, unloaded_, first, copies_);
    Publish();
  }

  for (const uint64_t number : segments_) {
    if (number > aside_.last_unlisted_segment()) break;
    const auto file = env_.Open(SegmentFileName(number));
    const Result<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
    if (size.ok()) unlisted_bytes_[number] = *size;
  }

  // The last process may have died between renaming the list and syncing the folder.
  if (!names.empty() && !env_.SyncFolder().ok()) {
    list_stale_ = true;
    doubtful_segments_ = segments_;
  }
  return {};
}

Damage LocalStore::LoadRest() {
  Load(std::exchange(unloaded_, {}), unreported_, std::exchange(loaded_early_, {}));
  Tidy();
  return std::exchange(unreported_, {});
}

// The limit holds only beside a draft, which may be fetching the same rows.
void LocalStore::Load(const CopyList& list, Damage& damage, LoadedTables spared) {
  if (drafts_.empty()) heap_->set_limit_bytes(0);
  LoadCopies(env_, *heap_, options_.threads, list, copies_, damage, std::move(spared));
  heap_->set_limit_bytes(options_.memory_limit_bytes);
  for (const CopyRecord& record : list.copies) {
    if (copies_.contains(record.key)) {
      aside_.Remove(record.key);
    } else {
      aside_.Add(record);
    }
  }
}

Unserved LocalStore::ListUnserved() const {
  Unserved unserved{.unlisted = !aside_.lists().empty(), .unread = aside_.has_unread_list()};
  for (const auto& [key, record] : aside_.copies())
    unserved.copies[key] = {record.tables, aside_.IsRejected(record)};
  return unserved;
}

void LocalStore::Reject(const CopyKey& key) {
  if (!copies_.contains(key)) return;
  Unload(key);
  aside_.Reject(aside_.copies().at(key));
}

void LocalStore::Unload(const CopyKey& key) {
  const auto held = copies_.find(key);
  if (held == copies_.end()) return;
  aside_.Add(held->second.record);
  copies_.erase(held);
  Publish();
  Tidy();
}

std::vector<CopyHandle> LocalStore::Reload(std::span<const CopyKey> keys) {
  CopyList list;
  for (const auto& [key, record] : aside_.copies()) {
    if (std::ranges::find(keys, key) != keys.end()) list.copies.push_back(record);
  }
  Damage known_already;
  Load(list, known_already);
  Publish();
  RecoverLostLists();
  Tidy();
  std::vector<CopyHandle> loaded;
  for (const CopyRecord& record : list.copies) {
    if (CopyHandle copy = Find(record.key)) loaded.push_back(std::move(copy));
  }
  return loaded;
}

void LocalStore::RecoverLostLists() {
  for (const auto& [number, list] : aside_.ReadLists()) {
    for (const CopyRecord& record : list.copies) {
      if (!copies_.contains(record.key) && !aside_.copies().contains(record.key)) aside_.Add(record);
    }
    if (WriteList(CurrentList()).ok()) aside_.RemoveList(number);
  }
}

void LocalStore::DropUnlisted() {
  for (const uint64_t number : std::set(aside_.lists())) aside_.RemoveList(number);
  Tidy();
}

Result<OpenDraft*> LocalStore::FindDraft(const DraftKey& key) {
  const auto found = drafts_.find(key);
  if (found == drafts_.end()) return Error(Code::kNotFound, "no draft is open for ", key);
  SHEAF_TRY(found->second.records.failure());
  return &found->second;
}

Status LocalStore::Reserve(OpenDraft& draft, uint64_t bytes) {
  const auto more = [&] { return bytes - std::min(bytes, draft.reserved_bytes + draft.reused_bytes); };
  if (more() == 0) return {};
  directory_.Reclaim();
  if (!heap_->Admit(more()).ok()) {
    options_.make_room();
    directory_.Reclaim();
    ReleaseSparePages(copies_);
  }
  if (!heap_->Admit(more()).ok()) draft.reused_bytes = ReusableBytes(draft);
  SHEAF_TRY(heap_->Admit(more()));
  draft.reserved_bytes += more();
  return {};
}

// Nothing keeps these slots for the draft, so its seal may still find too few.
uint64_t LocalStore::ReusableBytes(const OpenDraft& draft) const {
  uint64_t bytes = 0;
  for (const auto& [name, table] : draft.tables) {
    const Snapshot::Handle host = Roomiest(copies_, name, table.row_bytes);
    if (host == nullptr) continue;
    const uint64_t rows = table.most_rows > 0 ? table.most_rows : kMaxRowsPerTable;
    bytes += std::min(FreeSlotBytes(*host), rows * host->arena().stride());
  }
  return bytes;
}

// Staged tables have room for the most rows that may come. If that is more than the memory limit allows, the
// draft goes without them.
void LocalStore::Stage(OpenDraft& draft, std::span<const ExpectedTable> expected) {
  uint64_t bytes = 0;
  for (const ExpectedTable& table : expected) {
    if (table.most_rows > kMaxRowsPerTable) return;
    if (!table.patched) bytes += MemoryForRows(table.most_rows, table.row_bytes);
  }
  if (bytes == 0 || !heap_->Admit(bytes + draft.index_copy_bytes).ok()) return;
  draft.reserved_bytes = std::max(draft.reserved_bytes, bytes + draft.index_copy_bytes);
  draft.records.Stage(*heap_, expected, draft.reserved_bytes);
}

Status LocalStore::BeginDraft(const DraftKey& key, uint64_t memory_bytes,
                              std::span<const ExpectedTable> expected) {
  auto draft = drafts_.find(key);
  const bool is_new = draft == drafts_.end();
  if (is_new)
    draft = drafts_.emplace(key, OpenDraft{Draft(env_, NewSegmentNumber(), options_.threads)}).first;
  SHEAF_TRY(draft->second.records.failure());
  if (is_new) draft->second.index_copy_bytes = IndexBytesToCopy(copies_, expected);
  for (const ExpectedTable& table : expected) draft->second.tables.emplace(table.name, table);
  Status reserved = Reserve(draft->second, memory_bytes + draft->second.index_copy_bytes);
  if (reserved.ok() && is_new) Stage(draft->second, expected);
  if (!reserved.ok() && is_new) drafts_.erase(draft);
  UpdateUsage();
  return reserved;
}

Status LocalStore::Append(const DraftKey& key, const std::string& writer, uint64_t sequence,
                          std::span<const RecordBatch> batches, std::optional<uint32_t> part) {
  SHEAF_ASSIGN(OpenDraft* const draft, FindDraft(key));
  Draft& records = draft->records;
  if (records.Has(writer, sequence)) return {};
  for (const RecordBatch& batch : batches) SHEAF_TRY(batch.Validate());
  if (records.finished()) return Error(Code::kConflict, "the draft is sealed and takes no more records");

  for (const RecordBatch& batch : batches) {
    if (batch.upserts() > 0 && !draft->tables.contains(batch.table))
      draft->tables[batch.table] = {.name = batch.table, .row_bytes = batch.row_bytes};
  }
  const uint64_t disk_before = records.disk_bytes();
  Status status = Reserve(*draft, records.MemoryWith(writer, part, batches) + draft->index_copy_bytes);
  const bool has_memory = status.ok();
  status = has_memory ? records.Append(writer, part, sequence, batches) : records.Fail(status);
  if (has_memory && status.code() == Code::kNoSpace) Purge();
  if (!status.ok()) {
    Tidy();
    return status;
  }
  // Appends are many, so they do not go through every segment.
  disk_bytes_ += records.disk_bytes() - disk_before;
  CountMemory();
  return {};
}

Result<CopyHandle> LocalStore::Seal(const SealSpec& spec, std::optional<Conflict>* conflict) {
  SHEAF_TRY(CheckTables(spec));
  if (const auto held = copies_.find(spec.key); held != copies_.end()) {
    SHEAF_TRY(CheckOutcome(spec, held->second.record.tables));
    SHEAF_TRY(EnsureDurable(held->second.record));
    if (list_stale_ || !ReadCopyList(env_).ok()) {
      SHEAF_TRY(WriteList(CurrentList()));
    }
    return held->second.copy;
  }
  OpenDraft* draft = nullptr;
  if (spec.draft) {
    SHEAF_ASSIGN(draft, FindDraft(*spec.draft));
  }
  // The reservation becomes the copy's memory.
  const uint64_t reserved_bytes = draft != nullptr ? std::exchange(draft->reserved_bytes, 0) : 0;
  Tidy();
  Draft* const records = draft != nullptr ? &draft->records : nullptr;
  Result<CopyHandle> copy = SealNew(spec, records, conflict);
  if (copy.status().code() == Code::kCorrupt && MendMemory(BasesOf(spec))) {
    check_due_ = true;
    copy = SealNew(spec, records, conflict);
  }
  if (records != nullptr) records->Unstage();
  if (copy.status().code() == Code::kNoSpace) ReleaseSparePages(copies_);  // For the next try.
  if (!copy.ok() && draft != nullptr) draft->reserved_bytes = reserved_bytes;
  Tidy();
  return copy;
}

Result<CopyHandle> LocalStore::SealNew(const SealSpec& spec, Draft* draft,
                                       std::optional<Conflict>* conflict) {
  const auto base_of = [&](const SealTable& table) { return table.lender ? table.lender : spec.base; };
  std::map<std::optional<CopyKey>, const HeldCopy*> bases;
  for (const SealTable& table : spec.tables) {
    const std::optional<CopyKey> key = base_of(table);
    if (table.action == TableAction::kReplace || bases.contains(key)) continue;
    if (!key) return Error(Code::kInvalidArgument, "tables are carried or patched, but there is no base");
    const auto found = copies_.find(*key);
    if (found == copies_.end()) return Error(Code::kNotFound, "the node lacks the base, ", *key);
    bases[key] = &found->second;
    SHEAF_TRY(EnsureDurable(found->second.record));
  }
  if (draft != nullptr) {
    SHEAF_TRY(draft->Finish(spec));
  } else {
    SHEAF_TRY(Draft(env_, 0).Finish(spec));  // Refuses tallies of records that cannot have arrived.
  }

  CopyRecord record{.key = spec.key, .number = spec.number, .note = spec.note};
  std::vector<Snapshot::Handle> snapshots;
  SegmentShelf shelf(env_, /*cold=*/false);
  TableBuilder builder(shelf, *heap_);
  const bool reuses_slots = draft != nullptr && drafts_.at(*spec.draft).reused_bytes > 0;
  for (const SealTable& table : spec.tables) {
    Result<SealedTable> sealed = SealOne(table, bases[base_of(table)], draft, reuses_slots, builder);
    if (conflict != nullptr) *conflict = builder.conflict();
    if (!sealed.ok()) return sealed.status().Within(Cat("table '", table.name, "'"));
    record.tables.push_back({table.name, table.row_bytes, sealed->snapshot->digest()});
    record.chains.push_back(std::move(sealed->chain));
    snapshots.push_back(std::move(sealed->snapshot));
  }
  SHEAF_TRY(CheckOutcome(spec, record.tables));
  if (draft != nullptr) {
    SHEAF_TRY(draft->Sync());
  }

  SHEAF_TRY(WriteListWith(record));
  aside_.Remove(spec.key);
  copies_[spec.key] = HeldCopy::Of(std::move(record), std::move(snapshots));
  Publish();
  return copies_[spec.key].copy;
}

Result<SealedTable> LocalStore::SealOne(const SealTable& table, const HeldCopy* base, Draft* draft,
                                        bool reuses_slots, TableBuilder& builder) const {
  SealedTable sealed;
  if (table.action != TableAction::kReplace) {
    const std::vector<CopyTable>& tables = base->record.tables;
    const auto old = std::ranges::find(tables, table.name, &CopyTable::name);
    if (old == tables.end()) return Error(Code::kInvalidArgument, "the base has no such table");
    if (old->row_bytes != table.row_bytes) {
      return Error(Code::kInvalidArgument, "its rows have ", old->row_bytes, " bytes, not ", table.row_bytes);
    }
    sealed = {base->record.chains[old - tables.begin()], base->copy->snapshots()[old - tables.begin()]};
  }
  const std::optional<Layer> layer = draft != nullptr ? draft->LayerFor(table.name) : std::nullopt;
  if (!layer) {
    if (sealed.snapshot != nullptr) return sealed;
    SHEAF_ASSIGN(sealed.snapshot, builder.Build(table.row_bytes, nullptr, {}));
    return sealed;
  }
  const Snapshot* patched = sealed.chain.empty() ? nullptr : sealed.snapshot.get();
  sealed.chain.push_back(*layer);
  // A draft that is sealed again mostly yields tables that the node has already.
  for (const auto& [key, held] : copies_) {
    const auto& chains = held.record.chains;
    if (const auto same = std::ranges::find(chains, sealed.chain); same != chains.end()) {
      const Snapshot::Handle& snapshot = held.copy->snapshots()[same - chains.begin()];
      if (snapshot->row_bytes() == table.row_bytes) return SealedTable{std::move(sealed.chain), snapshot};
    }
  }
  const Digest tally = draft->UpsertsFor(table.name);
  if (std::optional<StagedTable> staged = draft->TakeStaged(table.name); staged && patched == nullptr) {
    Crew crew(options_.threads);
    sealed.snapshot = std::move(*staged).Finish(*heap_, tally, crew);
    if (sealed.snapshot != nullptr) return sealed;
  }
  const Snapshot::Handle host = reuses_slots ? Roomiest(copies_, table.name, table.row_bytes) : nullptr;
  SHEAF_ASSIGN(sealed.snapshot,
               builder.Build(table.row_bytes, patched, std::span(&*layer, 1), tally, host.get()));
  draft->SetDistinctUpserts(table.name, builder.upserts());
  return sealed;
}

// A seal vouches for the segments that it inherits. This checks that they are there and whole, and first
// rewrites any that is known to be damaged. Reading all their rows is left to the scrub.
Status LocalStore::EnsureDurable(const CopyRecord& record) {
  for (const SegmentRef& ref : SegmentsOf(record)) {
    const Status status = SegmentReader::Check(env_, ref);
    if (NeedsRewriting(status)) {
      NoteDamaged(ref.number);
    } else {
      SHEAF_TRY(status);
    }
  }
  const auto is_damaged = [&](const SegmentRef& ref) { return damaged_segments_.contains(ref.number); };
  while (std::ranges::any_of(SegmentsOf(record), is_damaged)) {
    const Result<bool> step = RestoreStep();
    Tidy();
    if (!step.ok()) return step.status().Within("cannot rewrite a damaged segment");
  }
  return {};
}

void LocalStore::NoteDamaged(uint64_t segment) {
  damaged_segments_.insert(segment);
  damaged_ = true;
  upkeep_due_ = true;
}

void LocalStore::CloseDraft(const DraftKey& key) {
  upkeep_due_ |= drafts_.erase(key) > 0;
  Tidy();
}

void LocalStore::Drop(const CopyKey& key) {
  if (copies_.erase(key) == 0 && !aside_.Remove(key)) return;
  sweep_goal_.most_bytes = SweepGoal().most_bytes;
  Publish();
  // If this fails the segments go all the same: on a full disk, that is what makes room for the list.
  std::ignore = WriteList(CurrentList());
  Tidy();
}

Result<bool> LocalStore::Maintain() {
  directory_.Reclaim();
  if (heap_->used_bytes() < heap_bytes_) upkeep_due_ = true;  // A reader has let go of a version.
  if (!upkeep_due_ && !list_stale_) return false;
  Result<bool> worked = MaintainStep();
  Tidy();
  upkeep_due_ = !worked.ok() || *worked;
  return worked;
}

Result<bool> LocalStore::MaintainStep() {
  if (const Result<bool> moved = RepackOneTable(*heap_, copies_); !moved.ok()) {
    SuspectMemory();
  } else if (*moved) {
    Publish();
    return true;
  }
  heap_->Trim();
  if (list_stale_) {
    SHEAF_TRY(WriteList(CurrentList()));
    return true;
  }
  SHEAF_ASSIGN(const bool restored, RestoreStep());
  return restored ? true : SweepStep();
}

Result<bool> LocalStore::RestoreStep() {
  if (!restoration_) {
    if (damaged_segments_.empty()) return false;
    std::vector<Restoration::Rewrite> plan = Restoration::Plan(copies_, damaged_segments_);
    if (plan.empty()) return false;
    sweep_.reset();
    restoration_.emplace(env_, NewSegmentNumber(), std::move(plan));
  }
  const Result<bool> complete = restoration_->Step();
  if (complete.ok() && !*complete) return true;
  if (complete.status().code() == Code::kCorrupt) SuspectMemory();
  const Status status = complete.ok() ? CommitCompaction(*restoration_) : complete.status();
  restoration_.reset();
  SHEAF_TRY(status);
  return true;
}

void LocalStore::Purge() {
  sweep_goal_.purge_through = last_segment_number_;
  sweep_is_stale_ = true;
  upkeep_due_ = true;
}

Result<bool> LocalStore::SweepStep() {
  if (sweep_) sweep_->KeepTo(SegmentsOf(copies_));
  if (!sweep_) {
    Sweep::Plan plan = Sweep::MakePlan(copies_, sweep_goal_);
    if (plan.walks.empty()) return false;
    sweep_.emplace(env_, NewSegmentNumber(), std::move(plan), options_.index_seed);
    sweep_is_stale_ = false;
  }
  const Result<bool> complete = sweep_->Step();
  if (complete.ok() && !*complete) return true;
  const bool found_work = !complete.ok() || sweep_->changes_any_chain();
  const Status status = complete.ok() && found_work ? CommitCompaction(*sweep_) : complete.status();
  if (const std::optional<uint64_t> source = sweep_->damaged_source()) NoteDamaged(*source);
  // Smaller segments may still fit, and make room for the larger ones.
  if (status.code() == Code::kNoSpace) sweep_goal_.most_bytes = sweep_->RoomFound();
  if (status.ok() && (found_work || sweep_goal_.purge_through > 0))
    sweep_goal_.most_bytes = SweepGoal().most_bytes;
  if (!found_work && !sweep_is_stale_) sweep_goal_.purge_through = 0;
  sweep_.reset();
  SHEAF_TRY(status);
  return found_work || sweep_is_stale_;
}

Status LocalStore::CommitCompaction(const Compaction& compaction) {
  SHEAF_TRY(env_.SyncFolder());
  CopyList list = CurrentList();
  for (CopyRecord& record : list.copies) {
    for (Chain& chain : record.chains) chain = compaction.Translate(chain);
  }
  doubtful_segments_.insert(compaction.segment_number());
  SHEAF_TRY(WriteList(list));
  for (CopyRecord& record : list.copies) {
    if (const auto held = copies_.find(record.key); held != copies_.end()) {
      held->second.record = std::move(record);
    } else {
      aside_.Add(record);
    }
  }
  return {};
}

ScrubProgress LocalStore::Scrub(uint64_t max_bytes) {
  ScrubProgress progress;
  if (!scrubber_) {
    scrubber_.emplace(env_, copies_);
    const Status read = ReadCopyList(env_).status();
    // A lost list is set aside, and no other need be written until there is a copy.
    const bool needs_none = read.code() == Code::kNotFound && copies_.empty();
    if (!read.ok() && read.code() != Code::kOverloaded && !needs_none) {
      unreported_.findings.push_back(Cat("the list of copies is damaged: ", read.message()));
      list_stale_ = true;
    }
  }
  const Scrubber::Findings findings = scrubber_->Step(max_bytes, copies_);
  progress.checked_bytes = findings.checked_bytes;
  progress.pass_bytes = scrubber_->pass_bytes();
  progress.pass_complete = scrubber_->done();
  if (progress.pass_complete) scrubber_.reset();
  for (const uint64_t segment : findings.damaged_segments) NoteDamaged(segment);
  ReloadFromDisk(findings);
  progress.damage = CheckMemory({});
  return progress;
}

Damage LocalStore::CheckMemory(std::span<const CopyKey> keys) {
  if (std::exchange(memory_suspect_, false)) {
    unreported_.findings.emplace_back("a compaction found damaged rows in memory");
    MendMemory(List());
  } else {
    MendMemory(keys);
  }
  check_due_ = false;
  // One may have been loaded or sealed again since.
  std::erase_if(unreported_.lost, [&](const CopyKey& key) { return copies_.contains(key); });
  return std::exchange(unreported_, {});
}

// Returns whether it had to reload a table.
bool LocalStore::MendMemory(std::span<const CopyKey> keys) {
  if (keys.empty()) return false;
  Scrubber::Findings findings;
  {
    HeldCopies chosen;
    for (const CopyKey& key : keys) {
      if (copies_.contains(key)) chosen[key] = copies_.at(key);
    }
    Scrubber scrubber(env_, chosen);
    scrubber.SkipFiles();
    findings = scrubber.Step(scrubber.pass_bytes() + 1, chosen);
  }
  ReloadFromDisk(findings);
  for (const CopyKey& key : keys) {
    const auto held = copies_.find(key);
    if (held == copies_.end() || held->second.copy->HasSoundViews()) continue;
    unreported_.findings.push_back(Cat("a directory of ", key, " is damaged in memory"));
    held->second = HeldCopy::Of(held->second.record, held->second.copy->snapshots());
    Publish();
  }
  return !findings.damaged_tables.empty();
}

// Each copy with a damaged table goes on serving while that is read again, if lookups notice the damage and
// there is room for both. Otherwise it is withdrawn meanwhile. Its other tables stay in memory, which may be
// the only place where they are sound.
void LocalStore::ReloadFromDisk(const Scrubber::Findings& findings) {
  std::ranges::copy(findings.lines, std::back_inserter(unreported_.findings));
  const std::set<std::string>& tables = findings.damaged_tables;
  if (tables.empty()) return;
  restoration_.reset();
  if (scrubber_) scrubber_->RestartTable();
  const auto is_damaged = [&](const CopyTable& table) { return tables.contains(table.name); };
  CopyList list;
  LoadedTables spared;
  for (const auto& [key, held] : copies_) {
    const CopyRecord& record = held.record;
    if (std::ranges::none_of(record.tables, is_damaged)) continue;
    list.copies.push_back(record);
    for (size_t i = 0; i < record.tables.size(); ++i) {
      if (!is_damaged(record.tables[i]) && !record.chains[i].empty())
        spared[record.chains[i]] = held.copy->snapshots()[i];
    }
  }
  if (findings.passes_checks || !LoadBeside(list, spared)) {
    for (const CopyRecord& record : list.copies) copies_.erase(record.key);
    Publish();
    directory_.Reclaim();
    Load(list, unreported_, std::move(spared));
    Publish();
  }
  Tidy();
}

// Replaces all of these copies in one step, or none.
bool LocalStore::LoadBeside(const CopyList& list, LoadedTables spared) {
  HeldCopies next = copies_;
  for (const CopyRecord& record : list.copies) next.erase(record.key);
  Damage failures;
  LoadCopies(env_, *heap_, options_.threads, list, next, failures, std::move(spared));
  if (!failures.lost.empty()) return false;
  copies_ = std::move(next);
  Publish();
  return true;
}

CopyList LocalStore::CurrentList() const {
  CopyList list;
  for (const auto& [key, record] : aside_.copies()) list.copies.push_back(record);
  for (const auto& [key, held] : copies_) list.copies.push_back(held.record);
  return list;
}

std::set<SegmentRef> LocalStore::ListedSegments() const {
  std::set<SegmentRef> segments = SegmentsOf(copies_);
  for (const auto& [key, record] : aside_.copies()) segments.merge(SegmentsOf(record));
  return segments;
}

// After a late failure the disk may name `replacement` in place of a copy that is set aside, so the segments
// of both stay. An early one keeps nothing, since a full disk needs that room for the list.
Status LocalStore::WriteList(const CopyList& list, const CopyRecord* replacement) {
  list_stale_ = true;
  SHEAF_TRY(StageCheckedFile(env_, kCopyListFileName, AsText(Encode(list))));
  if (replacement != nullptr) {
    for (const SegmentRef& ref : SegmentsOf(*replacement)) doubtful_segments_.insert(ref.number);
  }
  SHEAF_TRY(CommitCheckedFile(env_, kCopyListFileName));
  list_stale_ = false;
  doubtful_segments_.clear();
  return {};
}

// Only one try at a replacement is in doubt at a time, or their segments would pile up.
Status LocalStore::WriteListWith(const CopyRecord& record) {
  CopyList list = CurrentList();
  const bool replaces = aside_.copies().contains(record.key);
  if (replaces && !doubtful_segments_.empty()) {
    SHEAF_TRY(WriteList(list));
  }
  std::erase_if(list.copies, [&](const CopyRecord& aside) { return aside.key == record.key; });
  list.copies.push_back(record);
  return WriteList(list, replaces ? &record : nullptr);
}

uint64_t LocalStore::NewSegmentNumber() {
  segments_.insert(++last_segment_number_);
  return last_segment_number_;
}

void LocalStore::Publish() {
  std::vector<CopyHandle> handles;
  for (const auto& [key, held] : copies_) handles.push_back(held.copy);
  directory_.Publish(handles);
  if (scrubber_) scrubber_->LetGo(copies_);
  sweep_is_stale_ = true;
  upkeep_due_ = true;
}

// Frees the memory and the files that nothing refers to.
void LocalStore::Tidy() {
  directory_.Reclaim();
  std::set<uint64_t> needed = doubtful_segments_;
  for (const SegmentRef& ref : ListedSegments()) needed.insert(ref.number);
  if (compaction() != nullptr) needed.insert(compaction()->segment_number());
  for (const auto& [key, draft] : drafts_) {
    if (draft.records.failure().ok()) needed.insert(draft.records.segment_number());
  }
  // A file that cannot be removed is tried again next time.
  std::erase_if(segments_, [&](uint64_t number) {
    return !needed.contains(number) && number > aside_.last_unlisted_segment() &&
           env_.Remove(SegmentFileName(number)).ok();
  });
  std::erase_if(damaged_segments_, [&](uint64_t number) { return !needed.contains(number); });
  std::erase_if(unlisted_bytes_, [&](const auto& entry) { return !segments_.contains(entry.first); });
  UpdateUsage();
}

void LocalStore::UpdateUsage() {
  const auto is_damaged = [&](const SegmentRef& ref) { return damaged_segments_.contains(ref.number); };
  damaged_ = !damaged_segments_.empty() && std::ranges::any_of(SegmentsOf(copies_), is_damaged);
  std::map<uint64_t, uint64_t> file_bytes = unlisted_bytes_;
  for (const SegmentRef& ref : ListedSegments()) file_bytes[ref.number] = ref.file_bytes;
  if (compaction() != nullptr) file_bytes[compaction()->segment_number()] = compaction()->bytes();
  for (const auto& [key, draft] : drafts_) {
    if (draft.records.failure().ok()) file_bytes[draft.records.segment_number()] = draft.records.disk_bytes();
  }
  uint64_t disk_bytes = 0;
  for (const auto& [number, bytes] : file_bytes) disk_bytes += bytes;
  disk_bytes_ = disk_bytes;
  CountMemory();
}

// Staged tables are shown as reserved, though to the heap they are in use.
void LocalStore::CountMemory() {
  uint64_t reserved_bytes = 0;
  uint64_t staged_bytes = 0;
  for (const auto& [key, draft] : drafts_) {
    if (!draft.records.failure().ok()) continue;
    const uint64_t staged = draft.records.staged_bytes();
    reserved_bytes += std::max(draft.reserved_bytes, staged);
    staged_bytes += staged;
  }
  heap_->set_reserved_bytes(reserved_bytes - staged_bytes);
  const uint64_t heap_bytes = heap_->used_bytes();
  upkeep_due_ |= reserved_bytes < reserved_bytes_ || heap_bytes < heap_bytes_;
  heap_bytes_ = heap_bytes;
  memory_bytes_ = heap_bytes - staged_bytes;
  reserved_bytes_ = reserved_bytes;
}

}  // namespace

Result<std::unique_ptr<ShardStore>> ShardStore::OpenFirst(Env& env, const StoreOptions& options,
                                                          std::span<const CopyKey> first) {
  auto store = std::make_unique<LocalStore>(env, options);
  SHEAF_TRY(store->Recover(first));
  return {std::move(store)};
}

Result<std::unique_ptr<ShardStore>> ShardStore::Open(Env& env, const StoreOptions& options, Damage* damage) {
  SHEAF_ASSIGN(std::unique_ptr<ShardStore> store, OpenFirst(env, options, {}));
  Damage found = store->LoadRest();
  store->ShowRest();
  if (damage != nullptr) *damage = std::move(found);
  return {std::move(store)};
}

}  // namespace sheaf
