// Lays out a batch's calls, a table at a time, and then writes their messages.
#pragma once

#include <memory_resource>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "batch/row_ref.h"
#include "model/shard_call.h"

namespace sheaf {

//   Open(), advance the cursors, Close(), for each run of one table's IDs -> Finish() -> Write() all the IDs
class CallWriter {
 public:
  // A call asks for no more than this, so that a large lookup never holds a server up for long.
  static constexpr size_t kCallRowBytes = size_t{1} << 20;

  struct Call {
    uint32_t shard;  // kAnyShard for a router
    uint32_t source = 0;
    uint32_t id_count = 0;
    uint32_t row_bytes = 0;
    uint32_t section_count = 0;
    uint32_t start = 0;  // of its message, which is whole but for the header

    size_t message_bytes() const {
      return sizeof(ShardCallHeader) + (id_count * sizeof(uint64_t)) + (section_count * sizeof(CallSection));
    }
  };

  // The calls become sources, numbered from `first_source`.
  CallWriter(uint32_t shards, uint32_t first_source, std::pmr::memory_resource* memory);

  // The next free place in a call to each of those shards, or to a router if the first is kAnyShard. Each has
  // room for the whole run.
  std::span<RowRef> Open(uint32_t first_shard, uint32_t width, size_t ids, size_t row_bytes);
  void Close(uint32_t table);
  // Returns the memory of all the messages.
  Buffer Finish();
  // IDs whose refs are to other sources are left out.
  void Write(std::span<const uint64_t> ids, const RowRef* refs);
  void WriteInOrder(std::span<const uint64_t> ids, RowRef first);

  uint32_t source_count() const { return first_source_ + calls_.size(); }
  // In the order of their sources. Some may be empty.
  std::span<const Call> calls() const { return calls_; }

 private:
  struct Section {
    uint16_t call;
    uint16_t table;
    uint32_t count;
  };

  const uint32_t first_source_;
  std::pmr::vector<RowRef> cursors_;  // by shard, then the router's; 0 where no call is open
  std::span<RowRef> open_;
  std::pmr::vector<Call> calls_;
  std::pmr::vector<Section> sections_;
  std::pmr::vector<uint64_t*> ids_of_source_;
  uint64_t nowhere_ = 0;
};

}  // namespace sheaf
