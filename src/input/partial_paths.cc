#include "input/partial_paths.h"

#include <algorithm>
#include <map>

#include "input/listing.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/storage.h"
#include "input/table_folder.h"
#include "input/tensor_tables.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

std::string NameToSkipPart(const fs::path& entry) { return Cat(NormalPath(entry).filename(), ":count"); }

constexpr std::string_view kPublishAllParts = "publish the folder of all the parts";

Status OnlyOnePart(const fs::path& entry, const fs::path& fellow) {
  return Error(Code::kInvalidArgument, entry, " is only one part, beside ", fellow.filename(), "; ",
               kPublishAllParts, ". If it is whole, give ", SkipFlag(NameToSkipPart(entry)));
}

// A name with no total, such as "rank1" or "vectors-1.npy", is a part's if another number lies beside it.
Status CheckHasNoFellow(const fs::path& entry, bool is_file, const std::set<std::string>& skip) {
  const auto plain = [](std::string text) {
    std::ranges::replace(text, '=', '-');
    return text;
  };
  const bool has_suffix = is_file || !ParsePartName(plain(entry.filename())).number;
  const auto name_of = [&](const fs::path& each) {
    return plain(has_suffix ? each.stem() : each.filename());
  };
  const PartName name = ParsePartName(name_of(entry));
  if (!name.number || name.number->count > 0 || NamesRecord(skip, NameToSkipPart(entry))) return {};
  if (!name.says_part && (!RoleNamed(name.stem) || !CouldNumberPart(name_of(entry)))) return {};
  const Result<Listing> beside = ListAsItIs(entry.parent_path());
  if (!beside.ok()) return beside.status().code() == Code::kPermissionDenied ? Status() : beside.status();
  for (const fs::path& fellow : is_file ? beside->files : beside->folders) {
    const PartName other = ParsePartName(name_of(fellow));
    if ((!has_suffix || fellow.extension() == entry.extension()) && other.stem == name.stem &&
        other.says_part == name.says_part && other.number && other.number != name.number) {
      return OnlyOnePart(entry, fellow);
    }
  }
  return {};
}

// What lies outside PATH need not be there, be readable or have sound keys.
bool ShowsNothing(const Status& listed) {
  return listed.code() == Code::kNotFound || listed.code() == Code::kPermissionDenied ||
         listed.code() == Code::kInvalidArgument;
}

// None if the numbers are sizes, as in "rank8" and "rank16", or start with a year, as in "part=202701".
std::vector<fs::path> FellowsAmong(const std::vector<fs::path>& entries, const PartName& name) {
  constexpr uint32_t kFirstYear = 2000;
  std::vector<fs::path> fellows;
  bool is_series = name.number->count > 0;
  for (const fs::path& entry : entries) {
    for (const PartName& other : PartsNamedIn(entry.filename())) {
      if (other.stem != name.stem || other.number == name.number) continue;
      fellows.push_back(entry);
      const auto [low, high] = std::minmax(name.number->index, other.number->index);
      is_series |= low == 0 || (name.stem.starts_with('/') && high - low == 1 && high < kFirstYear);
    }
  }
  if (!is_series) fellows.clear();
  return fellows;
}

// As "user.parquet" and "item-0.parquet" do. A hexadecimal number is no word.
bool StartWithDifferentWords(const fs::path& one, const fs::path& other) {
  const auto first_of = [](const fs::path& file) {
    const std::string name = file.filename();
    return name.substr(0, name.find_first_of("-_."));
  };
  const auto is_word = [](const std::string& text) {
    return text == WithoutDigits(text) && text.find_first_not_of("abcdefABCDEF") != std::string::npos;
  };
  return first_of(one) != first_of(other) && is_word(first_of(one)) && is_word(first_of(other));
}

// Whether `fellow` has a file where `entry` has `file`, and named like it but for numbers. Parquet's
// writers put random letters into names too, so only the first word counts, and only if the file is PATH.
Result<bool> HasTwin(const fs::path& fellow, const fs::path& entry, const fs::path& file, bool is_path) {
  if (file == entry) return true;
  const fs::path place = (fellow / file.lexically_relative(entry)).parent_path();
  if (!IsInS3(place) && InputIsFile(place)) return false;
  const Result<std::vector<fs::path>> others = StorageOf(place).ListFiles(place);
  if (ShowsNothing(others.status())) return false;
  SHEAF_TRY(others.status());
  return std::ranges::any_of(*others, [&](const fs::path& other) {
    if (file.extension() == ".parquet")
      return other.extension() == file.extension() && !(is_path && StartWithDifferentWords(file, other));
    return WithoutDigits(other.filename()) == WithoutDigits(file.filename());
  });
}

Status CheckNoFellowHas(const std::set<fs::path>& files, const fs::path& entry, bool path_is_file) {
  for (const PartName& name : PartsNamedIn(entry.filename())) {
    const Result<Listing> beside = ListAsItIs(entry.parent_path());
    if (!beside.ok()) return ShowsNothing(beside.status()) ? Status() : beside.status();
    for (const fs::path& fellow :
         FellowsAmong(files.contains(entry) ? beside->files : beside->folders, name)) {
      for (const fs::path& file : files) {
        SHEAF_ASSIGN(const bool has_twin, HasTwin(fellow, entry, file, path_is_file));
        if (has_twin) return OnlyOnePart(entry, fellow);
      }
    }
  }
  return {};
}

