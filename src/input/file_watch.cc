#include "input/file_watch.h"

#include <fcntl.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "input/listing.h"

namespace sheaf {

namespace fs = std::filesystem;

namespace {

constexpr std::string_view kHowToPublishMap = ". To publish the map as it is, pass np.asarray() of it";

fs::path PlaceOf(const fs::path& descriptor) {
  std::error_code ignored;
  return fs::read_symlink(descriptor, ignored);
}

}  // namespace

Status FileWatch::AddFile(const fs::path& path) {
  SHEAF_ASSIGN(const auto opened, OpenInputFile(path));
  return AddFile(path, opened->stamp());
}

Status FileWatch::AddFile(const fs::path& path, const FileStamp& stamp) {
  const auto [file, is_new] = files_.emplace(path, stamp);
  if (is_new) return events_->Watch(path, stamp);
  return file->second == stamp ? Status() : ChangedWhileRead(path);
}

Result<fs::path> FileWatch::AddMappedFile(const fs::path& path, const fs::path& name) {
  const auto descriptor = std::make_shared<Fd>(open(path.c_str(), O_PATH | O_CLOEXEC));
  const auto failed = [&](const Status& status) {
    return Error(status.code(), status.message(), kHowToPublishMap);
  };
  if (!descriptor->valid()) return failed(ErrnoError(Cat("cannot watch ", name)));
  const fs::path own = Cat("/proc/self/fd/", descriptor->get());
  const fs::path place = PlaceOf(own);
  if (place.empty()) {  // There is no /proc.
    SHEAF_TRY(AddFile(path));
    return path;
  }
  mapped_[own] = {descriptor, name, place};
  const auto opened = OpenInputFile(own);
  const Status watched =
      opened.ok() ? events_->Watch(own, (*opened)->stamp(), /*may_move=*/true) : opened.status();
  if (!watched.ok()) return failed(watched.Within(name.string()));
  files_.emplace(own, (*opened)->stamp());
  return own;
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

Status FileWatch::Check(WriterSearch writers) const {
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
    Status checked = CheckFile(path, stamp, writers);
    if (checked.ok()) continue;
    if (!mapped_.contains(path)) return checked;
    return Error(checked.code(), checked.message(), kHowToPublishMap);
  }
  return {};
}

Status FileWatch::CheckFile(const fs::path& path, const FileStamp& stamp, WriterSearch& writers) const {
  const fs::path& name = NameOf(path);
  SHEAF_ASSIGN(const auto opened, OpenInputFile(path));
  if (!opened->stamp().SameButForChangeTime(stamp)) return ChangedWhileRead(name);
  const WriterSearch::Outcome writer = writers.Find(path);
  if (writer == WriterSearch::Outcome::kWriter) {
    return Error(Code::kInvalidArgument, name,
                 " is still open for writing; close it, or delete its np.memmap, and try again");
  }
  // A writer that is gone by now has left its event by now.
  const WriteEvents::Verdict events = events_->About(path);
  const bool unwritten = events == WriteEvents::Verdict::kUnwritten && writer == WriterSearch::Outcome::kNone;
  // Losing its name moves a file's change time.
  const bool moved = mapped_.contains(path) && mapped_.at(path).first_place != PlaceOf(path);
  if (events == WriteEvents::Verdict::kWritten || (opened->stamp() != stamp && !unwritten && !moved))
    return ChangedWhileRead(name);
  if (without_holes_.contains(path) && HasHole(path)) {
    return Error(
        Code::kInvalidArgument, path,
        " has blocks that were never written, and read as zeros; did its writer die? If the zeros are "
        "meant, seal its folder with --as-is, or record the file's checksum beside it: sha256sum ",
        path.filename(), " > ", path.filename(), ".sha256");
  }
  return {};
}

const fs::path& FileWatch::NameOf(const fs::path& path) const {
  const auto mapped = mapped_.find(path);
  return mapped == mapped_.end() ? path : mapped->second.name;
}

std::vector<fs::path> FileWatch::FilesOfUnseenWriters() const {
  WriterSearch writers;
  std::vector<fs::path> unseen = files();
  std::erase_if(unseen,
                [&](const fs::path& path) { return writers.Find(path) != WriterSearch::Outcome::kUnknown; });
  for (fs::path& path : unseen) path = NameOf(path);
  return unseen;
}

}  // namespace sheaf
