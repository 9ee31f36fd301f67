#include "shard/draft_intake.h"

#include "shard/store_values.h"

namespace sheaf {
namespace {

// Rows waiting for the disk, from all writers together.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

uint64_t ExpectedMemory(const DraftRecord& draft, uint32_t shard) {
  uint64_t bytes = 0;
  for (const DraftTable& table : draft.tables) {
    const Placement placement(draft.plan, table.entry);
    if (table.change == ChangeKind::kDrop || shard >= placement.FirstShard(placement.copies())) continue;
    bytes += MemoryForRows(table.entry.rows / placement.width(),
                           static_cast<uint32_t>(table.entry.shape.row_bytes()));
  }
  return bytes;
}

Status CheckBatch(const DraftRecord& draft, const RecordBatch& batch) {
  SHEAF_TRY(batch.Validate());
  const DraftTable* table = draft.FindTable(batch.table);
  if (table == nullptr || table->change == ChangeKind::kDrop) {
    return Error(Code::kInvalidArgument, "the draft takes no rows for table ", batch.table);
  }
  if (batch.upserts() > 0 && batch.row_bytes != table->entry.shape.row_bytes()) {
    return Error(Code::kInvalidArgument, "table ", batch.table, " has rows of ",
                 table->entry.shape.row_bytes(), " bytes, not ", batch.row_bytes);
  }
  return {};
}

}  // namespace

DraftIntake::DraftIntake(NodeContext& context, const CatalogKeeper& catalogs, ShardStore& store,
                         std::function<void()> on_change)
    : context_(context), catalogs_(catalogs), store_(store), on_change_(std::move(on_change)) {}

void DraftIntake::Reconcile() {
  const Catalog& catalog = catalogs_.known();
  std::vector<DraftKey> ended;
  for (const auto& [key, open] : drafts_) {
    if (catalog.FindDraft(key.version) == nullptr) ended.push_back(key);
  }
  for (const DraftKey& key : ended) Close(key);

  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.state != DraftState::kWriting) continue;
    for (uint32_t shard = 0; shard < draft.holders.size(); ++shard) {
      if (Lists(draft.holders[shard], context_.name()) && !drafts_.contains({draft.id, shard}))
        Open(draft, shard);
    }
  }
}

void DraftIntake::Open(const DraftRecord& draft, uint32_t shard) {
  const DraftKey key{draft.id, shard};
  drafts_[key] = {};
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, key, bytes = ExpectedMemory(draft, shard)] { return store.BeginDraft(key, bytes); },
      [this, key](const Status& status) {
        const auto found = drafts_.find(key);
        if (found == drafts_.end()) return;
        if (!status.ok()) context_.host.Warn(Cat("cannot open draft ", key.version, ": ", status));
        found->second.begun = true;
        found->second.error = status;
        on_change_();
      });
}

void DraftIntake::Close(const DraftKey& key) {
  if (drafts_.erase(key) == 0) return;
  context_.host.Run(Lane::kStore, [&store = store_, key] { store.CloseDraft(key); }, on_change_);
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

Status DraftIntake::Admit(const WriteRows& message, size_t bytes) {
  SHEAF_TRY(FindOpen({message.draft, message.shard}));
  const DraftRecord* draft = catalogs_.known().FindDraft(message.draft);
  SHEAF_CHECK(draft != nullptr);
  for (const RecordBatch& batch : message.batches) SHEAF_TRY(CheckBatch(*draft, batch));
  if (queued_bytes_ > 0 && queued_bytes_ + bytes > kMaxQueuedBytes) {
    return Error(Code::kOverloaded, context_.name(), " has ", queued_bytes_, " bytes waiting for its disk");
  }
  return {};
}

void DraftIntake::Write(WriteRows message, ReplyTask reply) {
  size_t bytes = 0;
  uint64_t rows = 0;
  for (const RecordBatch& batch : message.batches) {
    bytes += SizeOf(batch);
    rows += batch.upserts() + batch.deletes();
  }
  if (const Status refusal = Admit(message, bytes); !refusal.ok()) return reply(refusal);

  const DraftKey key{message.draft, message.shard};
  queued_bytes_ += bytes;
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, key, message = std::move(message)] {
        return store.Append(key, message.upload.ToString(), message.sequence, message.batches);
      },
      [this, key, bytes, rows, reply = std::move(reply)](const Status& status) {
        queued_bytes_ -= bytes;
        OnAppended(key, rows, status);
        ReplyWith(reply, status);
      });
}

void DraftIntake::OnAppended(const DraftKey& key, uint64_t rows, const Status& status) {
  const auto found = drafts_.find(key);
  if (found == drafts_.end() || !found->second.error.ok()) return;
  if (status.ok()) {
    found->second.received_rows += rows;
  } else if (status.code() == Code::kNoSpace || status.code() == Code::kIoError) {
    context_.host.Warn(Cat("cannot write draft ", key.version, ": ", status));
    found->second.error = status;
    on_change_();
  }
}

Status DraftIntake::Finish(FinishUpload message) {
  SHEAF_ASSIGN(OpenDraft* const open, FindOpen({message.draft, message.shard}));
  open->finished_uploads[message.upload] = std::move(message.tables);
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
    reports.push_back(
        {.draft = key.version, .shard = key.shard, .error = open.error, .received_rows = open.received_rows});
  }
  return reports;
}

}  // namespace sheaf
