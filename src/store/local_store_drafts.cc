// From a draft's first reservation to its seal.
#include <algorithm>

#include "store/local_store.h"
#include "store/repack.h"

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
    if (table.replays_from) bases.insert(*table.replays_from);
  }
  return {bases.begin(), bases.end()};
}

// Null if the node lacks it.
const Snapshot* PatchedBy(const HeldCopies& copies, const ExpectedTable& table) {
  const auto held = copies.find(table.base);
  return held != copies.end() ? held->second.copy->FindSnapshot(table.name, table.row_bytes) : nullptr;
}

// A patch of unknown size may touch every page, or only one.
void SizeIndexCopies(const HeldCopies& copies, std::span<const ExpectedTable> expected,
                     ReservedDraft& draft) {
  for (const ExpectedTable& table : expected) {
    if (!table.patched || !copies.contains(table.base)) continue;
    if (const Snapshot* base = PatchedBy(copies, table)) {
      if (table.most_rows == 0) draft.guessed_bytes += base->IndexBytesToCopy(kMaxRowsPerTable);
      if (table.most_rows > 0) draft.index_copy_bytes += base->IndexBytesToCopy(table.most_rows);
    }
    // Pages that it fills again and again get room for half as many rows again.
    draft.index_copy_bytes += IndexPage::BucketsFor(table.most_rows) / 2 * sizeof(Bucket);
  }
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

}  // namespace

Result<ReservedDraft*> LocalStore::FindDraft(const DraftKey& key) {
  const auto found = drafts_.find(key);
  if (found == drafts_.end()) return Error(Code::kNotFound, "no draft is open for ", key);
  SHEAF_TRY(found->second.records.failure());
  return &found->second;
}

Status LocalStore::Reserve(ReservedDraft& draft, uint64_t bytes, bool is_guess) {
  const auto more = [&] { return bytes - std::min(bytes, draft.reserved_bytes + draft.reused_bytes); };
  if (more() == 0) return {};
  directory_.Reclaim();
  if (!heap_->Admit(more()).ok()) {
    options_.make_room();
    directory_.Reclaim();
    ReleaseSpareMemory(copies_);
  }
  const auto fits = [&] {
    if (!heap_->Admit(more()).ok() || draft.reused_bytes > 0) draft.reused_bytes = ReusableBytes(draft);
    return heap_->Admit(more());
  };
  Status admitted = fits();
  while (!admitted.ok() && !is_guess && SqueezeFor(draft)) admitted = fits();
  SHEAF_TRY(admitted);
  draft.reserved_bytes += more();
  return {};
}

// A burst of deltas leaves free slots that only their own table could use, and a rebuild then strands them.
bool LocalStore::SqueezeFor(ReservedDraft& draft) {
  const auto counts_on_slots = [&](const auto& other) {
    return &other.second != &draft && other.second.reused_bytes > 0;
  };
  if (std::ranges::any_of(drafts_, counts_on_slots)) return false;
  // The new index pages need room only until the old ones go, so the draft lends what it has.
  const uint64_t lent_bytes = std::exchange(draft.reserved_bytes, 0);
  CountMemory();
  const Result<bool> moved = SqueezeOneTable(*heap_, copies_);
  draft.reserved_bytes = lent_bytes;
  CountMemory();
  if (!moved.ok()) SuspectMemory();
  if (!moved.ok() || !*moved) return false;
  Publish();
  directory_.Reclaim();
  ReleaseSpareMemory(copies_);
  return true;
}

// A guess refuses nothing: without it, the seal takes the pages that it needs, if they fit.
Status LocalStore::ReserveWithIndex(ReservedDraft& draft, uint64_t row_bytes) {
  const uint64_t bytes = row_bytes + draft.index_copy_bytes;
  if (draft.guessed_bytes > 0 && Reserve(draft, bytes + draft.guessed_bytes, /*is_guess=*/true).ok())
    return {};
  draft.guessed_bytes = 0;
  return Reserve(draft, bytes, /*is_guess=*/false);
}

