// Sorts one upload's records by shard, and packs them into the messages of protocol/write_messages.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "model/manifest.h"
#include "protocol/write_messages.h"

namespace sheaf {

// Each record is hashed and tallied once, however many lanes and replicas it goes to. It holds less than
// three messages' worth of records for each shard. After a failure it must not be used again.
class Partitioner {
 public:
  // Takes the next encoded message for all the holders of a shard.
  using Sink = std::function<Status(uint32_t shard, uint16_t type, Bytes message)>;

  Partitioner(Plan plan, Uid draft, Uid upload, Sink sink);

  // `rows` has one row of the table's shape for each ID.
  Status Upsert(const TableEntry& table, std::span<const uint64_t> ids, ByteSpan rows);
  Status Delete(const TableEntry& table, std::span<const uint64_t> ids);

  // Sends the remaining records, then each shard's FinishUpload.
  Status Finish();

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
    WriteRows message;
    size_t bytes = 0;
    std::map<std::string, TableTally> tallies;
  };

  Status Add(const TableEntry& table, size_t row_bytes, std::span<const uint64_t> ids, const std::byte* rows);
  Status StartRun(const TableEntry& table, size_t row_bytes);
  Status EndRun();
  Status EmptyBin(uint32_t offset);
  Status Send(Outbox& outbox);

  Plan plan_;
  Sink sink_;
  size_t message_bytes_;
  std::optional<Run> run_;
  std::vector<Bin> bins_;         // By offset within the run's placement.
  std::vector<Outbox> outboxes_;  // By shard.
};

}  // namespace sheaf
