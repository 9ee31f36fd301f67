// The one read call: a reader asks a shard node or a router for rows of one version.
//
//   call:   ShardCallHeader | ids: uint64[id_count] | CallSection[section_count]
//   reply:  ShardReplyHeader | rows, in call order, without padding | RowStatus[id_count]
//
// The sections divide the IDs among tables, in order. A missing ID's row is zeros, so the reader knows every
// row's place before the reply comes. A node that cannot answer all of it from exactly that version and shard
// refuses with kVersionUnavailable. A router answers for any shard. An empty payload is a probe, and gets an
// empty reply.
//
// Either header may grow: bytes beyond those known are skipped, and an unknown flag is refused.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/clock.h"
#include "model/identity.h"
#include "sheaf/lookup.h"
#include "sheaf/status.h"

namespace sheaf {

// A larger call is refused with kTooLarge. Readers split their lookups into calls well below both.
inline constexpr size_t kMaxCallIds = size_t{1} << 16;
inline constexpr size_t kMaxCallRowBytes = size_t{4} << 20;

// For a router: the IDs are of any shards.
inline constexpr uint32_t kAnyShard = ~uint32_t{0};

// A share of lookups travels in 65,535ths. An earlier release leaves it 0, which means all.
constexpr uint16_t EncodeShare(double share) {
  return static_cast<uint16_t>(std::clamp<double>(share * UINT16_MAX, 1, UINT16_MAX));
}
constexpr double DecodeShare(uint16_t share) { return share == 0 ? 1 : share / double{UINT16_MAX}; }

struct ShardCallHeader {
  // If a newer version must be read by now, say so instead of answering.
  static constexpr uint16_t kIfCurrent = 1;
  // A router may mark rows unavailable.
  static constexpr uint16_t kAllowPartial = 2;
  // Each row of the reply is replaced by its RowChecksum, so that a cache can tell which of its own still
  // hold.
  static constexpr uint16_t kChecksums = 1U << 8;
  // Only within a reader. It is sent as `for_cache`, since an earlier release refuses unknown flags.
  static constexpr uint16_t kForCache = 1U << 15;

  uint16_t header_bytes = sizeof(ShardCallHeader);  // a multiple of 8
  uint16_t flags = 0;
  uint32_t model = kDefaultModel;
  uint64_t number = 0;  // only orders the version; `version` names it
  Uid version;
  uint32_t shard = 0;
  uint32_t id_count = 0;
  uint32_t section_count = 0;
  uint32_t remaining_us = 0;  // of the deadline; 0 for none
  uint32_t patience_us = 0;   // how long the caller would gladly wait, if that lets a server merge work
  uint32_t for_cache = 0;     // 1 if no lookup waits for the rows
  // Level 4's header ends here.
  static constexpr size_t kFewestBytes = 56;
  // Of such lookups, by the client at the time (see Advice). Unless it is 0, the reply may be kLate.
  uint16_t share_sent = 0;
  std::array<uint16_t, 3> unused{};

  // Of a payload that has not been checked. What that lacks is left as above.
  static ShardCallHeader Peek(ByteSpan payload);

  bool IsLateAfter(Duration waited) const {
    return remaining_us != 0 && waited > std::chrono::microseconds(remaining_us);
  }
  // A call for the checksums of no rows only asks which version is current.
  bool is_a_read() const { return for_cache == 0 && (id_count > 0 || (flags & kChecksums) == 0); }
};
static_assert(sizeof(ShardCallHeader) == 64 &&
              offsetof(ShardCallHeader, share_sent) == ShardCallHeader::kFewestBytes);

inline ShardCallHeader ShardCallHeader::Peek(ByteSpan payload) {
  ShardCallHeader header;
  if (payload.size() < kFewestBytes) return header;
  std::memcpy(static_cast<void*>(&header), payload.data(), kFewestBytes);
  if (header.header_bytes < sizeof header || payload.size() < sizeof header) return header;
  return Load<ShardCallHeader>(payload.data());
}

struct CallSection {
  uint32_t table = 0;  // its position in the manifest, where tables are sorted by name
  uint32_t count = 0;
};
static_assert(sizeof(CallSection) == 8);

// Where a call's time went in a router. An earlier release leaves it zero.
struct RouterDelays {
  uint32_t queued_us = 0;   // from its arrival until the router's own calls left
  uint32_t called_us = 0;   // from then until it was answered
  uint32_t stalled_us = 0;  // of that, the router's thread was busy or not running for at least this long
  uint32_t shard = 0;       // that answered last, or not at all; kAnyShard if none was called
  uint32_t unanswered = 0;
  uint32_t node_waited_us = 0;  // in that shard's reply
};

// What a reply says of the time that it took.
struct ReplyDelays {
  uint32_t waited_us = 0;
  RouterDelays router;
};

// What a serving thread asks of clients, from its Governor. An earlier release leaves it zero.
struct Advice {
  uint16_t share = 0;           // of their lookups that they should send
  uint16_t share_up_to_ms = 0;  // lookups with more time than this are all welcome
  uint32_t queue_us = 0;        // how long calls have lately waited there
};

// What a reply says of the thread that made it.
struct ThreadLoad {
  bool crowded = false;
  Advice advice;
};

// Whether a server under lease confirmed the version of a reply.
enum class Confirmation : uint32_t {
  kByHealth = 0,  // from a shard node
  kConfirmed = 1,
  kInDoubt = 2,
};

// With the frame's header this fills two cache lines, so rows start on one.
struct ShardReplyHeader {
  // For kIfCurrent: no rows follow, and the caller must read `newest_version` or a later one.
  static constexpr uint16_t kSuperseded = 1;
  // Some rows are marked unavailable.
  static constexpr uint16_t kPartial = 2;
  // The deadline passed before the server read the call. No rows follow, and it has no news. It stands for
  // kDeadlineExceeded, which could carry no advice.
  static constexpr uint16_t kLate = 4;

