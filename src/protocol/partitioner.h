// Sorts one upload's records by shard and packs them into messages, all on the caller's thread.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "protocol/message_packer.h"
#include "protocol/shard_sorter.h"

namespace sheaf {

struct ShardRange {
  uint32_t first = 0;
  uint32_t end = kMaxShards;

  bool Contains(uint32_t shard) const { return first <= shard && shard < end; }
};

// After a failure it must not be used again.
class Partitioner {
 public:
  // Takes the next encoded message for all the holders of a shard.
  using Sink = std::function<Status(uint32_t shard, uint16_t type, Bytes message)>;

  // Only `shards` get messages.
  Partitioner(Plan plan, Uid draft, Uid upload, Sink sink, std::optional<uint32_t> part = {},
              ShardRange shards = {});
  Partitioner(const Partitioner&) = delete;
  Partitioner& operator=(const Partitioner&) = delete;

  // `rows` has one row of the table's shape for each ID.
  Status Upsert(const TableEntry& table, std::span<const uint64_t> ids, ByteSpan rows) {
    return sorter_.Upsert(table, ids, rows);
  }
  Status Delete(const TableEntry& table, std::span<const uint64_t> ids) { return sorter_.Delete(table, ids); }

  // Sends the remaining records, then each shard's FinishUpload.
  Status Finish();

 private:
  Sink sink_;
  ShardRange shards_;
  std::vector<MessagePacker> packers_;  // By shard.
  ShardSorter sorter_;
};

}  // namespace sheaf
