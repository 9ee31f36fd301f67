#include "shard/draft_inlets.h"

namespace sheaf {
namespace {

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

Status DraftInlet::Write(const WriteRows& message) {
  uint64_t rows = 0;
  for (const RecordBatch& batch : message.batches) {
    SHEAF_TRY(CheckBatch(draft, batch));
    rows += batch.upserts() + batch.deletes();
  }
  SHEAF_TRY(store.Append({message.draft, message.shard}, message.upload.ToString(), message.sequence,
                         message.batches, message.part));
  received_rows += rows;
  if (message.sequence == 0) {
    const std::lock_guard lock(mutex);
    begun[message.upload].part = message.part;
  }
  return {};
}

bool DraftInlets::TryWrite(const Bytes& request) {
  const Result<WriteRows> message = Decode<WriteRows>(request);
  if (!message.ok()) return false;
  const auto found = inlets_.find({message->draft, message->shard});
  return found != inlets_.end() && found->second->Write(*message).ok();
}

}  // namespace sheaf
