#include "model/shard_call.h"

#include "base/status.h"

namespace sheaf {

Result<ShardCall> ShardCall::Parse(ByteSpan payload) {
  const auto malformed = [] { return Error(Code::kInvalidArgument, "malformed shard call"); };
  if (payload.size() < sizeof(ShardCallHeader)) return malformed();
  const auto header = Load<ShardCallHeader>(payload.data());
  if (header.id_count > kMaxCallIds)
    return Error(Code::kTooLarge, "a call has at most ", kMaxCallIds, " IDs");

  const size_t sections_start = sizeof header + (header.id_count * sizeof(uint64_t));
  if (payload.size() != sections_start + (header.section_count * sizeof(CallSection))) return malformed();
  const ShardCall call{
      .header = header,
      .ids = {reinterpret_cast<const uint64_t*>(payload.data() + sizeof header), header.id_count},
      .sections = {reinterpret_cast<const CallSection*>(payload.data() + sections_start),
                   header.section_count}};

  uint64_t total = 0;
  for (const CallSection& section : call.sections) total += section.count;
  if (total != header.id_count) return malformed();
  return call;
}

}  // namespace sheaf
