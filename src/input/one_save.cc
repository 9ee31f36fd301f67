#include "input/one_save.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "input/markers.h"
#include "input/not_data.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// For a folder such as "land=fr", the pattern by which the caller says that each is saved by itself.
std::string NameToSkipPartitions(const std::string& step) {
  const size_t equals = step.find('=');
  return equals == std::string::npos ? "" : NameToSkipTime(step.substr(0, equals));
}

// The folders above it that are saved one by one. Any others, as "shard=1" or "host=a", may be writers'.
fs::path PartitionOf(const fs::path& file, const std::set<std::string>& skip) {
  fs::path partition;
  for (const fs::path& step : file.parent_path()) {
    const std::string flag = NameToSkipPartitions(step);
    if (flag.empty()) continue;
    if (NamesRecord(skip, flag) ||
        MatchesAny({"year=*", "month=*", "day=*", "date=*", "dt=*", "hour=*"}, step))
      partition /= step;
  }
  return partition;
}

Status OfTwoSaves(const fs::path& older, const fs::path& newer, bool is_delta) {
  const fs::path folder = older.parent_path();
  const auto step = std::ranges::mismatch(folder, newer).in1;
  const std::string partitions = is_delta || step == folder.end() ? "" : NameToSkipPartitions(*step);
  return Error(Code::kInvalidArgument, older, " was in the folder's previous seal, and ", newer,
               " was written after that, so they may be of two saves. If the folder is whole, seal it with "
               "--as-is. If such files are meant to stay, give ",
               SkipFlag(partitions.empty() ? NameToSkipTime(older) : partitions));
}

}  // namespace

int64_t SaveTimeNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

SaveSpan SavesOf(const std::set<fs::path>& files, const Seal& seal, const std::set<std::string>& skip,
                 bool is_delta) {
  SaveSpan span{.seal = seal.save,
                .first_written = std::numeric_limits<int64_t>::max(),
                .is_reused = seal.is_reused,
                .first_seal = seal.first_save};
  for (const fs::path& file : files) {
    const auto found = seal.files.find(NormalPath(file));
    if (found == seal.files.end()) continue;
    const SealedFile& sealed = found->second;
    // A delta's old rows are not made right by the same IDs.
    span.last_changed = std::max(span.last_changed, is_delta ? sealed.written_in : sealed.changed_in);
    if (!NamesRecord(skip, NameToSkipTime(file)))
      span.first_written = std::min(span.first_written, sealed.written_in);
  }
  return span;
}

Status CheckNoneHasGone(const std::set<fs::path>& files, const fs::path& folder,
                        const std::map<fs::path, Seal>& seals, const std::set<std::string>& skip) {
  const fs::path home = NormalPath(folder);
  for (const Seal& seal : std::views::values(seals)) {
    if (seal.gone.empty()) continue;
    std::map<fs::path, int64_t> last_written;  // By partition.
    for (const fs::path& file : files) {
      const auto sealed = seal.files.find(NormalPath(file));
      if (sealed == seal.files.end()) continue;
      int64_t& last = last_written[PartitionOf(sealed->first, skip)];
      last = std::max(last, sealed->second.written_in);
    }
    if (last_written.empty()) continue;
    const int64_t last_of_all = std::ranges::max(std::views::values(last_written));
    for (const auto& [gone, save] : seal.gone) {
      if (!IsWithin(gone, home)) continue;
      const auto partition = last_written.find(PartitionOf(gone, skip));
      if ((partition == last_written.end() ? last_of_all : partition->second) >= save) continue;
      return Error(Code::kInvalidArgument, gone,
                   " was in an earlier seal and is gone, though the files beside it were not written again. "
                   "If it was removed on purpose, seal the folder with --as-is");
    }
  }
  return {};
}

Status OneSaveCheck::AddTable(const std::set<fs::path>& files, const std::map<fs::path, Seal>& seals,
                              const std::set<std::string>& skip, bool is_delta) {
  if (!is_delta) units_.clear();  // A whole table, or a partition of one, may be frozen.
  for (const auto& [folder, seal] : seals) {
    for (const fs::path& given : files) {
      const fs::path file = NormalPath(given);
      const SaveSpan span = SavesOf({file}, seal, skip, is_delta);
      auto& [first_written, last_changed] = units_[{folder, is_delta ? fs::path() : PartitionOf(file, skip)}];
      first_written = std::min(first_written, {span.first_written, file});
      last_changed = std::max(last_changed, {span.last_changed, file});
      if (first_written.first < last_changed.first)
        return OfTwoSaves(first_written.second, last_changed.second, is_delta);
    }
  }
  return {};
}

}  // namespace sheaf
