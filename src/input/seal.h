// A trainer's one exact way to say that its output is finished, and what it consists of
// (journal/input-records.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sheaf {

// The list of checksums of a sealed folder or an export, which `sha256sum -c` reads too.
inline constexpr std::string_view kSumsFile = "SHA256SUMS";
// Starts a line above the files, and is followed by their number. The first exports had no such line.
inline constexpr std::string_view kSumsCount = "# Sheaf files: ";

struct Sealed {
  uint64_t files = 0;
  uint64_t bytes = 0;
};

// Lists the files under a local folder, following links. The files and folders are on the disk before the
// list appears, whole, in place of any earlier one. It fails, and leaves that, if anything that could be data
// is unfinished, open for writing or changing. A log that is still open is left out, as are tools' folders.
Result<Sealed> SealFolder(const std::filesystem::path& folder, const std::function<bool()>& interrupted = {});

// Writes and syncs the folder's list, given the SHA-256 of each file by its name below the folder. `title` is
// empty, or lines of comment.
Status WriteSums(const std::filesystem::path& folder, const std::map<std::string, std::string>& digests,
                 std::string_view title = {});

// Puts a file, or a folder's names, on the disk.
Status SyncPath(const std::filesystem::path& path);

}  // namespace sheaf
