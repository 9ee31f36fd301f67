// Each seal of a folder ends a save. What is published as one must be of one save: a table or a partition of
// it, and a delta with all its tables (journal/exact-seals.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "input/seal_check.h"

namespace sheaf {

// Takes the tables of one input.
class OneSaveCheck {
 public:
  // Fails if a file was last written before the save that changed another, or in a delta wrote it, unless a
  // pattern in `skip` matches its "NAME:time". `files` have the table's rows, IDs and deletes, and `seals`
  // are as Seals::binding.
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

// For one writer's part, which cannot be frozen by itself. Its fellows are the files in the same seal whose
// paths differ only in a writer's number, as "rank0/t/vectors.npy" and "rank1/t/vectors.npy" do. In a delta,
// any file that could be data may be of another part.
Status CheckPartIsAsNewAsItsFellows(const std::filesystem::path& part,
                                    const std::vector<std::filesystem::path>& files,
                                    const std::map<std::filesystem::path, Seal>& seals,
                                    const std::set<std::string>& skip, bool is_delta);

}  // namespace sheaf
