// Holds files to the checksums that lie beside them: SHA256SUMS and its kin, NAME.md5 and its kin, and
// Hadoop's .NAME.crc.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/seal_check.h"

namespace sheaf {

bool IsChecksumFile(const std::filesystem::path& file);

// What "day1.sha256" or Hadoop's ".day1.crc" is named after.
std::filesystem::path SubjectOf(const std::filesystem::path& record);

struct RecordedSums {
  std::set<std::filesystem::path>
      records;  // The files of checksums that were used, as NormalPath gives them.
  std::set<std::filesystem::path> matched;  // The files that have a checksum, as the caller named them.
  // For each list but a seal, its files, as NormalPath gives them. A checksum that is named after its file is
  // no list.
  std::map<std::filesystem::path, std::set<std::filesystem::path>> lists;
  std::map<std::filesystem::path, Seal> seals;  // As Seals::binding.
  bool is_partial = false;                      // The caller said that one of those lists leaves files out.
  bool of_export = false;                       // One of those lists is an export's.
  std::vector<std::string> notices;             // About places that are closed to the caller.
};

// `files` are those that will be read, and `folders` those that are part of the input. Checksums are looked
// for in the folders and beside both, with links followed or not, except in files whose names match a pattern
// in `skip`. Seals are found and held to as CheckSealedNames says.
//
// Reads each of `files` that has a checksum, and fails if it differs. Also fails if a file under `folders`
// has a checksum, could be data, and is missing; and if checksums that may be the input's cannot be read.
// Any other list that has one of `files` must leave none below it without a checksum,
// unless "NAME:rest" is skipped. If `interrupted` is set, it is asked several times a second, and a yes fails
// this with kCancelled.
Result<RecordedSums> CheckRecordedSums(const std::vector<std::filesystem::path>& files,
                                       const std::vector<std::filesystem::path>& folders,
                                       const std::set<std::string>& skip,
                                       const std::function<bool()>& interrupted);

}  // namespace sheaf
