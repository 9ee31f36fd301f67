// Finds what turns a served table into a whole new one, in bounded memory (journal/diff-and-export.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "input/input.h"
#include "model/records.h"

namespace sheaf {

// Gives the visitor each served ID once, with the row's checksum in place of the row.
using ChecksumScan = std::function<Status(const std::function<Status(const RecordBatch&)>&)>;

struct ServedRow {
  uint64_t id = 0;
  uint64_t checksum = 0;
};

inline ServedRow ServedRowOf(const RecordBatch& checksums, size_t index) {
  const size_t at = index * sizeof(uint64_t);
  return {Load<uint64_t>(checksums.ids.data() + at), Load<uint64_t>(checksums.rows.data() + at)};
}

struct DiffEnds {
  ChecksumScan scan_served;
  RowVisitor write;
  IdVisitor remove;
  // Called often, with how many more of the input's rows have been read. They are read twice.
  std::function<Status(uint64_t rows)> advance;
};

struct TableDiff {
  Digest read;      // of the input's rows, with their repeats
  Digest distinct;  // of the table that they make
  uint64_t written = 0;
  uint64_t removed = 0;
};

inline constexpr size_t kDiffRowsInMemory = size_t{1} << 19;

// Writes the rows that are new or differ, and removes the IDs that `table` lacks. It fails if an ID has two
// different rows. A larger table than `rows_in_memory` takes 24 bytes of temporary disk for each row, 16 for
// each served one and 8 for each change.
Result<TableDiff> DiffTable(const InputTable& table, const DiffEnds& ends,
                            size_t rows_in_memory = kDiffRowsInMemory);

}  // namespace sheaf
