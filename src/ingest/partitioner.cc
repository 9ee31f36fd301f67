#include "ingest/partitioner.h"

#include <algorithm>
#include <bit>

namespace sheaf {
namespace {

// Messages are as large as they can be while all shards' bins together fit a processor's last-level cache.
constexpr size_t kAllBinsBytes = size_t{16} << 20;
constexpr size_t kMinMessageBytes = size_t{64} << 10;
constexpr size_t kMaxMessageBytes = size_t{256} << 10;
// Buffers come in powers of two, so a full message must leave room for its envelope to stay within one.
constexpr size_t kEnvelopeBytes = 1024;
// What a batch costs in memory besides its records, so that many tiny ones also fill a message.
constexpr size_t kBatchOverheadBytes = 512;

size_t MessageBytes(uint32_t shards) {
  return std::clamp(std::bit_floor(kAllBinsBytes / shards), kMinMessageBytes, kMaxMessageBytes) -
         kEnvelopeBytes;
}

}  // namespace

Partitioner::Partitioner(Plan plan, Uid draft, Uid upload, Sink sink)
    : plan_(plan),
      sink_(std::move(sink)),
      message_bytes_(MessageBytes(plan.shards)),
      bins_(plan.shards),
      outboxes_(plan.shards) {
  for (uint32_t shard = 0; shard < plan.shards; ++shard) {
    outboxes_[shard].message = {.draft = draft, .shard = shard, .upload = upload};
  }
}

Status Partitioner::Upsert(const TableEntry& table, std::span<const uint64_t> ids, ByteSpan rows) {
  SHEAF_CHECK(rows.size() == ids.size() * table.shape.row_bytes());
  return Add(table, table.shape.row_bytes(), ids, rows.data());
}

Status Partitioner::Delete(const TableEntry& table, std::span<const uint64_t> ids) {
  return Add(table, 0, ids, nullptr);
}

Status Partitioner::Finish() {
  SHEAF_TRY(EndRun());
  for (Outbox& outbox : outboxes_) {
    SHEAF_TRY(Send(outbox));
    const WriteRows& last = outbox.message;
    FinishUpload finish{.draft = last.draft, .shard = last.shard, .upload = last.upload};
    for (auto& [name, tally] : outbox.tallies) finish.tables.push_back(std::move(tally));
    SHEAF_TRY(sink_(last.shard, kFinishUpload, Encode(finish)));
  }
  return {};
}

Status Partitioner::Add(const TableEntry& table, size_t row_bytes, std::span<const uint64_t> ids,
                        const std::byte* rows) {
  if (!run_ || run_->row_bytes != row_bytes || run_->table.name != table.name) {
    SHEAF_TRY(StartRun(table, row_bytes));
  }
  const Placement placement = run_->placement;
  const size_t bin_records = run_->bin_records;
  for (size_t i = 0; i < ids.size(); ++i) {
    const uint32_t offset = placement.ShardOf(ids[i]);
    Bin& bin = bins_[offset];
    bin.ids.as<uint64_t>()[bin.records] = ids[i];
    if (row_bytes > 0)
      std::memcpy(bin.rows.data() + bin.records * row_bytes, rows + i * row_bytes, row_bytes);
    if (++bin.records == bin_records) SHEAF_TRY(EmptyBin(offset));
  }
  return {};
}

Status Partitioner::StartRun(const TableEntry& table, size_t row_bytes) {
  SHEAF_TRY(EndRun());
  const size_t bin_records =
      std::max<size_t>(1, (message_bytes_ - kBatchOverheadBytes) / (sizeof(uint64_t) + row_bytes));
  run_ = {.table = table, .placement = {plan_, table}, .row_bytes = row_bytes, .bin_records = bin_records};
  for (Bin& bin : std::span(bins_).first(run_->placement.width())) {
    bin.ids.Resize(bin_records * sizeof(uint64_t));
    bin.rows.Resize(bin_records * row_bytes);
  }
  return {};
}

Status Partitioner::EndRun() {
  for (uint32_t offset = 0; offset < bins_.size(); ++offset) {
    if (bins_[offset].records > 0) SHEAF_TRY(EmptyBin(offset));
  }
  return {};
}

Status Partitioner::EmptyBin(uint32_t offset) {
  Bin& bin = bins_[offset];
  const size_t records = std::exchange(bin.records, 0);
  RecordBatch batch{.table = run_->table.name,
                    .row_bytes = static_cast<uint32_t>(run_->table.shape.row_bytes())};
  (run_->row_bytes > 0 ? batch.ids : batch.deleted) =
      Bytes::Copy(bin.ids.span().first(records * sizeof(uint64_t)));
  batch.rows = Bytes::Copy(bin.rows.span().first(records * run_->row_bytes));
  TableTally tally;
  tally.Add(batch);

  const size_t bytes = kBatchOverheadBytes + records * (sizeof(uint64_t) + run_->row_bytes);
  for (uint32_t copy = 0; copy < run_->placement.copies(); ++copy) {
    Outbox& outbox = outboxes_[run_->placement.FirstShard(copy) + offset];
    TableTally& total = outbox.tallies[batch.table];
    total.table = batch.table;
    total.upserts += tally.upserts;
    total.deletes += tally.deletes;

    if (outbox.bytes + bytes > message_bytes_) SHEAF_TRY(Send(outbox));
    outbox.message.batches.push_back(batch);
    outbox.bytes += bytes;
    // A full bin leaves at once, while it is still in the cache.
    if (records == run_->bin_records) SHEAF_TRY(Send(outbox));
  }
  return {};
}

Status Partitioner::Send(Outbox& outbox) {
  WriteRows& message = outbox.message;
  if (message.batches.empty()) return {};
  Bytes encoded = Encode(message);
  ++message.sequence;
  message.batches.clear();
  outbox.bytes = 0;
  return sink_(message.shard, kWriteRows, std::move(encoded));
}

}  // namespace sheaf
