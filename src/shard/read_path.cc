#include "shard/read_path.h"

#include <array>

#include "base/cpu.h"
#include "base/status.h"
#include "model/shard_call.h"

namespace sheaf {
namespace {

Result<size_t> RowBytesOf(const ShardCall& call, const Copy& copy) {
  const std::span<const CopyTable> tables = copy.tables();
  size_t bytes = 0;
  for (const CallSection& section : call.sections) {
    if (section.table >= tables.size()) {
      return Error(Code::kInvalidArgument, "the version has no table number ", section.table);
    }
    bytes += size_t{section.count} * copy.row_bytes(section.table);
  }
  if (bytes > kMaxCallRowBytes) {
    return Error(Code::kTooLarge, "a call's rows may take at most ", kMaxCallRowBytes, " bytes, not ", bytes);
  }
  return bytes;
}

}  // namespace

Result<Bytes> ReadPath::Answer(ByteSpan call, Duration waited, ThreadLoad load, const ModelScope& scope,
                               uint64_t connection) const {
  if (call.empty()) return Bytes();
  Result<Bytes> reply = Gather(call, waited, load, scope, connection);
  (reply.ok() ? metrics_.calls : metrics_.refused_calls).Add();
  return reply;
}

Status ReadPath::NoteDamaged(const CopyKey& key) const {
  const std::scoped_lock lock(damaged_mutex_);
  damaged_.insert(key);
  return Error(Code::kCorrupt, key, " is damaged in this node's memory, and will be loaded again");
}

std::vector<CopyKey> ReadPath::TakeDamaged() {
  const std::scoped_lock lock(damaged_mutex_);
  std::vector<CopyKey> keys(damaged_.begin(), damaged_.end());
  damaged_.clear();
  return keys;
}

Result<Bytes> ReadPath::Gather(ByteSpan payload, Duration waited, ThreadLoad load, const ModelScope& scope,
                               uint64_t connection) const {
  // A node wakes with cold caches, and would otherwise wait for these one after another.
  const ShardStore* store = store_.load(std::memory_order_acquire);
  models_.Expect();
  misses_.Expect();
  for (const void* soon : std::array<const void*, 3>{store, &metrics_.calls, &metrics_.rows_served})
    Prefetch<Cache::kFirst>(soon);

  SHEAF_ASSIGN(const ShardCall call, ShardCall::Parse(payload));
  const ShardCallHeader& asked = call.header;
  if (asked.IsLateAfter(waited))
    return Error(Code::kDeadlineExceeded, "the deadline passed before the node read the call");
  ModelIndex::News news{.required = news_.required()};
  news.newest = news_.newest();  // read second, so that it is no lower
  const Status admitted = models_.Admit(asked, scope, news);
  if (admitted.code() == Code::kPermissionDenied) return admitted;
  clients_.Note(asked, connection);
  if (call.IsSuperseded(news.required)) return news_.SendBack(call, news.newest);
  SHEAF_TRY(admitted);
  const CopyHandle copy = store == nullptr ? nullptr : store->Find({asked.version, asked.shard});
  if (copy == nullptr) {
    return Error(Code::kVersionUnavailable, "this node does not hold shard ", asked.shard, " of version ",
                 asked.version);
  }
  SHEAF_ASSIGN(const size_t row_bytes, RowBytesOf(call, *copy));

  Buffer reply(ShardReplyBytes(row_bytes, asked.id_count));
  ShardReplyHeader& header = *reply.as<ShardReplyHeader>() = ShardReplyHeader::For(asked, news.newest);
  header.waited_us = static_cast<uint32_t>(waited / 1us);
  header.crowded = load.crowded ? 1 : 0;
  header.advice = load.advice;
  header.grace_ms = news_.grace_ms();
  auto* const statuses = reply.as<RowStatus>(sizeof(ShardReplyHeader) + row_bytes);
  if (!copy->Gather(call.sections, call.ids, reply.data() + sizeof(ShardReplyHeader), statuses)) {
    return NoteDamaged(copy->key());
  }
  SHEAF_TRY(misses_.Check(*copy, call.sections, call.ids, statuses));
  metrics_.rows_served.Add(asked.id_count);
  if (metrics_.calls.value() % TableSampler::kOneCallIn == 0) sampler_.Add(*copy, call.sections, statuses);
  if ((asked.flags & ShardCallHeader::kChecksums) == 0) return std::move(reply).Freeze();
  return ChecksumsReply(call, reply.span(), [&](uint32_t table) { return copy->row_bytes(table); });
}

}  // namespace sheaf
