// The hot message: a reader asks one replica for rows of one shard of one version.
//
//   call:   ShardCallHeader | ids: uint64[id_count] | CallSection[section_count]
//   reply:  ShardReplyHeader | rows, in call order, without padding | RowStatus[id_count]
//
// The sections divide the IDs among tables, in order. A missing ID's row is zeros, so the reader knows every
// row's place before the reply comes. A replica that cannot answer all of it from exactly that version and
// shard refuses with kVersionUnavailable.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/random.h"
#include "sheaf/lookup.h"
#include "sheaf/status.h"

namespace sheaf {

inline constexpr size_t kMaxCallIds = size_t{1} << 20;
// A replica refuses a call whose rows would be larger, with kTooLarge.
inline constexpr size_t kMaxCallRowBytes = kMaxAnswerBytes + (size_t{64} << 20);

struct ShardCallHeader {
  Uid version;
  uint32_t shard = 0;
  uint32_t id_count = 0;
  uint32_t section_count = 0;
  uint32_t remaining_us = 0;  // of the deadline; 0 for none
};
static_assert(sizeof(ShardCallHeader) == 32);

struct CallSection {
  uint32_t table = 0;  // its position in the manifest, where tables are sorted by name
  uint32_t count = 0;
};
static_assert(sizeof(CallSection) == 8);

// With the frame's header this fills a cache line, so rows start on one.
struct ShardReplyHeader {
  Uid version;
  uint32_t shard = 0;
  uint32_t id_count = 0;
  uint64_t newest_version = 0;  // news: the newest published version in the replica's view
};
static_assert(sizeof(ShardReplyHeader) == 32);

// A parsed call. It borrows the payload.
struct ShardCall {
  ShardCallHeader header;
  std::span<const uint64_t> ids;
  std::span<const CallSection> sections;  // their counts add up to ids.size(); their tables are not checked

  // `payload` must be 8-byte aligned, as a frame's is.
  static Result<ShardCall> Parse(ByteSpan payload);
};

constexpr size_t ShardReplyBytes(size_t row_bytes, size_t id_count) {
  return sizeof(ShardReplyHeader) + row_bytes + id_count;
}

}  // namespace sheaf
