// Each seal of a folder ends a save. What is published as one must be of one save: a table or a partition of
// it, and a delta with all its tables (journal/exact-seals.md). The controller holds a draft's parts to that.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/status.h"
#include "input/seal_check.h"
#include "model/source_files.h"

namespace sheaf {

// The clock by which saves are known.
int64_t SaveTimeNow();

// For those of `files` that the seal has. A file counts as written in every save, even a later one, if a
// pattern in `skip` matches its "NAME:time".
SaveSpan SavesOf(const std::set<std::filesystem::path>& files, const Seal& seal,
                 const std::set<std::string>& skip, bool is_delta);

// Fails if a file has gone from `folder` since any of `files` was written, or any of them in its partition.
// They are then what is left of a save.
Status CheckNoneHasGone(const std::set<std::filesystem::path>& files, const std::filesystem::path& folder,
                        const std::map<std::filesystem::path, Seal>& seals,
                        const std::set<std::string>& skip);

// Takes the tables of one input.
class OneSaveCheck {
 public:
  // Fails if a file was last written before the save that changed another, or in a delta wrote it. `files`
  // have the table's rows, IDs and deletes, and `seals` are as Seals::binding.
  Status AddTable(const std::set<std::filesystem::path>& files,
                  const std::map<std::filesystem::path, Seal>& seals, const std::set<std::string>& skip,
                  bool is_delta);

 private:
  using SaveAndFile = std::pair<int64_t, std::filesystem::path>;
  struct Unit {
    SaveAndFile first_written{std::numeric_limits<int64_t>::max(), {}};
    SaveAndFile last_changed{std::numeric_limits<int64_t>::min(), {}};
  };

  // By sealed folder and partition.
  std::map<std::pair<std::filesystem::path, std::filesystem::path>, Unit> units_;
};

}  // namespace sheaf
