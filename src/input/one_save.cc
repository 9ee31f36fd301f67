#include "input/one_save.h"

#include <algorithm>

#include "input/checkpoint.h"
#include "input/markers.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/storage.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// As "rank1", "shard=3", "part-0-of-2", "host=a" or "7", and not as "cat_1" or "day=1".
bool NamesAWriter(const std::string& step) {
  constexpr size_t kDigitsOfADate = 6;
  const size_t equals = step.find('=');
  const Words words = WordsOf(step.substr(0, equals));
  if (HasAnyOf(words, {"rank", "shard", "part", "worker", "gpu", "host", "node"})) return true;
  if (HasAnyOf(words, {"year", "month", "week", "date", "dt", "day", "hour", "hr", "minute"})) return false;
  const std::string value = step.substr(equals + 1);  // All of it, if there is no "=".
  return (IsInteger(value) && value.size() < kDigitsOfADate) || ParseCountedName(value).number.has_value();
}

// The folders above it that are named like "day=1" or "land=fr".
fs::path PartitionOf(const fs::path& file) {
  fs::path partition;
  for (const fs::path& step : file.parent_path()) {
    if (step.native().find('=') != std::string::npos && !NamesAWriter(step)) partition /= step;
  }
  return partition;
}

fs::path WithoutWritersNumbers(const fs::path& name, const std::string& writer) {
  fs::path shared;
  for (const fs::path& step : name) {
    const std::string plain = WithoutDigits(step);
    shared /= plain == writer || NamesAWriter(step) ? plain : step.native();
  }
  return shared;
}

Status OfTwoSaves(const fs::path& older, const fs::path& newer) {
  return Error(Code::kInvalidArgument, older, " was in the folder's previous seal, and ", newer,
               " was written after that, so they may be of two saves. If the folder is whole, seal it with "
               "--as-is. If such files are meant to stay, give ",
               SkipFlag(NameToSkipTime(older)));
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
      // A delta's old rows are not made right by the same IDs.
      last_changed =
          std::max(last_changed, {is_delta ? sealed->second.written_in : sealed->second.changed_in, file});
      if (!NamesRecord(skip, NameToSkipTime(file)))
        first_written = std::min(first_written, {sealed->second.written_in, file});
      if (first_written.first < last_changed.first)
        return OfTwoSaves(first_written.second, last_changed.second);
    }
  }
  return {};
}

Status CheckPartIsAsNewAsItsFellows(const fs::path& part, const std::vector<fs::path>& files,
                                    const std::map<fs::path, Seal>& seals, const std::set<std::string>& skip,
                                    bool is_delta) {
  const std::string writer = WithoutDigits(NormalPath(part).filename());
  const auto group_of = [&](const fs::path& name) {
    return is_delta ? fs::path() : WithoutWritersNumbers(name, writer);
  };
  for (const auto& [folder, seal] : seals) {
    SHEAF_ASSIGN(const SumsFile list, ReadSumsFile(folder));
    std::map<fs::path, std::pair<int64_t, std::string>> last_changed;
    for (const auto& [name, file] : list.files) {
      if (CannotBeData(name, false) || IsByProduct(name, false)) continue;
      auto& last = last_changed[group_of(name)];
      last = std::max(last, {file.changed_in, name});
    }
    for (const fs::path& file : files) {
      const auto own = seal.files.find(NormalPath(file));
      if (own == seal.files.end() || DescribesFiles(file) || NamesRecord(skip, NameToSkipTime(file)))
        continue;
      const auto& [changed_in, fellow] = last_changed[group_of(own->second.name)];
      if (own->second.written_in < changed_in) return OfTwoSaves(file, folder / fellow);
    }
  }
  return {};
}

}  // namespace sheaf
