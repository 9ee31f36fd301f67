#include "input/one_save.h"

#include <algorithm>

#include "input/markers.h"
#include "input/not_data.h"
#include "input/storage.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// Its folder, if that is named like "day=1" or "land=fr", and not like "shard=1".
fs::path PartitionOf(const fs::path& file) {
  constexpr size_t kDigitsOfADate = 6;
  const std::string name = file.parent_path().filename();
  const size_t equals = name.find('=');
  if (equals == std::string::npos) return {};
  const std::string value = name.substr(equals + 1);
  const bool may_number_writers =
      IsInteger(value) && value.size() < kDigitsOfADate &&
      !HasAnyOf(WordsOf(name), {"year", "month", "week", "date", "dt", "day", "hour", "hr", "minute"});
  return may_number_writers ? fs::path() : file.parent_path();
}

}  // namespace

Status OneSaveCheck::AddTable(const std::set<fs::path>& files, const std::map<fs::path, Seal>& seals,
                              const std::set<std::string>& skip, bool is_delta) {
  if (!is_delta) units_.clear();  // A whole table, or a partition of one, may be frozen.
  for (const auto& [folder, seal] : seals) {
    for (const fs::path& given : files) {
      const fs::path file = NormalPath(given);
      const auto sealed = seal.files.find(file);
      if (sealed == seal.files.end()) continue;
      auto& [first_written, last_changed] = units_[{folder, is_delta ? fs::path() : PartitionOf(file)}];
      last_changed = std::max(last_changed, {sealed->second.changed_in, file});
      if (!NamesRecord(skip, NameToSkipTime(file)))
        first_written = std::min(first_written, {sealed->second.written_in, file});
      if (first_written.first >= last_changed.first) continue;
      return Error(
          Code::kInvalidArgument, first_written.second, " was in the folder's previous seal, and ",
          last_changed.second,
          " was written after that, so they may be of two saves. If the folder is whole, seal it with "
          "--as-is. If such files are meant to stay, give ",
          SkipFlag(NameToSkipTime(first_written.second)));
    }
  }
  return {};
}

}  // namespace sheaf
