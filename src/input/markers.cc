#include "input/markers.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "input/checkpoint.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Stamps = std::map<fs::path, FileStamp>;

constexpr int64_t kLongestPauseNs = 3'000'000'000;
// Half of the time between hourly saves.
constexpr int64_t kLongestPauseInASaveNs = 1'800'000'000'000;

// A copy that keeps the time of the last change is made after that.
bool KnowsStart(const FileStamp& stamp) {
  return stamp.created_ns != 0 && stamp.created_ns <= stamp.modified_ns;
}

// A file that is newer than the marker may be of a later run, unless it was finished straight after the
// marker or another such file, as in a quick copy. A slow copy looks just like a later run. Returns the first
// such file.
const fs::path* FindLaterFile(int64_t marked_ns, const Stamps& files) {
  std::multimap<int64_t, const fs::path*> newer;
  for (const auto& [path, stamp] : files) {
    if (stamp.modified_ns <= marked_ns) continue;
    // It was there long before the marker.
    if (KnowsStart(stamp) && stamp.created_ns + kLongestPauseNs < marked_ns) return &path;
    newer.emplace(stamp.modified_ns, &path);
  }
  int64_t busy_until = marked_ns;
  for (const auto& [modified_ns, path] : newer) {
    if (modified_ns - kLongestPauseNs > busy_until) return path;
    busy_until = modified_ns;
  }
  return nullptr;
}

// IDs and indexes often stay the same from save to save.
bool MayOutlastSaves(const fs::path& file) {
  return DescribesFiles(file) || file.filename() == "key" ||
         ParsePartName(file.stem().string()).stem == "ids";
}

// Its folder, if that is named like "day=1".
fs::path PartitionOf(const fs::path& file) {
  return file.parent_path().filename().native().find('=') == std::string::npos ? fs::path()
                                                                               : file.parent_path();
}

// A copy that took the marker first, and died, leaves files of the save before. Returns a file from before
// a long pause. A whole table's partitions are added one by one.
const fs::path* FindEarlierFile(const Stamps& files, bool across_partitions = false) {
  const auto partition_of = [&](const fs::path& file) {
    return across_partitions ? fs::path() : PartitionOf(file);
  };
  std::map<fs::path, std::set<int64_t>> partitions;
  for (const auto& [path, stamp] : files) {
    if (!DescribesFiles(path)) partitions[partition_of(path)].insert(stamp.modified_ns);
  }
  for (auto& [partition, times] : partitions) {
    const auto after_pause = std::adjacent_find(times.rbegin(), times.rend(), [](int64_t next, int64_t time) {
      return next - time > kLongestPauseInASaveNs;
    });
    if (after_pause != times.rend()) times.erase(times.begin(), times.find(*after_pause));
  }
  for (const auto& [path, stamp] : files) {
    if (MayOutlastSaves(path)) continue;
    if (!partitions.at(partition_of(path)).contains(stamp.modified_ns)) return &path;
  }
  // Other partitions' times may bridge a pause within one.
  return across_partitions ? FindEarlierFile(files) : nullptr;
}

std::string NameToSkip(const fs::path& marker) {
  return Cat(marker.filename().string(), DescribesFiles(marker) ? ":time" : "");
}

Stamps FilesUnder(const fs::path& marker, const Stamps& all) {
  const std::string folder = (NormalPath(marker).parent_path() / "").string();
  const bool covers_subfolders = SaysFinished(marker) || marker.filename() == "_metadata";
  Stamps files;
  for (auto file = all.lower_bound(folder); file != all.end() && file->first.native().starts_with(folder);
       ++file) {
    const bool beside = file->first.native().find('/', folder.size()) == std::string::npos;
    if ((beside || covers_subfolders) && file->first.filename() != marker.filename()) files.insert(*file);
  }
  return files;
}

template <class Listed>
bool HasAll(const Listed& listed, const Stamps& files) {
  return std::ranges::all_of(files, [&](const auto& file) { return listed.contains(file.first); });
}