Status CheckNoneIsMissing(const fs::path& folder, std::span<const PartNumber> numbers,
                          const std::string& way_on) {
  const Status whole = CheckAllPartsPresent(folder, numbers, /*marked_finished=*/true);
  if (whole.ok()) return {};
  return Error(whole.code(), whole.message(), ". If no file is missing, give ", SkipFlag(way_on));
}

}  // namespace

Status CheckIsNoPart(const fs::path& folder, const std::set<std::string>& skip, std::string_view advice) {
  const fs::path name = NormalPath(folder).filename();
  if (!NamesOneOfSeveralParts(name.native()) || NamesRecord(skip, NameToSkipPart(folder))) return {};
  return Error(Code::kInvalidArgument, folder, " is named as only one part; ", advice,
               ". If it is whole, give ", SkipFlag(NameToSkipPart(folder)));
}

Status CheckIsWhole(const fs::path& path, const FileWatch& read, const std::set<std::string>& skip) {
  const fs::path entry = NormalPath(path);
  const fs::path folder = entry.parent_path();
  const bool is_file = std::ranges::count(read.files(), path) > 0;
  SHEAF_TRY(CheckIsNoPart(path, skip, kPublishAllParts));
  SHEAF_TRY(CheckIsNoPart(folder, skip, kPublishAllParts));
  SHEAF_TRY(CheckHasNoFellow(entry, is_file, skip));
  const bool is_one_table = std::ranges::any_of(read.files(), [&](const fs::path& file) {
    return IsTablesOwnFile(file) && (file == path || NormalPath(file).parent_path() == entry);
  });
  if (!is_one_table) return {};
  if (is_file) SHEAF_TRY(CheckIsNoPart(folder.parent_path(), skip, kPublishAllParts));
  return CheckHasNoFellow(folder, /*is_file=*/false, skip);
}

Status CheckNoOtherRankHas(const std::set<fs::path>& files, const fs::path& path,
                           const std::set<std::string>& skip) {
  if (files.empty()) return {};
  fs::path entry = NormalPath(path);
  const bool is_file = files.contains(entry);
  for (int left = is_file ? 3 : 2; left > 0; --left, entry = entry.parent_path()) {
    SHEAF_TRY(CheckIsNoPart(entry, skip, kPublishAllParts));
    if (!NamesRecord(skip, NameToSkipPart(entry))) SHEAF_TRY(CheckNoFellowHas(files, entry, is_file));
  }
  return {};
}

Status CheckNoRankIsLost(const fs::path& path, const FileWatch& read, const std::set<std::string>& skip) {
  std::map<std::pair<std::string, bool>, std::map<uint32_t, fs::path>> series;
  for (const fs::path& file : read.files()) {
    const PartName name = ParsePartName(file.stem().string());
    const bool in_path = file == path || NormalPath(file).parent_path() == NormalPath(path);
    if (!in_path || !name.number || name.number->count > 0) continue;
    // "cat_0" and "cat_2" may be named after their tables, but "model-0" and "model-2" are not.
    if (name.says_part || name.stem == "model")
      series[{name.stem, name.says_part}][name.number->index] = file;
  }
  for (const auto& [kind, files] : series) {
    const auto& [stem, says_part] = kind;
    const std::string way_on = NameToSkipPart(files.rbegin()->second);
    if ((files.size() == 1 && !stem.empty()) || NamesRecord(skip, way_on)) continue;
    if (!says_part && files.begin()->first > 2) continue;  // Sizes or dates, as in "model_64".
    std::vector<PartNumber> numbers;
    if (!says_part && !files.contains(0)) numbers.push_back({.index = 0});  // They may count from 1.
    for (const auto& [index, file] : files) numbers.push_back({.index = index});
    SHEAF_TRY(CheckNoneIsMissing(path, numbers, way_on));
  }
  return {};
}

Status CheckNameHasNoTotal(const fs::path& folder, const std::set<std::string>& skip) {
  const auto has_total = [](const PartName& name) { return name.number->count > 1; };
  if (std::ranges::none_of(PartsNamedIn(folder.filename()), has_total) ||
      NamesRecord(skip, NameToSkipPart(folder)))
    return {};
  return Error(
      Code::kInvalidArgument, folder, " is named as only one part, and would become a table of its own; ",
      "put parts in PATH/<table>/part-3-of-8. If it is whole, give ", SkipFlag(NameToSkipPart(folder)));
}

Status CheckOuterTotals(const FileWatch& read, const std::set<std::string>& skip, bool may_be_one_ranks) {
  std::map<std::pair<fs::path, std::string>, std::map<PartNumber, fs::path>> series;
  for (const fs::path& file : read.files()) {
    fs::path folder = NormalPath(file).parent_path();
    if (IsPartsFolder(folder)) folder = folder.parent_path();
    for (const PartName& name : PartsNamedIn(ParseCountedName(file.stem().string()).stem)) {
      if (name.number->count > 1) series[{folder, name.stem}].emplace(*name.number, file);
    }
  }
  for (const auto& [kind, files] : series) {
    const std::string way_on = NameToSkipPart(files.begin()->second);
    if ((may_be_one_ranks && files.size() == 1) || NamesRecord(skip, way_on)) continue;
    std::vector<PartNumber> numbers;
    for (const auto& [number, file] : files) numbers.push_back(number);
    SHEAF_TRY(CheckNoneIsMissing(kind.first, numbers, way_on));
  }
  return {};
}

}  // namespace sheaf
