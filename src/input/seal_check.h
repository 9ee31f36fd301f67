// Compares an input with the seals in and above it. A sealed folder has exactly the files that its seal names
// (journal/exact-seals.md).
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/sums_file.h"

namespace sheaf {

// What one seal says of the input. Paths are the caller's, as NormalPath gives them.
struct Seal {
  int64_t save = 0;                                   // As in SumsFile.
  int64_t first_save = 0;                             // So is this.
  bool is_reused = false;                             // As in SaveSpan.
  std::map<std::filesystem::path, SealedFile> files;  // Whether or not they are read.
  std::map<std::filesystem::path, int64_t> gone;  // As in SumsFile, but for those that the caller can spare.
  // The outermost files and folders of the input that it covers, and whether it lies above each, and not in
  // it.
  std::map<std::filesystem::path, bool> tops;
};

struct Seals {
  std::map<std::filesystem::path, Seal> binding;  // By the real path of each list's folder.
  std::set<std::filesystem::path> seen;  // Those folders, and any whose seal is about something else.
};

// `files` are those that will be read, and `folders` those that are part of the input. Fails if a seal is cut
// short, lacks one of `files`, or has a file that the input has lost. It compares no checksums.
//
// A seal above the input that knows nothing of it counts too, unless a nearer one or an export's list covers
// the input. In S3, only the lists in `found` are read, since looking further would list every prefix up to
// the bucket.
Result<Seals> CheckSealedNames(const std::vector<std::filesystem::path>& files,
                               const std::vector<std::filesystem::path>& folders,
                               const std::set<std::filesystem::path>& found,
                               const std::set<std::string>& skip);

// It reads each folder's list once, however many tables lie under that.
class SealFinder {
 public:
  explicit SealFinder(const std::set<std::string>& skip);

  // Whether the folder has a seal, or on a disk lies under one, none of whose checks is skipped. Only that
  // shows that a save has ended: any other list may be one that each rank adds to.
  bool HasSeal(const std::filesystem::path& folder);

 private:
  bool is_skipped_;
  std::map<std::filesystem::path, bool> has_own_seal_;
};

// Fails if `file`, which the list or checksum `record` names, is gone, and could have changed what is
// published.
Status CheckNotLost(const std::filesystem::path& record, const std::filesystem::path& file,
                    const std::set<std::string>& skip);

// Adds to a failure the flag that turns the record's checks off.
Status AdviseSkipping(const std::filesystem::path& record, const Status& failure);

}  // namespace sheaf
