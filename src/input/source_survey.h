// Describes one table's files to the controller, which holds them to those of the publish before.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "input/recorded_sums.h"
#include "model/source_files.h"

namespace sheaf {

struct TableSource {
  std::string name;            // As the files have it.
  std::filesystem::path path;  // What the caller gave.
  std::filesystem::path home;  // The table's own folder, or else `path`.
  std::set<std::filesystem::path> files;
  bool counted = false;  // An index, a total or a count of rows shows that none of them is missing.
  bool has_own_folder = true;
};

// The sealed folders that each show that the whole table was finished.
std::set<std::filesystem::path> SealsOf(const TableSource& table, const RecordedSums& sums);

Result<SourceFiles> SurveySource(const TableSource& table, const RecordedSums& sums,
                                 const std::set<std::string>& skip, bool is_delta);

}  // namespace sheaf
