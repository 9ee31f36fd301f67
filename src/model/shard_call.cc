#include "model/shard_call.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {

Result<ShardCall> ShardCall::Parse(ByteSpan payload) {
  const auto malformed = [] { return Error(Code::kInvalidArgument, "malformed shard call"); };
  if (payload.size() < ShardCallHeader::kFewestBytes) return malformed();
  const auto header = ShardCallHeader::Peek(payload);
  if (header.header_bytes < ShardCallHeader::kFewestBytes || header.header_bytes % sizeof(uint64_t) != 0)
    return malformed();
  if ((header.flags &
       ~(ShardCallHeader::kIfCurrent | ShardCallHeader::kAllowPartial | ShardCallHeader::kChecksums)) != 0) {
    return Error(Code::kInvalidArgument, "the call needs a later release than this server's");
  }
  if (header.id_count > kMaxCallIds || header.section_count > kMaxCallIds)
    return Error(Code::kTooLarge, "a call has at most ", kMaxCallIds, " IDs");

  const size_t sections_start = header.header_bytes + (header.id_count * sizeof(uint64_t));
  if (payload.size() != sections_start + (header.section_count * sizeof(CallSection))) return malformed();
  const ShardCall call{
      .header = header,
      .ids = {reinterpret_cast<const uint64_t*>(payload.data() + header.header_bytes), header.id_count},
      .sections = {reinterpret_cast<const CallSection*>(payload.data() + sections_start),
                   header.section_count}};

  uint64_t total = 0;
  for (const CallSection& section : call.sections) total += section.count;
  if (total != header.id_count) return malformed();
  return call;
}

Bytes ShardCall::SupersededReply(uint64_t newest_version) const {
  ShardReplyHeader reply = ShardReplyHeader::For(header, newest_version);
  reply.flags = ShardReplyHeader::kSuperseded;
  return Bytes::Copy(std::as_bytes(std::span(&reply, 1)));
}

ShardReplyHeader ShardReplyHeader::For(const ShardCallHeader& call, uint64_t newest_version) {
  return {.model = call.model,
          .version = call.version,
          .shard = call.shard,
          .id_count = call.id_count,
          .newest_version = newest_version};
}

Bytes ShardReplyHeader::LateReply(const ShardCallHeader& call, Duration waited, const Advice& advice) {
  ShardReplyHeader reply = For(call, 0);
  reply.flags = kLate;
  reply.waited_us = static_cast<uint32_t>(waited / 1us);
  reply.advice = advice;
  return Bytes::Copy(std::as_bytes(std::span(&reply, 1)));
}

Result<ShardReplyHeader> ShardReplyHeader::Parse(ByteSpan payload, const ShardCallHeader& call) {
  const auto mismatch = [] { return Error(Code::kCorrupt, "the reply does not match the call"); };
  if (payload.size() < sizeof(ShardReplyHeader)) return mismatch();
  const auto header = Load<ShardReplyHeader>(payload.data());
  const bool may_be_superseded =
      (call.flags & ShardCallHeader::kIfCurrent) != 0 && header.newest_version > call.number;
  const int allowed = (may_be_superseded ? kSuperseded : 0) | (call.share_sent != 0 ? kLate : 0) |
                      ((call.flags & ShardCallHeader::kAllowPartial) != 0 ? kPartial : 0);
  if (header.header_bytes < sizeof header || header.header_bytes > payload.size() ||
      (header.flags & ~allowed) != 0 || header.model != call.model || header.version != call.version ||
      header.shard != call.shard || header.id_count != call.id_count) {
    return mismatch();
  }
  return header;
}

Bytes ChecksumsReply(const ShardCall& call, ByteSpan reply,
                     const std::function<size_t(uint32_t)>& row_bytes) {
  Buffer shorter(ShardReplyBytes(call.ids.size() * sizeof(uint64_t), call.ids.size()));
  std::ranges::copy(reply.first(sizeof(ShardReplyHeader)), shorter.data());
  reply = reply.subspan(sizeof(ShardReplyHeader));
  std::byte* out = shorter.data() + sizeof(ShardReplyHeader);
  for (const CallSection& section : call.sections) {
    const size_t size = row_bytes(section.table);
    for (uint32_t i = 0; i < section.count; ++i, out += sizeof(uint64_t), reply = reply.subspan(size))
      Store(out, RowChecksum(reply.first(size), call.header.version));
  }
  std::ranges::copy(reply, out);  // the statuses
  return std::move(shorter).Freeze();
}

}  // namespace sheaf
