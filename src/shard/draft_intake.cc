#include "shard/draft_intake.h"

#include <algorithm>
#include <cmath>

#include "base/memory_ledger.h"
#include "shard/store_values.h"

namespace sheaf {
namespace {

// Rows waiting for the disk, from all writers together.
constexpr MemoryPart kQueue{.most_bytes = size_t{64} << 20, .one_in = 32};

// Hashing deals a table's rows out unevenly. Room for this many standard deviations more than the even share
// is too little for one table in 700.
constexpr double kSpareDeviations = 3;

// For lookups to let go of memory that a draft needs.
constexpr Duration kReadersPause = 50ms;
constexpr int kTriesForReaders = 10;

// What a node takes while it handles a catalog and rewrites its list of copies, in decoded catalogs.
constexpr uint64_t kCatalogsInPassing = 16;
// No node can refuse a rollback or a promotion. Each adds a version, and about so many wait to retire.
constexpr uint64_t kVersionsOfRollbacks = 10;

// What must stay free for the catalogs that follow, and for the store's upkeep. A drop or a rebalance is a
// way to get memory, and needs none.
uint64_t RoomToKeep(const Catalog& catalog, const DraftRecord& draft, const StoreUsage& usage) {
  const auto is_drop = [](const DraftTable& table) { return table.change == ChangeKind::kDrop; };
  if (draft.kind != DraftKind::kPublish || std::ranges::all_of(draft.tables, is_drop)) return 0;
  constexpr uint64_t kBytesPerTable = sizeof(TableEntry) + sizeof(TableRecord);
  uint64_t all_bytes = 0;
  uint64_t most_bytes = draft.tables.size() * kBytesPerTable;
  for (const VersionRecord& version : catalog.versions) {
    uint64_t bytes = version.tables.size() * kBytesPerTable;
    for (const auto& holders : version.holders) bytes += holders.size() * sizeof(std::string);
    all_bytes += bytes;
    most_bytes = std::max(most_bytes, bytes);
  }
  // Each lists its tables, and then has a candidate.
  for (const DraftRecord& other : catalog.drafts) {
    if (other.id != draft.id) all_bytes += (other.tables.size() * kBytesPerTable) + most_bytes;
  }
  return kCatalogsInPassing * (all_bytes + kVersionsOfRollbacks * most_bytes) + usage.upkeep_bytes;
}

struct Expectation {
  uint64_t memory_bytes = 0;
  std::vector<ExpectedTable> tables;
};

// The model's current copy or, on a node that is behind, the latest that it has. Empty if it has none.
CopyKey LikelyBase(const Catalog& catalog, const ShardStore& store, const std::string& model,
                   uint32_t shard) {
  CopyKey base;
  const VersionRecord* current = catalog.Current(model);
  for (const VersionRecord& version : catalog.versions) {
    const CopyKey key{version.manifest.identity, shard};
    if (version.manifest.model != model || store.Find(key) == nullptr) continue;
    base = key;
    if (&version == current) break;
  }
  return base;
}

Expectation Expect(const DraftRecord& draft, uint32_t shard, const CopyKey& base) {
  Expectation expectation;
  for (const DraftTable& table : draft.tables) {
    const Placement placement(draft.plan, table.entry);
    if (table.change == ChangeKind::kDrop || !placement.CopyOn(shard)) continue;
    const uint64_t rows = table.entry.rows / placement.width();
    const auto row_bytes = static_cast<uint32_t>(table.entry.shape.row_bytes());
    expectation.memory_bytes += MemoryForRows(rows, row_bytes);
    const bool patched = table.change == ChangeKind::kPatch;
    if (!patched && rows == 0) continue;
    const double deviation = std::sqrt(static_cast<double>(rows) * (1 - 1.0 / placement.width()));
    const auto spare = static_cast<uint64_t>(std::ceil(kSpareDeviations * deviation));
    expectation.tables.push_back({.name = table.entry.name,
                                  .row_bytes = row_bytes,
                                  .fewest_rows = rows - std::min(rows, 2 * spare),
                                  .most_rows = rows + spare,
                                  .patched = patched,
                                  .base = base});
  }
  return expectation;
}

}  // namespace

DraftIntake::DraftIntake(NodeContext& context, const CatalogKeeper& catalogs, ShardStore& store,
                         DraftInlets& inlets, std::function<void()> on_change)
    : context_(context),
      catalogs_(catalogs),
      store_(store),
      inlets_(inlets),
      on_change_(std::move(on_change)) {}

void DraftIntake::Reconcile() {
  const Catalog& catalog = catalogs_.known();
  std::vector<DraftKey> ended;
  for (const auto& [key, open] : drafts_) {
    const DraftRecord* draft = catalog.FindDraft(key.version);
    if (draft == nullptr || key.shard >= draft->holders.size() ||
        (open.awaits_deletions && !catalogs_.writing()) ||
        (open.error.code() == Code::kNoSpace && open.room_round != draft->room_round)) {
      ended.push_back(key);
    }
  }
  for (const DraftKey& key : ended) {
    Close(key);
    closed_.erase(key);
  }
  std::erase_if(closed_, [&](const DraftKey& key) { return catalog.FindDraft(key.version) == nullptr; });

  for (const DraftRecord& draft : catalog.drafts) {
    for (uint32_t shard = 0; shard < draft.holders.size(); ++shard) {
      const auto open = drafts_.find({draft.id, shard});
      const bool is_writing = draft.state == DraftState::kWriting;
      if (open == drafts_.end()) {
        if (Lists(draft.holders[shard], context_.name()) && (is_writing || JoinsLate(draft, shard)))
          Open(draft, shard);
      } else if (!is_writing && open->second.follower != nullptr) {
        open->second.follower->OnSealing();
      } else if (!is_writing && !std::exchange(open->second.asks_peers, true)) {
        AskPeer({.draft = open->first}, 0);
      }
    }
  }
}

// A follower needs no writer, so it can begin at any time: after a restart, or in a lane that has just come.
bool DraftIntake::JoinsLate(const DraftRecord& draft, uint32_t shard) const {
  return DraftFollower::IsNeeded(draft, shard) && !closed_.contains({draft.id, shard}) &&
         store_.Find({draft.candidate->manifest.identity, shard}) == nullptr;
}

void DraftIntake::Open(const DraftRecord& draft, uint32_t shard) {
  const DraftKey key{draft.id, shard};
  const StoreUsage usage = store_.usage();
  const uint64_t used_bytes = usage.memory_bytes + usage.reserved_bytes;
  const uint64_t spare_bytes = RoomToKeep(catalogs_.known(), draft, usage);
  // The container may run out before the limit does, and the models' rooms must fit that too.
  const uint64_t free_bytes = MemoryRoom();
  const uint64_t most_bytes = std::max<uint64_t>(
      used_bytes + (free_bytes - std::min(free_bytes, DraftInlet::SpareAfter(spare_bytes))), 1);
  const RoomTerms terms = room_.TermsFor(catalogs_.known(), draft, shard,
                                         std::min(context_.options.RowLimitBytes(), most_bytes), used_bytes);
  const auto inlet = std::make_shared<DraftInlet>(store_, draft, terms, spare_bytes);
  OpenDraft& open = drafts_[key] = {.inlet = inlet, .room_round = draft.room_round};
  if (DraftFollower::IsNeeded(draft, shard)) Follow(key, open);
  if (open.follower != nullptr && draft.state != DraftState::kWriting) open.follower->OnSealing();
  Reserve(key, kTriesForReaders);
}

void DraftIntake::Reserve(const DraftKey& key, int tries_left) {
  const std::shared_ptr<DraftInlet> inlet = drafts_.at(key).inlet;
  const CopyKey base = LikelyBase(catalogs_.known(), store_, inlet->draft.model, key.shard);
  context_.host.Compute(
      Lane::kStore,
      [&inlets = inlets_, inlet, key, expectation = Expect(inlet->draft, key.shard, base)]() -> Status {
        inlets.Open(key, inlet);
        SHEAF_TRY(inlet->store.BeginDraft(key, expectation.memory_bytes, expectation.tables));
        SHEAF_TRY(inlet->CheckRoom(key, expectation.memory_bytes));
        return inlet->CheckSpare(key);
      },
      // A retired copy is deleted only after the catalog that retires it has been stored.
      [this, key, inlet, tries_left, may_free_more = catalogs_.writing()](const Status& status) {
        const auto found = drafts_.find(key);
        if (found == drafts_.end()) return;
        if (status.code() == Code::kNoSpace && may_free_more) {
          found->second.awaits_deletions = true;
          found->second.error = Error(Code::kUnavailable, context_.name(), " is making room for the draft");
          return on_change_();
        }
        if (status.code() == Code::kNoSpace && store_.usage().awaits_readers && tries_left > 1) {
          return context_.host.After(kReadersPause, [this, key, inlet, tries_left] {
            if (drafts_.contains(key) && drafts_.at(key).inlet == inlet) Reserve(key, tries_left - 1);
          });
        }
        if (!status.ok()) context_.host.Warn(Cat("cannot open draft ", key.version, ": ", status));
        found->second.begun = true;
        found->second.error = status;
        if (status.ok() && found->second.follower != nullptr) found->second.follower->Start();
        on_change_();
      });
}

void DraftIntake::Close(const DraftKey& key) {
  const auto closing = drafts_.extract(key);
  if (closing.empty()) return;
  closed_.insert(key);
  if (closing.mapped().follower != nullptr) closing.mapped().follower->Stop();
  for (const auto& [number, reply] : closing.mapped().held_questions)
    reply(Error(Code::kCancelled, "draft ", key.version, " takes no more rows"));
  context_.host.Run(
      Lane::kStore,
      [&store = store_, &inlets = inlets_, key] {
        inlets.Close(key);
        store.CloseDraft(key);
      },
      on_change_);
}

Result<DraftIntake::OpenDraft*> DraftIntake::FindOpen(const DraftKey& key) {
  if (const auto found = drafts_.find(key); found != drafts_.end()) {
    SHEAF_TRY(found->second.error);
    return &found->second;
  }
  const Catalog& catalog = catalogs_.known();
  const DraftRecord* draft = catalog.FindDraft(key.version);
  if (draft == nullptr && !IsDraftClosed(catalog, key.version)) {
    return Error(Code::kUnavailable, context_.name(), " has not heard of draft ", key.version);
  }
  if (draft != nullptr && draft->state == DraftState::kWriting) {
    return Error(Code::kNotFound, context_.name(), " does not hold shard ", key.shard, " of draft ",
                 key.version);
  }
  return Error(Code::kCancelled, "draft ", key.version, " takes no more rows");
}

void DraftIntake::Write(WriteRows message, ReplyTask reply) {
  const DraftKey key{message.draft, message.shard};
  const Result<OpenDraft*> open = FindOpen(key);
  if (!open.ok()) return reply(open.status());
  size_t bytes = 0;
  for (const RecordBatch& batch : message.batches) bytes += SizeOf(batch);
  if (queued_bytes_ > 0 && queued_bytes_ + bytes > kQueue.bytes()) {
    return reply(
        Error(Code::kOverloaded, context_.name(), " has ", queued_bytes_, " bytes waiting for its disk"));
  }
  queued_bytes_ += bytes;
  context_.host.Compute(
      Lane::kStore, [inlet = (*open)->inlet, message = std::move(message)] { return inlet->Write(message); },
      [this, key, bytes, reply = std::move(reply)](const Status& status) {
        queued_bytes_ -= bytes;
        if (status.code() == Code::kNoSpace || status.code() == Code::kIoError) OnDiskFailure(key, status);
        // The store has given the draft up, so the writer must not go on trying.
        if (status.code() == Code::kOverloaded) OnDiskFailure(key, {Code::kIoError, status.message()});
        ReplyWith(reply, status);
      });
}

void DraftIntake::OnDiskFailure(const DraftKey& key, const Status& failure) {
  const auto found = drafts_.find(key);
  if (found == drafts_.end() || !found->second.error.ok()) return;
  context_.host.Warn(Cat("cannot write draft ", key.version, ": ", failure));
  found->second.error = failure;
  if (found->second.follower != nullptr) found->second.follower->Stop();
  on_change_();
}

Status DraftIntake::Finish(FinishUpload message) {
  SHEAF_ASSIGN(OpenDraft* const open, FindOpen({message.draft, message.shard}));
  // The others have each been counted with a batch.
  std::erase_if(message.tables, [](const TableTally& tally) {
    return tally.upserts == Digest() && tally.deletes == Digest();
  });
  open->finished_uploads[message.upload] = PackedTallies(message.tables);
  if (!open->held_questions.empty()) {
    const Bytes answer = AnswerToFollowers({message.draft, message.shard});
    for (const auto& [number, reply] : std::exchange(open->held_questions, {})) reply(answer);
  }
  on_change_();
  return {};
}

std::optional<std::vector<WriterTally>> DraftIntake::WritersOf(const DraftRecord& draft,
                                                               uint32_t shard) const {
  const auto found = drafts_.find({draft.id, shard});
  if (found == drafts_.end()) return std::nullopt;
  std::vector<WriterTally> writers;
  for (const auto& [number, part] : draft.parts) {
    const auto upload = found->second.finished_uploads.find(part.upload);
    if (upload == found->second.finished_uploads.end()) return std::nullopt;
    writers.push_back({.writer = part.upload.ToString(), .tables = upload->second});
  }
  return writers;
}

std::vector<DraftReport> DraftIntake::Reports() const {
  std::vector<DraftReport> reports;
  for (const auto& [key, open] : drafts_) {
    if (!open.begun || catalogs_.known().FindDraft(key.version)->state != DraftState::kWriting) continue;
    reports.push_back({.draft = key.version,
                       .shard = key.shard,
                       .error = open.error,
                       .received_rows = open.inlet->received_rows,
                       .is_disk_failure = IsDiskFailure(open.error),
                       .room_round = open.room_round});
  }
  return reports;
}

}  // namespace sheaf
