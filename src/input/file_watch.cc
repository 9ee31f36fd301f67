#include "input/file_watch.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <iterator>
#include <ranges>

#include "input/listing.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// The kernel refuses a read lease while anyone has the file open or mapped for writing, in any container. It
// tells only the file's owner and root, and knows nothing of other machines; stamps must do for the rest.
bool IsOpenForWriting(const Fd& file) {
  // A writer that opens the file during the lease causes a signal. SIGIO would end the process.
  if (fcntl(file.get(), F_SETSIG, SIGURG) != 0) return false;
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) return errno == EAGAIN;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

}  // namespace

Result<FileStamp> StampOf(const Fd& file, const fs::path& path) {
  struct stat info{};
  if (fstat(file.get(), &info) != 0) return ErrnoError(Cat("cannot read ", path));
  if (!S_ISREG(info.st_mode)) return Error(Code::kInvalidArgument, path, " is not a regular file");
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  return FileStamp{.inode = info.st_ino,
                   .bytes = static_cast<uint64_t>(info.st_size),
                   .modified_ns = info.st_mtim.tv_sec * kNanosPerSecond + info.st_mtim.tv_nsec};
}

Result<OpenedFile> OpenInputFile(const fs::path& path) {
  // Without O_NONBLOCK, opening a named pipe would hang before it could be refused.
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.valid()) return ErrnoError(Cat("cannot read ", path));
  SHEAF_ASSIGN(const FileStamp stamp, StampOf(file, path));
  return OpenedFile{std::move(file), stamp};
}

Status ChangedWhileRead(const fs::path& path) {
  return Error(Code::kInvalidArgument, path, " changed while it was being read; is it still being written?");
}

Status FileWatch::AddFile(const fs::path& path) {
  SHEAF_ASSIGN(const OpenedFile opened, OpenInputFile(path));
  return AddFile(path, opened.stamp);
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
    SHEAF_ASSIGN(const OpenedFile opened, OpenInputFile(path));
    if (opened.stamp != stamp) return ChangedWhileRead(path);
    if (IsOpenForWriting(opened.file)) {
      return Error(Code::kInvalidArgument, path,
                   " is still open for writing; close it, or delete its np.memmap, and publish again");
    }
  }
  return {};
}

}  // namespace sheaf
