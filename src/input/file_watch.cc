#include "input/file_watch.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "input/listing.h"

namespace sheaf {

namespace fs = std::filesystem;

Status FileWatch::AddFile(const fs::path& path) {
  SHEAF_ASSIGN(const auto opened, OpenInputFile(path));
  return AddFile(path, opened->stamp());
}

Status FileWatch::AddFile(const fs::path& path, const FileStamp& stamp) {
  return files_.emplace(path, stamp).first->second == stamp ? Status() : ChangedWhileRead(path);
}

void FileWatch::AddFolder(const fs::path& path, std::vector<fs::path> entries) {
  std::ranges::sort(entries);
  folders_.emplace(path, std::move(entries));
}

std::vector<fs::path> FileWatch::files() const {
  const auto paths = std::views::keys(files_);
  return {paths.begin(), paths.end()};
}

std::vector<fs::path> FileWatch::folders() const {
  const auto paths = std::views::keys(folders_);
  return {paths.begin(), paths.end()};
}

Status FileWatch::Check() const {
  if (!files_.empty()) SHEAF_TRY(StorageOf(files_.begin()->first).Refresh());
  for (const auto& [folder, entries] : folders_) {
    FileWatch now;
    SHEAF_TRY(ListFolder(folder, now));
    std::vector<fs::path> differences;
    std::ranges::set_symmetric_difference(entries, now.folders_[folder], std::back_inserter(differences));
    if (differences.empty()) continue;
    return Error(Code::kInvalidArgument, folder,
                 " changed while it was being read: ", differences[0].filename(),
                 " came or went; is it still being written?");
  }
  for (const auto& [path, stamp] : files_) {
    SHEAF_ASSIGN(const auto opened, OpenInputFile(path));
    if (opened->stamp() != stamp) return ChangedWhileRead(path);
    if (opened->IsOpenForWriting()) {
      return Error(Code::kInvalidArgument, path,
                   " is still open for writing; close it, or delete its np.memmap, and publish again");
    }
  }
  return {};
}

}  // namespace sheaf
