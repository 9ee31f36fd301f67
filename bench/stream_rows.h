// The deltas of a workload with a stream, which are worked out from its recipe and never stored.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/seeded_rows.h"
#include "bench/workload.h"

namespace sheaf::bench {

// Deltas are numbered by when they are due. Each rewrites one slice of every table's ranks, and the hot rows
// have fewer slices, so they change more often. It deletes one row in a hundred, until the slice's next turn.
// So deltas overlap, and a row depends on the order in which they were applied.
class StreamRows {
 public:
  struct Changes {
    std::vector<uint64_t> ids, deleted;
    std::vector<std::byte> rows;
  };

  static Result<StreamRows> Of(const WorkloadSpec& spec);

  Changes ChangesOf(uint64_t delta, size_t table) const;

  // These two must not run together.
  void SetOrder(std::span<const uint64_t> deltas);
  // As SeededTable::Read, after the first `applied` of those deltas.
  bool Read(size_t applied, size_t table, uint64_t id, std::byte* row) const;

 private:
  // False if the delta deletes the row.
  bool MakeRow(uint64_t delta, size_t table, uint64_t id, std::byte* row) const;

  std::vector<SeededTable> tables_;
  size_t base_ = 0;  // The version that the first delta changes.
  uint32_t slices_ = 1, hot_slices_ = 1;
  std::vector<uint64_t> order_;
  // For each slice: the places in that order of the deltas that rewrite it.
  std::vector<std::vector<size_t>> turns_, hot_turns_;
};

}  // namespace sheaf::bench