struct Times {
  Stamps files;
  const Seal* seal = nullptr;  // The one that recorded them, if any.
};

// The times by which files are judged: those that the innermost seal of them all recorded, or else their own.
// There are none if a list vouches for them all. Checksums of single files would not do, since a later run
// writes its own.
Times TimesOf(const Stamps& files, const RecordedSums& sums) {
  if (std::ranges::any_of(sums.lists, [&](const auto& list) { return HasAll(list.second, files); }))
    return {};
  Times times{.files = files};
  for (const auto& [folder, seal] : sums.seals) {
    if (!HasAll(seal.files, files)) continue;
    times.seal = &seal;
    for (auto& [file, stamp] : times.files) {
      const std::optional<FileStamp>& recorded = seal.files.at(file).times;
      if (!recorded) return {};
      stamp = *recorded;
    }
  }
  return times;
}

Result<std::vector<fs::path>> FindMarkers(const std::vector<fs::path>& files,
                                          const std::vector<fs::path>& folders) {
  std::vector<fs::path> markers;
  std::ranges::copy_if(files, std::back_inserter(markers), DescribesFiles);
  for (const fs::path& folder : folders) {
    SHEAF_ASSIGN(const std::vector<fs::path> inside, StorageOf(folder).ListFiles(folder));
    std::ranges::copy_if(inside, std::back_inserter(markers), SaysFinished);
  }
  return markers;
}

Result<bool> IsMarked(const Stamps& files, const FileWatch& input) {
  SHEAF_ASSIGN(const std::vector<fs::path> markers, FindMarkers(input.files(), input.folders()));
  return std::ranges::any_of(
      markers, [&](const fs::path& marker) { return FilesUnder(marker, files).size() == files.size(); });
}

// If so, its writer saw these very files. A new name or mode moves only the change time. A copy that keeps
// the time is born after it or, if it overwrites an earlier marker, long before.
bool WasWrittenInPlace(const FileStamp& marker) {
  return marker.changed_ns == marker.modified_ns ||
         (KnowsStart(marker) && marker.modified_ns - marker.created_ns <= kLongestPauseNs);
}

std::string WrittenAfter(const fs::path& file, const fs::path& marker) {
  return Cat(file, " was written after ", marker,
             ", so it may be of a later run that has not finished; a slow copy looks the same");
}

constexpr std::string_view kSealAsIs = "seal it with --as-is";

Status RefuseUnder(const fs::path& marker, const Times& times, std::string_view doubt) {
  const std::string unsealed =
      Cat("touch ", marker.filename(), ", copy the writer's SHA256SUMS along with it");
  return Error(Code::kInvalidArgument, doubt, ". If the folder is whole, ",
               times.seal == nullptr ? unsealed : kSealAsIs, ", or give ", SkipFlag(NameToSkip(marker)));
}

Status CheckMarker(const fs::path& marker, const Stamps& all, const RecordedSums& sums) {
  SHEAF_ASSIGN(const auto opened, OpenInputFile(marker));
  const Times times = TimesOf(FilesUnder(marker, all), sums);
  const Stamps& files = times.files;
  if (files.empty()) return {};
  FileStamp marked = opened->stamp();
  if (times.seal != nullptr) {
    const auto sealed = times.seal->files.find(NormalPath(marker));
    if (sealed == times.seal->files.end()) return {};  // It came after the seal, and so after them all.
    marked = sealed->second.times.value_or(marked);
  }
  int64_t marked_ns = marked.modified_ns;
  // An index is often the same for each run, and left alone. Its files must still be of one run.
  if (IsIndexOfFiles(marker)) {
    const auto oldest =
        std::ranges::min_element(files, {}, [](const auto& file) { return file.second.modified_ns; });
    marked_ns = std::max(marked_ns, oldest->second.modified_ns);
  }
  const fs::path* later = FindLaterFile(marked_ns, files);
  const fs::path* earlier = WasWrittenInPlace(marked) ? nullptr : FindEarlierFile(files);
  if (later != nullptr) return RefuseUnder(marker, times, WrittenAfter(*later, marker));
  if (earlier == nullptr) return {};
  return RefuseUnder(
      marker, times,
      Cat(*earlier, " was written long before other files, so it may be of an earlier save than ", marker));
}

