// One lookup of a batch, and its answer. Only the batch's own files include this.
#pragma once

#include "batch/batch.h"
#include "batch/denial.h"

namespace sheaf {

class Batch::Member final : public BatchAnswer {
 public:
  Member(const Batch& batch, const PendingLookup& lookup)
      : first_piece(batch.pieces_.size()),
        batch_(batch),
        index_(batch.members_.size()),
        meter_(lookup.meter),
        counts_in_metrics_(!lookup.fills_cache) {}

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return batch_.version().number(); }
  bool complete() const override { return whole; }
  bool in_doubt() const override { return is_in_doubt; }
  const LookupTiming* timing() const override { return timed.get(); }
  std::span<const TableShape> shapes() const override {
    return schema ? schema->shapes : std::span<const TableShape>();
  }
  size_t row_bytes() const override { return total_row_bytes; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(Denial(CheckRoom(total_row_bytes, id_count, rows, statuses), in_doubt()));
    return Assemble(rows.data(), {}, statuses);
  }

  Result<LookupStats> ScatterTo(std::span<const Destination> features,
                                std::span<RowStatus> statuses) const override {
    SHEAF_TRY(Denial(CheckRoom(asked, shapes(), features, statuses), in_doubt()));
    return Assemble(nullptr, features, statuses);
  }

  Result<LookupStats> PoolTo(const Pooling& pooling, std::span<RowStatus> statuses) const override;

  bool Lacks(uint32_t call) const { return call < lacking.size() ? lacking[call] : gets_no_rows; }

  std::shared_ptr<const Schema> schema;  // null for a call to a router
  Request asked;                         // only its spans
  size_t first_piece;
  size_t piece_count = 0;
  size_t total_row_bytes = 0;
  size_t id_count = 0;
  std::vector<bool> lacking;  // by call; empty if it lacks none
  bool gets_no_rows = false;  // not even the cache's
  bool whole = true;
  bool is_in_doubt = false;
  std::unique_ptr<const LookupTiming> timed;

 private:
  Result<LookupStats> Assemble(std::byte* rows, std::span<const Destination> features,
                               std::span<RowStatus> statuses) const;
  LookupStats Counted(LookupStats stats) const;

  const Batch& batch_;
  size_t index_;
  LookupMeter* meter_;
  bool counts_in_metrics_;
  Status ok_;
};

}  // namespace sheaf
