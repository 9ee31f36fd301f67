// Finds the parts of one table in its folder. docs/reference/input-files.md lists the layouts.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/status.h"
#include "input/bystanders.h"
#include "input/table_files.h"

namespace sheaf {

// The parts of the table that will be served as `name`, in the order of their numbers, with none missing.
// Everything else in the folder must be on the list of what cannot be data, or skipped. `dim` is needed only
// for HugeCTR's files, which have no header; 0 if it is not known. `marked_finished` says that a folder above
// has a file _SUCCESS, or that a seal covers this one.
Result<std::vector<PartFiles>> FindParts(const std::filesystem::path& folder, const std::string& name,
                                         uint32_t dim, bool marked_finished, FileWatch& watch,
                                         Bystanders& bystanders);

// A table that is one .npy file, whose row i has ID i.
Result<std::vector<PartFiles>> PartsOfOneArray(const std::filesystem::path& file,
                                               const std::set<std::string>& skip);

// Whether it is named like "part-3-of-8".
bool IsPartsFolder(const std::filesystem::path& folder);

// Whether the name is of a file that belongs inside one table's folder.
bool IsTablesOwnFile(const std::filesystem::path& file);

}  // namespace sheaf
