// Compares a served version with the trainer's files, through the same lookups that a ranker makes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "input/input.h"
#include "sheaf/client.h"
#include "sheaf/writer.h"

namespace sheaf {

struct TableVerdict {
  static constexpr size_t kMaxExamples = 5;

  std::string table;
  uint64_t checked = 0;               // Rows and deletes in the files.
  uint64_t different = 0;             // Served with other bytes.
  uint64_t missing = 0;               // In the files, and not served.
  uint64_t erased = 0;                // Likewise, but rightly so, since their IDs are erased.
  uint64_t not_deleted = 0;           // Deleted in the files, and served.
  uint64_t extra = 0;                 // Served, and not in the files of a whole table.
  std::vector<std::string> problems;  // In words; only the first few rows. Empty if the table matches.
};

struct VerifyOptions {
  // Counting a table's distinct IDs takes one pass over them, and 8 bytes for each, for every so many.
  uint64_t ids_per_pass = uint64_t{64} << 20;
  // Gets the input's notices, and how many rows and deletes have been checked.
  std::function<void(const Progress&)> on_progress;
  // Polled several times a second. If it returns true, verifying fails with kCancelled.
  std::function<bool()> interrupted;
  // The model's erased IDs of a table, in order. It is asked only once a row is missing.
  std::function<std::span<const uint64_t>(const std::string& table)> erased;
};

// For when the version that is being read has retired. Gives a snapshot that has the same rows of the table,
// and is later than `retired`, or null. It is valid until the next call.
using FindSuccessor = std::function<Reader*(const std::string& table, const Reader& retired)>;

// `snapshot` must read one fixed version. A difference is a verdict; a failure means that nothing is known.
Result<std::vector<TableVerdict>> VerifyTables(Reader& snapshot, const Input& input,
                                               const VerifyOptions& options,
                                               const FindSuccessor& successor = {});

struct VerifyTarget {
  std::string cluster;
  std::optional<uint64_t> version;  // By default the newest.
  // Off by default, since routers' samples steer the planner, and a scan of every row is no ranker's traffic.
  bool through_routers = false;
  std::string model = "default";
};

struct Verification {
  uint64_t version = 0;
  std::vector<TableVerdict> tables;
  bool in_doubt = false;  // See Answer::in_doubt(). There is a notice too.

  // Ok if every table matches; otherwise kConflict, with the first difference.
  Status Verdict() const;
};

// Connects, and runs VerifyTables on one version. If that was the newest and retires, tables that have not
// changed since are read from a later one.
Result<Verification> VerifyInput(const VerifyTarget& target, const Input& input,
                                 const VerifyOptions& options);

}  // namespace sheaf
