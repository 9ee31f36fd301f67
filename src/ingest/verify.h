// Compares a served version with the trainer's files, through the same lookups that a ranker makes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "ingest/table_files.h"
#include "sheaf/client.h"

namespace sheaf {

struct TableVerdict {
  static constexpr size_t kMaxExamples = 5;

  std::string table;
  uint64_t checked = 0;               // Rows and deletes in the files.
  uint64_t different = 0;             // Served with other bytes.
  uint64_t missing = 0;               // In the files, and not served.
  uint64_t not_deleted = 0;           // Deleted in the files, and served.
  uint64_t extra = 0;                 // Served, and not in the files of a whole table.
  std::vector<std::string> problems;  // In words; only the first few rows. Empty if the table matches.
};

struct VerifyOptions {
  bool delta = false;  // The served tables may hold other rows too.
  // Counting a table's distinct IDs takes one pass over them, and 8 bytes for each, for every so many.
  uint64_t ids_per_pass = uint64_t{64} << 20;
  std::function<void(uint64_t records)> on_checked;
};

// `snapshot` must read one fixed version. A difference is a verdict; a failure means that nothing is known.
Result<std::vector<TableVerdict>> VerifyTables(Reader& snapshot, const std::vector<TableFiles>& tables,
                                               const VerifyOptions& options);

}  // namespace sheaf