Status CheckNoneIsEarlier(Stamps files, const RecordedSums& sums, const std::set<std::string>& skip,
                          bool is_delta) {
  std::erase_if(files, [&](const auto& file) { return NamesRecord(skip, NameToSkipTime(file.first)); });
  const Times times = TimesOf(files, sums);
  const fs::path* earlier = FindEarlierFile(times.files, is_delta);
  if (earlier == nullptr) return {};
  Stamps others = times.files;
  std::erase_if(others, [&](const auto& file) { return file.first.filename() == earlier->filename(); });
  return Error(
      Code::kInvalidArgument, *earlier, " was written long before other files of its ",
      is_delta ? "delta" : "table", ", so it may be of an earlier save. If the folder is whole, ",
      times.seal != nullptr ? Cat(kSealAsIs, ", or ")
      : is_delta            ? ""
                            : "create a file _SUCCESS there, or ",
      "give ",
      FindEarlierFile(others, is_delta) == nullptr ? SkipFlag(NameToSkipTime(*earlier)) : "--skip '*:time'");
}

Result<std::vector<fs::path>> MarkersOutsidePath(const fs::path& place) {
  Result<std::vector<fs::path>> markers = FindMarkers({}, {place});
  const Code code = markers.status().code();
  if ((code == Code::kNotFound && !IsInS3(place)) || code == Code::kPermissionDenied)
    return std::vector<fs::path>();
  return markers;
}

// A job may keep a table's own folder one level further down, as in "out/tables/user". That level is listed
// only if the nearer has no marker, and one could have come between the table's files.
Result<std::set<fs::path>> FindJobsMarkers(const fs::path& path, const std::vector<Stamps>& tables) {
  std::set<int64_t> times;
  for (const auto& [file, stamp] : tables.size() == 1 ? tables[0] : Stamps()) {
    if (file.parent_path() == NormalPath(path)) times.insert(stamp.modified_ns);
  }
  const bool has_pause = !times.empty() && *times.rbegin() - *times.begin() > kLongestPauseNs;
  std::set<fs::path> markers;
  for (const fs::path& beside : {NormalPath(path).parent_path(), RealPath(path).parent_path()}) {
    SHEAF_ASSIGN(std::vector<fs::path> nearest, MarkersOutsidePath(beside));
    if (nearest.empty() && has_pause && IsInS3(beside.parent_path()) == IsInS3(path)) {
      SHEAF_ASSIGN(nearest, MarkersOutsidePath(beside.parent_path()));
    }
    markers.insert(nearest.begin(), nearest.end());
  }
  return markers;
}

}  // namespace

std::string NameToSkipTime(const fs::path& file) { return Cat(file.filename(), ":time"); }

Status CheckMarkersAreLast(const std::vector<fs::path>& files, const std::vector<fs::path>& folders,
                           const RecordedSums& sums, const std::set<std::string>& skip) {
  SHEAF_ASSIGN(std::vector<fs::path> markers, FindMarkers(files, folders));
  std::erase_if(markers, [&](const fs::path& marker) { return NamesRecord(skip, NameToSkip(marker)); });
  if (markers.empty()) return {};
  Stamps stamps;
  for (const fs::path& file : files) {
    if (file.filename() == "_metadata") continue;  // It may be made from the parts after their _SUCCESS.
    SHEAF_ASSIGN(const auto opened, OpenInputFile(file));
    stamps.emplace(NormalPath(file), opened->stamp());
  }
  for (const fs::path& marker : markers) SHEAF_TRY(CheckMarker(marker, stamps, sums));
  return {};
}

