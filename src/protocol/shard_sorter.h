// Sorts records by shard, into groups that each make one message.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "model/manifest.h"
#include "model/records.h"

namespace sheaf {

// Each record is hashed and copied once, however many lanes it goes to. It holds less than two messages'
// worth of records for each shard. After a failure it must not be used again.
class ShardSorter {
 public:
  using Sink = std::function<Status(uint32_t shard, std::vector<RecordBatch> batches)>;

  ShardSorter(Plan plan, Sink sink);

  // `rows` has one row of the table's shape for each ID.
  Status Upsert(const TableEntry& table, std::span<const uint64_t> ids, ByteSpan rows);
  Status Delete(const TableEntry& table, std::span<const uint64_t> ids);

  // Passes on the records that it still holds.
  Status Flush();

 private:
  // What the bins are collecting: one table's upserts, or its deletes.
  struct Run {
    TableEntry table;
    Placement placement;
    size_t row_bytes = 0;  // 0 for deletes.
    size_t bin_records = 0;
  };

  // The run's records for one shard of each lane.
  struct Bin {
    Buffer ids;
    Buffer rows;
    size_t records = 0;
  };

  struct Outbox {
    std::vector<RecordBatch> batches;
    size_t bytes = 0;
  };

  Status Add(const TableEntry& table, size_t row_bytes, std::span<const uint64_t> ids, const std::byte* rows);
  Status StartRun(const TableEntry& table, size_t row_bytes);
  Status EndRun();
  Status EmptyBin(uint32_t offset);
  Status Send(uint32_t shard);

  Plan plan_;
  Sink sink_;
  size_t message_bytes_;
  std::optional<Run> run_;
  std::vector<Bin> bins_;         // By offset within the run's placement.
  std::vector<Outbox> outboxes_;  // By shard.
};

}  // namespace sheaf
