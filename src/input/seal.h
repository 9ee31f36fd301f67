// A trainer's one exact way to say that its output is finished, and what it consists of
// (journal/input-records.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "base/status.h"
#include "input/sums_file.h"

namespace sheaf {

struct Sealed {
  uint64_t files = 0;
  uint64_t bytes = 0;
};

// Lists the files under a local folder, following links. The files and folders are on the disk before the
// list appears, whole, in place of any earlier one. It fails, and leaves that, if anything that could be data
// is unfinished, open for writing or changing. A log that is still open is left out, as are tools' folders.
//
// A seal hides nothing that would have stopped a publish. So it also fails for a file with holes, or if the
// earlier list shows a loss or damage, and it records the files' times, and which
// save wrote each (one_save.h), for a publish to judge. With `as_is` the caller vouches for all that.
Result<Sealed> SealFolder(const std::filesystem::path& folder, const std::function<bool()>& interrupted = {},
                          bool as_is = false);

// Writes and syncs the folder's list. `title` is empty, or lines of comment.
Status WriteSums(const std::filesystem::path& folder, SumsFile sums, std::string_view title = {});

// Puts a file, or a folder's names, on the disk.
Status SyncPath(const std::filesystem::path& path);

}  // namespace sheaf
