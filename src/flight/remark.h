// A peer's last refusal or late reply. A short deadline is over before the reason arrives, so the reason is
// given for the next call that the peer holds up.
#pragma once

#include <string>

#include "base/clock.h"
#include "model/shard_call.h"

namespace sheaf {

inline ReplyDelays DelaysIn(const Status& refusal, ByteSpan reply) {
  const bool has_header = refusal.ok() && reply.size() >= sizeof(ShardReplyHeader);
  return has_header ? Load<ShardReplyHeader>(reply.data()).delays() : ReplyDelays();
}

struct Remark {
  // A router's reason names its own peers, so this keeps a message from growing with the cluster.
  static constexpr size_t kMostQuotedBytes = 400;

  static Remark Of(const Status& refusal, ByteSpan reply, Duration latency, Time now) {
    return {now, latency, refusal.message().substr(0, kMostQuotedBytes), DelaysIn(refusal, reply)};
  }

  Time at;
  Duration latency{};
  std::string refusal;
  ReplyDelays delays;
};

}  // namespace sheaf
