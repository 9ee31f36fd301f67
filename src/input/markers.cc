#include "input/markers.h"

#include <algorithm>
#include <map>

#include "input/checkpoint.h"
#include "input/not_data.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Stamps = std::map<fs::path, FileStamp>;

constexpr int64_t kLongestPauseNs = 3'000'000'000;
constexpr int64_t kSlowestCopyNsPerByte = 100;
constexpr uint64_t kLargestFileBytes = uint64_t{1} << 50;

// A file that is newer than the marker is of a later run, unless the folder is a copy, whose files are made
// one straight after another, or several at once. Returns the first such file.
const fs::path* FindLaterFile(const FileStamp& marker, const Stamps& files) {
  std::multimap<int64_t, const Stamps::value_type*> newer;  // By when it was begun.
  for (const auto& file : files) {
    const FileStamp& stamp = file.second;
    if (stamp.modified_ns <= marker.modified_ns) continue;
    // A copy that keeps the time of the last change is made after that time.
    const bool knows_start = stamp.created_ns != 0 && stamp.created_ns <= stamp.modified_ns;
    if (knows_start && stamp.created_ns + kLongestPauseNs < marker.modified_ns) return &file.first;
    const int64_t copying =
        static_cast<int64_t>(std::min(stamp.bytes, kLargestFileBytes)) * kSlowestCopyNsPerByte;
    // One that was there before the marker may have been written again at any time since.
    const bool is_new = knows_start && stamp.created_ns > marker.modified_ns;
    newer.emplace(is_new ? stamp.created_ns : stamp.modified_ns - copying, &file);
  }
  int64_t busy_until = marker.modified_ns;
  for (const auto& [begun, file] : newer) {
    if (begun - kLongestPauseNs > busy_until) return &file->first;
    busy_until = std::max(busy_until, file->second.modified_ns);
  }
  return nullptr;
}

Status CheckMarker(const fs::path& marker, const Stamps& all) {
  SHEAF_ASSIGN(const auto opened, OpenInputFile(marker));
  const std::string folder = (NormalPath(marker).parent_path() / "").string();
  const bool covers_subfolders = marker.filename() == "_SUCCESS";
  Stamps files;
  for (auto file = all.lower_bound(folder); file != all.end() && file->first.native().starts_with(folder);
       ++file) {
    const bool beside = file->first.native().find('/', folder.size()) == std::string::npos;
    if ((beside || covers_subfolders) && file->first.filename() != marker.filename()) files.insert(*file);
  }
  // An index names its files, so if all are newer, all are of one later run. A download leaves them so.
  const auto is_newer = [&](const auto& file) {
    return file.second.modified_ns > opened->stamp().modified_ns;
  };
  if (IsIndexOfFiles(marker) && std::ranges::all_of(files, is_newer)) return {};
  const fs::path* later = FindLaterFile(opened->stamp(), files);
  if (later == nullptr) return {};
  return Error(Code::kInvalidArgument, *later, " was written after ", marker,
               ", so it may be of a later run that has not finished. If the folder is whole, touch ",
               marker.filename(), ", or upload it again");
}

}  // namespace

Status CheckMarkersAreLast(const std::vector<fs::path>& files, const std::vector<fs::path>& folders,
                           const std::set<std::string>& skip) {
  std::vector<fs::path> markers;
  std::ranges::copy_if(files, std::back_inserter(markers), [](const fs::path& file) {
    return file.filename() == ".metadata" || IsIndexOfFiles(file);
  });
  for (const fs::path& folder : folders) {
    SHEAF_ASSIGN(const std::vector<StoredEntry> entries, StorageOf(folder).List(folder));
    for (const auto& [path, is_folder] : entries) {
      if (!is_folder && path.filename() == "_SUCCESS" && !MatchesAny(skip, "_SUCCESS"))
        markers.push_back(path);
    }
  }
  if (markers.empty()) return {};
  Stamps stamps;
  for (const fs::path& file : files) {
    SHEAF_ASSIGN(const auto opened, OpenInputFile(file));
    stamps.emplace(NormalPath(file), opened->stamp());
  }
  for (const fs::path& marker : markers) SHEAF_TRY(CheckMarker(marker, stamps));
  return {};
}

}  // namespace sheaf