// Nothing keeps these slots for the draft, so its seal may still find too few.
uint64_t LocalStore::ReusableBytes(const ReservedDraft& draft) const {
  uint64_t bytes = 0;
  for (const auto& [name, table] : draft.tables) {
    const Snapshot* host =
        table.patched ? PatchedBy(copies_, table) : Roomiest(copies_, name, table.row_bytes).get();
    if (host == nullptr) continue;
    const uint64_t rows = table.most_rows > 0 ? table.most_rows : kMaxRowsPerTable;
    bytes += std::min(FreeSlotBytes(*host), rows * host->arena().stride());
  }
  return bytes;
}

// Staged tables have room for the most rows that may come. If that is more than the memory limit allows, the
// draft goes without them.
void LocalStore::Stage(ReservedDraft& draft, std::span<const ExpectedTable> expected) {
  uint64_t bytes = 0;
  for (const ExpectedTable& table : expected) {
    if (table.most_rows > kMaxRowsPerTable) return;
    if (!table.patched) bytes += MemoryForRows(table.most_rows, table.row_bytes);
  }
  const uint64_t index_bytes = draft.index_copy_bytes + draft.guessed_bytes;
  if (bytes == 0 || !heap_->Admit(bytes + index_bytes).ok()) return;
  draft.reserved_bytes = std::max(draft.reserved_bytes, bytes + index_bytes);
  draft.records.Stage(*heap_, expected, draft.reserved_bytes);
}

Status LocalStore::BeginDraft(const DraftKey& key, uint64_t memory_bytes,
                              std::span<const ExpectedTable> expected) {
  auto draft = drafts_.find(key);
  const bool is_new = draft == drafts_.end();
  if (is_new)
    draft = drafts_.emplace(key, ReservedDraft{Draft(env_, NewSegmentNumber(), options_.threads)}).first;
  SHEAF_TRY(draft->second.records.failure());
  if (is_new) SizeIndexCopies(copies_, expected, draft->second);
  for (const ExpectedTable& table : expected) draft->second.tables.emplace(table.name, table);
  Status reserved = ReserveWithIndex(draft->second, memory_bytes);
  if (reserved.ok() && is_new) Stage(draft->second, expected);
  if (!reserved.ok() && is_new) drafts_.erase(draft);
  UpdateUsage();
  return reserved;
}

Status LocalStore::Append(const DraftKey& key, const std::string& writer, uint64_t sequence,
                          std::span<const RecordBatch> batches, std::optional<uint32_t> part) {
  SHEAF_ASSIGN(ReservedDraft* const draft, FindDraft(key));
  Draft& records = draft->records;
  if (records.Has(writer, sequence)) return {};
  for (const RecordBatch& batch : batches) SHEAF_TRY(batch.Validate());
  if (records.finished()) return Error(Code::kConflict, "the draft is sealed and takes no more records");

  for (const RecordBatch& batch : batches) {
    if (batch.upserts() > 0 && !draft->tables.contains(batch.table))
      draft->tables[batch.table] = {.name = batch.table, .row_bytes = batch.row_bytes};
  }
  const uint64_t disk_before = records.disk_bytes();
  Status status = ReserveWithIndex(*draft, records.MemoryWith(writer, part, batches));
  const bool has_memory = status.ok();
  status = has_memory ? records.Append(writer, part, sequence, batches) : records.Fail(status);
  if (has_memory && status.code() == Code::kNoSpace) Purge();
  if (!status.ok()) {
    Tidy();
    return status;
  }
  // Appends are many, so they do not go through every segment.
  disk_bytes_ += records.disk_bytes() - disk_before;
  OweSweep(records.disk_bytes() - disk_before, batches.size());
  CountMemory();
  return {};
}

