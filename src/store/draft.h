// The records that have arrived for a copy that does not exist yet.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/copy_list.h"
#include "store/seal_spec.h"
#include "store/segment.h"
#include "store/staged_table.h"

namespace sheaf {

//   open --Finish--> finished --Sync--> durable          Any state --Fail--> failed
//
// Rows go straight to the segment. Memory holds tallies, the places of chunks, and the rows of staged tables.
// The draft never removes its file: the store does, once neither a draft nor a copy refers to it.
class Draft {
 public:
  Draft(Env& env, uint64_t segment_number, size_t threads = 1)
      : env_(env), segment_number_(segment_number), threads_(threads) {}

  // The first failure of the disk or of memory, which ended the draft.
  const Status& failure() const { return failure_; }
  Status Fail(Status failure);

  // Before the first Append. Stages as many of the tables as `heap` has room for. `all_bytes` is the memory
  // for all of the draft's records.
  void Stage(PageHeap& heap, std::span<const ExpectedTable> tables, uint64_t all_bytes);

  // Whether a batch under this name and number was appended before.
  bool Has(const std::string& writer, uint64_t sequence) const;

  // Before Finish. The batches are valid.
  Status Append(const std::string& writer, std::optional<uint32_t> part, uint64_t sequence,
                std::span<const RecordBatch> batches);

  // The records that were appended under this name and number, if any were.
  Result<std::optional<std::vector<RecordBatch>>> ReadBack(const std::string& writer, uint64_t sequence);

  // Checks what arrived against `spec`, and ends the segment with the records that count. It may be repeated
  // with the same writers.
  Status Finish(const SealSpec& spec);

  // After Finish: the draft's records for a table, if it has any.
  std::optional<Layer> LayerFor(const std::string& table) const;

  // After Finish: the sum over that layer's upserts, in which a repeated row counts each time.
  Digest UpsertsFor(const std::string& table) const;

  // After Finish: how many different IDs the table's records upsert. Unknown until a seal has counted them.
  std::optional<uint64_t> DistinctUpserts(const std::string& table) const;
  void SetDistinctUpserts(const std::string& table, uint64_t ids) { distinct_upserts_[table] = ids; }

  // After Finish: gives up the table's staged rows, if they are exactly the records of its layer.
  std::optional<StagedTable> TakeStaged(const std::string& table);

  // Frees every staged table.
  void Unstage();

  // After Finish: makes the segment's content durable.
  Status Sync();

  // The memory that the records would need once `more` have joined them, counting each part's largest writer.
  uint64_t MemoryWith(const std::string& writer, std::optional<uint32_t> part,
                      std::span<const RecordBatch> more) const;

  bool finished() const { return counted_.has_value(); }
  uint64_t segment_number() const { return segment_number_; }
  uint64_t disk_bytes() const { return disk_bytes_; }
  uint64_t staged_bytes() const { return staged_bytes_; }

 private:
  // One batch. Many writers of many tables make millions, so it is small.
  struct Received {
    Chunk chunk;
    uint64_t sequence = 0;
    uint64_t upserts_checksum = 0;  // These two are its tally's.
    uint64_t deletes_checksum = 0;
    uint32_t table = 0;      // A position in `table_names_`.
    uint32_t row_bytes = 0;  // 0 without upserts.

    Digest upserts() const { return {chunk.upserts, upserts_checksum}; }
    Digest deletes() const { return {chunk.deletes, deletes_checksum}; }
  };
  struct Writer {
    std::set<uint64_t> sequences;
    std::deque<Received> batches;
    uint64_t memory_bytes = 0;
  };

  Status Write(Writer& writer, uint64_t sequence, std::span<const RecordBatch> batches);
  std::optional<StagedTable> RemoveStaged(const std::string& table);
  Status CheckTally(const WriterTally& claimed) const;
  Result<std::set<std::string>> CountedWriters(const SealSpec& spec) const;
  Result<SegmentIndex> MakeIndex(const SealSpec& spec, const std::set<std::string>& counted) const;

  Env& env_;
  uint64_t segment_number_;
  size_t threads_;
  std::optional<SegmentWriter> segment_;  // From the first record until it is durable.
  std::map<std::string, Writer> writers_;
  std::vector<std::string> table_names_;
  std::map<std::string, uint32_t> table_numbers_;
  std::map<std::string, StagedTable> staged_;  // Each has every record that arrived for its table.
  uint64_t staged_bytes_ = 0;
  bool read_soon_ = true;  // Whether the seal will read most of the segment.
  uint64_t record_memory_bytes_ = 0;
  std::map<uint32_t, uint64_t> part_memory_bytes_;  // Of each part's largest writer.
  uint64_t disk_bytes_ = 0;
  std::optional<std::set<std::string>> counted_;  // Set by Finish, like the next two.
  std::vector<Digest> upserts_;                   // By table number.
  std::map<std::string, Layer> layers_;
  std::map<std::string, uint64_t> distinct_upserts_;
  Status failure_;
};

}  // namespace sheaf