  uint16_t header_bytes = sizeof(ShardReplyHeader);
  uint16_t flags = 0;
  uint32_t model = kDefaultModel;
  Uid version;
  uint32_t shard = 0;
  uint32_t id_count = 0;
  uint64_t newest_version = 0;  // news: the newest that the server can describe and serve
  LookupStats stats;            // a router's
  uint32_t waited_us = 0;       // a shard node's: how long the call was in its queue
  uint32_t crowded = 0;         // likewise: 1 if callers should spread over the replicas (see LoadMeter)
  RouterDelays router;
  Confirmation confirmation = Confirmation::kByHealth;
  uint32_t grace_ms = 0;  // roughly until readers switch to `newest_version`; its view says exactly
  Advice advice;          // not with kSuperseded

  ReplyDelays delays() const { return {waited_us, router}; }
  // `health` is that of the reply's frame.
  bool IsInDoubt(Health health) const {
    return confirmation == Confirmation::kByHealth ? MayBeStale(health)
                                                   : confirmation != Confirmation::kConfirmed;
  }

  // One that repeats what the call asked.
  static ShardReplyHeader For(const ShardCallHeader& call, uint64_t newest_version);
  // For a call that has a `share_sent`.
  static Bytes LateReply(const ShardCallHeader& call, Duration waited, const Advice& advice);
  // Checks that the payload begins with such a header. The rows start at its `header_bytes`.
  static Result<ShardReplyHeader> Parse(ByteSpan payload, const ShardCallHeader& call);
};
static_assert(sizeof(ShardReplyHeader) == 96);

// A parsed call. It borrows the payload.
struct ShardCall {
  ShardCallHeader header;
  std::span<const uint64_t> ids;
  std::span<const CallSection> sections;  // their counts add up to ids.size(); their tables are not checked

  // `payload` must be 8-byte aligned, as a frame's is.
  static Result<ShardCall> Parse(ByteSpan payload);

  // Whether it asks for a version below `required`, and wants to be told so.
  bool IsSuperseded(uint64_t required) const {
    return (header.flags & ShardCallHeader::kIfCurrent) != 0 && header.number < required;
  }
  Bytes SupersededReply(uint64_t newest_version) const;
};

// Of a payload that has not been parsed. None if it is too short to say.
inline std::chrono::microseconds PatienceOf(ByteSpan call) {
  return std::chrono::microseconds(ShardCallHeader::Peek(call).patience_us);
}

// Likewise.
inline size_t IdsIn(ByteSpan call) {
  return std::min<size_t>(ShardCallHeader::Peek(call).id_count, call.size() / sizeof(uint64_t));
}

inline uint64_t RowChecksum(ByteSpan row, const Uid& version) { return Checksum(row, version.low); }

// The reply to a call with kChecksums, from the one that it would get without. `row_bytes` takes a table.
Bytes ChecksumsReply(const ShardCall& call, ByteSpan reply, const std::function<size_t(uint32_t)>& row_bytes);

constexpr size_t ShardReplyBytes(size_t row_bytes, size_t id_count) {
  return sizeof(ShardReplyHeader) + row_bytes + id_count;
}

}  // namespace sheaf