Result<CopyHandle> LocalStore::Seal(const SealSpec& spec, std::optional<Conflict>* conflict) {
  SHEAF_TRY(CheckTables(spec));
  if (const auto held = copies_.find(spec.key); held != copies_.end()) {
    SHEAF_TRY(CheckOutcome(spec, held->second.record->tables));
    SHEAF_TRY(EnsureDurable(spec.key));
    if (list_stale_ || !list_file_.Verify().ok()) {
      SHEAF_TRY(WriteList(CurrentList()));
    }
    return held->second.copy;
  }
  ReservedDraft* draft = nullptr;
  if (spec.draft) {
    SHEAF_ASSIGN(draft, FindDraft(*spec.draft));
  }
  // The reservation becomes the copy's memory.
  const uint64_t reserved_bytes = draft != nullptr ? std::exchange(draft->reserved_bytes, 0) : 0;
  Tidy();
  Draft* const records = draft != nullptr ? &draft->records : nullptr;
  Result<CopyHandle> copy = SealNew(spec, records, conflict);
  if (copy.status().code() == Code::kCorrupt && draft != nullptr) draft->unfiltered.clear();
  if (copy.status().code() == Code::kCorrupt && MendMemory(BasesOf(spec))) {
    check_due_ = true;
    copy = SealNew(spec, records, conflict);
  }
  if (records != nullptr) records->Unstage();
  if (copy.status().code() == Code::kNoSpace) ReleaseSpareMemory(copies_);  // For the next try.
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
    SHEAF_TRY(EnsureDurable(*key));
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
  std::vector<SealedTable> tables;
  for (const SealTable& table : spec.tables) {
    if (draft != nullptr && drafts_.at(*spec.draft).unfiltered.contains(table.name)) {
      tables.push_back({{*draft->LayerFor(table.name)}, drafts_.at(*spec.draft).unfiltered.at(table.name)});
      continue;
    }
    Result<SealedTable> sealed = SealOne(table, bases[base_of(table)], draft, reuses_slots, builder);
    if (conflict != nullptr) *conflict = builder.conflict();
    if (!sealed.ok()) return sealed.status().Within(Cat("table '", table.name, "'"));
    tables.push_back(*std::move(sealed));
  }
  SHEAF_ASSIGN(std::vector<LeftOutRows> left_out, Filter(spec, tables, shelf));
  for (size_t i = 0; i < tables.size(); ++i) {
    record.tables.push_back({spec.tables[i].name, spec.tables[i].row_bytes, tables[i].snapshot->digest()});
    record.chains.push_back(std::move(tables[i].chain));
    snapshots.push_back(std::move(tables[i].snapshot));
  }
  SHEAF_TRY(CheckOutcome(spec, record.tables));
  if (draft != nullptr) {
    SHEAF_TRY(draft->Sync());
  }

  RecordHandle frozen = Freeze(std::move(record));
  SHEAF_TRY(WriteListWith(frozen));
  aside_.Remove(spec.key);
  copies_[spec.key] = HeldCopy::Of(std::move(frozen), std::move(snapshots));
  copies_[spec.key].left_out = std::move(left_out);
  Publish();
  return copies_[spec.key].copy;
}

Result<SealedTable> LocalStore::SealOne(const SealTable& table, const HeldCopy* base, Draft* draft,
                                        bool reuses_slots, TableBuilder& builder) const {
  SealedTable sealed;
  if (table.action != TableAction::kReplace) {
    const std::optional<uint32_t> old = base->copy->FindTable(table.name);
    if (!old) return Error(Code::kInvalidArgument, "the base has no such table");
    if (const uint32_t row_bytes = base->record->tables[*old].row_bytes; row_bytes != table.row_bytes)
      return Error(Code::kInvalidArgument, "its rows have ", row_bytes, " bytes, not ", table.row_bytes);
    sealed = {base->record->chains[*old], base->copy->snapshots()[*old]};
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
    const std::optional<uint32_t> same = held.copy->FindTable(table.name);
    if (same && held.record->chains[*same] == sealed.chain &&
        held.record->tables[*same].row_bytes == table.row_bytes) {
      return SealedTable{held.record->chains[*same], held.copy->snapshots()[*same]};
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
Status LocalStore::EnsureDurable(const CopyKey& key) {
  for (const SegmentRef& ref : copies_.at(key).record->segments) {
    const Status status = SegmentReader::Check(env_, ref);
    if (NeedsRewriting(status)) {
      NoteDamaged(ref.number);
    } else {
      SHEAF_TRY(status);
    }
  }
  const auto is_damaged = [&](const SegmentRef& ref) { return damaged_segments_.contains(ref.number); };
  while (std::ranges::any_of(copies_.at(key).record->segments, is_damaged)) {
    const Result<bool> step = RestoreStep();
    Tidy();
    if (!step.ok()) return step.status().Within("cannot rewrite a damaged segment");
  }
  return {};
}

void LocalStore::CloseDraft(const DraftKey& key) {
  upkeep_due_ |= drafts_.erase(key) > 0;
  Tidy();
}

}  // namespace sheaf