Status CheckUnmarkedTables(const std::vector<Stamps>& tables, const FileWatch& input,
                           const RecordedSums& sums, const std::set<std::string>& skip) {
  for (const Stamps& files : tables) {
    Status checked = CheckNoneIsEarlier(files, sums, skip, /*is_delta=*/false);
    if (checked.ok()) continue;
    SHEAF_ASSIGN(const bool marked, IsMarked(files, input));
    if (!marked) return checked;
  }
  return {};
}

Status CheckDeltaHasNoLeftovers(const std::vector<Stamps>& tables, const RecordedSums& sums,
                                const std::set<std::string>& skip) {
  Stamps all;
  for (const Stamps& files : tables) all.insert(files.begin(), files.end());
  // A slow job pauses between its tables. A seal knows better which are of one save (one_save.h).
  if (TimesOf(all, sums).seal == nullptr)
    return CheckNoneIsEarlier(std::move(all), sums, skip, /*is_delta=*/true);
  for (const Stamps& files : tables) SHEAF_TRY(CheckNoneIsEarlier(files, sums, skip, /*is_delta=*/true));
  return {};
}

Result<std::optional<int64_t>> LastMarkedNs(const std::set<fs::path>& folders) {
  std::optional<int64_t> last_ns;
  for (const fs::path& folder : folders) {
    SHEAF_ASSIGN(const std::vector<fs::path> markers, MarkersOutsidePath(folder));
    for (const fs::path& marker : markers | std::views::filter(InputExists)) {
      SHEAF_ASSIGN(const std::optional<int64_t> marked_ns, StorageOf(marker).ModifiedNs(marker));
      last_ns = std::max(last_ns, marked_ns);
    }
  }
  return last_ns;
}

Status CheckDeltaHasNoOldTable(const std::vector<FilesAndSkip>& tables) {
  struct Table {
    int64_t last_ns;
    const fs::path* last;
    const std::set<std::string>* skip;
  };
  std::multimap<int64_t, Table> by_start;
  for (const auto& [files, skip] : tables) {
    std::map<int64_t, const fs::path*> times;
    for (const fs::path& file : files) {
      SHEAF_ASSIGN(const int64_t modified_ns, StorageOf(file).ModifiedNs(file));
      times.emplace(modified_ns, &file);
    }
    if (!times.empty())
      by_start.emplace(times.begin()->first, Table{times.rbegin()->first, times.rbegin()->second, &skip});
  }
  const fs::path* doubted = nullptr;
  int64_t busy_until = std::numeric_limits<int64_t>::min();
  for (const auto& [start_ns, table] : by_start) {
    if (doubted != nullptr && start_ns - kLongestPauseInASaveNs > busy_until) {
      return Error(
          Code::kInvalidArgument, *doubted,
          " was written long before another table of its delta, so it may be of an earlier one. If it "
          "is not, pass ParquetTable(path, skip=['*:time']) for its table");
    }
    busy_until = std::max(busy_until, table.last_ns);
    if (!NamesRecord(*table.skip, NameToSkipTime(*table.last))) doubted = table.last;
  }
  return {};
}

Status CheckMarkersBeside(const fs::path& path, const std::vector<Stamps>& tables, const FileWatch& input,
                          const RecordedSums& sums, const std::set<std::string>& skip) {
  SHEAF_ASSIGN(const std::set<fs::path> markers, FindJobsMarkers(path, tables));
  for (const fs::path& marker : markers) {
    if (NamesRecord(skip, NameToSkip(marker)) || !InputExists(marker)) continue;
    SHEAF_ASSIGN(const int64_t marked_ns, StorageOf(marker).ModifiedNs(marker));
    const auto is_older = [&](const auto& file) { return file.second.modified_ns <= marked_ns; };
    for (const Stamps& files : tables) {
      const Times times = TimesOf(files, sums);
      const fs::path* later = FindLaterFile(marked_ns, times.files);
      if (later == nullptr || std::ranges::none_of(times.files, is_older)) continue;
      SHEAF_ASSIGN(const bool marked, IsMarked(files, input));
      if (!marked) return RefuseUnder(marker, times, WrittenAfter(*later, marker));
    }
  }
  return {};
}

}  // namespace sheaf
