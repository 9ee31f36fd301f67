#include "protocol/shard_sorter.h"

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

// The first `size` bytes of a bin, which is left ready for more. A few are copied, so as not to pin the rest.
Bytes TakeFront(Buffer& bin, size_t size) {
  if (size == 0) return {};
  if (size < bin.size() / 2) return Bytes::Copy(bin.span().first(size));
  return std::exchange(bin, Buffer(bin.size())).Share(0, size);
}

}  // namespace

ShardSorter::ShardSorter(Plan plan, Sink sink)
    : plan_(plan),
      sink_(std::move(sink)),
      message_bytes_(MessageBytes(plan.shards)),
      bins_(plan.shards),
      outboxes_(plan.shards) {}

Status ShardSorter::Upsert(const TableEntry& table, std::span<const uint64_t> ids, ByteSpan rows) {
  SHEAF_CHECK(rows.size() == ids.size() * table.shape.row_bytes());
  return Add(table, table.shape.row_bytes(), ids, rows.data());
}

Status ShardSorter::Delete(const TableEntry& table, std::span<const uint64_t> ids) {
  return Add(table, 0, ids, nullptr);
}

Status ShardSorter::Flush() {
  SHEAF_TRY(EndRun());
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) SHEAF_TRY(Send(shard));
  return {};
}

Status ShardSorter::Add(const TableEntry& table, size_t row_bytes, std::span<const uint64_t> ids,
                        const std::byte* rows) {
  if (!run_ || run_->row_bytes != row_bytes || run_->table.name != table.name) {
    SHEAF_TRY(StartRun(table, row_bytes));
  }
  const Placement placement = run_->placement;
  const size_t bin_records = run_->bin_records;
  for (size_t i = 0; i < ids.size(); ++i) {
    const uint32_t offset = placement.OffsetOf(ids[i]);
    Bin& bin = bins_[offset];
    uint64_t* id = bin.ids.as<uint64_t>() + bin.records;
    *id = ids[i];
    // There are more bins than the processor's own prefetcher can follow.
    __builtin_prefetch(id + kCacheLineBytes / sizeof *id, 1);
    if (row_bytes > 0) {
      std::byte* row = bin.rows.data() + bin.records * row_bytes;
      std::memcpy(row, rows + i * row_bytes, row_bytes);
      __builtin_prefetch(row + row_bytes, 1);
    }
    if (++bin.records == bin_records) SHEAF_TRY(EmptyBin(offset));
  }
  return {};
}

Status ShardSorter::StartRun(const TableEntry& table, size_t row_bytes) {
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

Status ShardSorter::EndRun() {
  for (uint32_t offset = 0; offset < bins_.size(); ++offset) {
    if (bins_[offset].records > 0) SHEAF_TRY(EmptyBin(offset));
  }
  return {};
}

Status ShardSorter::EmptyBin(uint32_t offset) {
  Bin& bin = bins_[offset];
  const size_t records = std::exchange(bin.records, 0);
  RecordBatch batch{.table = run_->table.name,
                    .row_bytes = static_cast<uint32_t>(run_->table.shape.row_bytes())};
  (run_->row_bytes > 0 ? batch.ids : batch.deleted) = TakeFront(bin.ids, records * sizeof(uint64_t));
  batch.rows = TakeFront(bin.rows, records * run_->row_bytes);

  const size_t bytes = kBatchOverheadBytes + records * (sizeof(uint64_t) + run_->row_bytes);
  for (uint32_t copy = 0; copy < run_->placement.copies(); ++copy) {
    const uint32_t shard = run_->placement.FirstShard(copy) + offset;
    Outbox& outbox = outboxes_[shard];
    if (outbox.bytes + bytes > message_bytes_) SHEAF_TRY(Send(shard));
    outbox.batches.push_back(batch);
    outbox.bytes += bytes;
    // A full bin leaves at once, while it is still in the cache.
    if (records == run_->bin_records) SHEAF_TRY(Send(shard));
  }
  return {};
}

Status ShardSorter::Send(uint32_t shard) {
  Outbox outbox = std::exchange(outboxes_[shard], {});
  return outbox.batches.empty() ? Status() : sink_(shard, std::move(outbox.batches));
}

}  // namespace sheaf
