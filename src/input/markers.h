// A record that a writer makes last, such as _SUCCESS, vouches only for files that were written before it
// (journal/bugs/checkpoint-half-overwritten.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "input/file_watch.h"
#include "input/recorded_sums.h"

namespace sheaf {

// The pattern by which the caller says that a file's time means nothing.
std::string NameToSkipTime(const std::filesystem::path& file);

// Fails if one of `files` may be of another run than a _SUCCESS or the like in one of `folders` above it, or
// than the .metadata, _metadata or index among `files`. Sealed files are judged by the times in their seal.
// A marker is left out if another list in `sums` has all its files, or if a pattern in `skip` matches its
// name or, for the others, which must still be read, "NAME:time".
Status CheckMarkersAreLast(const std::vector<std::filesystem::path>& files,
                           const std::vector<std::filesystem::path>& folders, const RecordedSums& sums,
                           const std::set<std::string>& skip);

// Fails if no marker in `input` and no list covers one of the tables, and a file of it is much older than the
// others, unless a pattern in `skip` matches its "NAME:time". The files are as NormalPath gives them.
Status CheckUnmarkedTables(const std::vector<std::map<std::filesystem::path, FileStamp>>& tables,
                           const FileWatch& input, const RecordedSums& sums,
                           const std::set<std::string>& skip);

// The same among all the files of a delta, and under a marker too. A writer with nothing to say for a table
// or a part may write no file, and so leave the last one there.
Status CheckDeltaHasNoLeftovers(const std::vector<std::map<std::filesystem::path, FileStamp>>& tables,
                                const RecordedSums& sums, const std::set<std::string>& skip);

// When the newest _SUCCESS or the like in one of `folders` was written. Closed ones are passed over.
Result<std::optional<int64_t>> LastMarkedNs(const std::set<std::filesystem::path>& folders);

// For Parquet, where each table has its own `skip`. Fails if a whole table was written long before another,
// unless it skips the "NAME:time" of its last file.
using FilesAndSkip = std::pair<std::vector<std::filesystem::path>, std::set<std::string>>;
Status CheckDeltaHasNoOldTable(const std::vector<FilesAndSkip>& tables);

// Fails if a marker in the folder above `path`, or two above a table's own folder, was written between the
// files of a table that has no marker or list of its own. One that is older than them all may be about
// something else.
Status CheckMarkersBeside(const std::filesystem::path& path,
                          const std::vector<std::map<std::filesystem::path, FileStamp>>& tables,
                          const FileWatch& input, const RecordedSums& sums,
                          const std::set<std::string>& skip);

}  // namespace sheaf
