#include "input/seal_check.h"

#include <algorithm>

#include "input/export_format.h"
#include "input/not_data.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// For each sealed folder above a file or folder, the name that it has there. That is empty for the sealed
// folder itself.
using Names = std::map<fs::path, fs::path>;

Names Below(Names names, const fs::path& step) {
  for (auto& [sealed, name] : names) name /= step;
  return names;
}

// How the names of all that is in a folder start.
std::string PrefixOf(const fs::path& folder) { return folder / ""; }

// By their names in that folder.
template <class Value>
std::map<fs::path, Value> EntriesIn(const std::map<std::string, Value>& all, const fs::path& folder,
                                    bool at_any_depth) {
  std::map<fs::path, Value> entries;
  const std::string prefix = PrefixOf(folder);
  for (auto each = all.lower_bound(prefix); each != all.end() && each->first.starts_with(prefix); ++each) {
    const fs::path rest = each->first.substr(prefix.size());
    if (at_any_depth || !rest.has_parent_path()) entries[rest] = each->second;
  }
  return entries;
}

class NameChecker {
 public:
  NameChecker(const std::set<fs::path>& found, const std::set<std::string>& skip)
      : found_(found), skip_(skip), may_leave_out_(NamesRecord(skip, NameToSkipRest(kSumsFile))) {}

  Result<Seals> Run(const std::vector<fs::path>& files, const std::vector<fs::path>& folders) {
    std::set<fs::path> outer_first;
    for (const fs::path& folder : folders) outer_first.insert(NormalPath(folder));
    for (const fs::path& folder : outer_first) {
      SHEAF_ASSIGN(Names names, Enter(folder, /*is_folder=*/true));
      inside_[folder] = std::move(names);
    }
    for (const fs::path& file : files) {
      SHEAF_ASSIGN(const Names names, Enter(NormalPath(file), /*is_folder=*/false));
      for (const auto& [sealed, name] : names) {
        if (may_leave_out_ || lists_.at(sealed)->files.contains(name)) continue;
        return Error(
            Code::kInvalidArgument, sealed / kSumsFile, " does not list ", file,
            ", so that came after the seal, and may be unfinished or of another save. If it belongs, "
            "seal the folder again, with --as-is if it joins a sealed table or delta, or give ",
            SkipFlag(NameToSkipRest(kSumsFile)));
      }
    }
    return std::move(result_);
  }

 private:
  // A list that cannot be read may be a seal. An export's is as exact, but is checked as a plain list.
  bool LoadList(const fs::path& real) {
    const fs::path list = real / kSumsFile;
    if (IsInS3(real) ? !found_.contains(list) : !InputExists(list) || !InputIsFile(list)) return false;
    Result<SumsFile> read = ReadSumsFile(real);
    if (!read.ok() || read->is_seal) {
      result_.seen.insert(real);
    } else if (!read->is_export) {
      return false;
    }
    if (read.ok() && read->is_seal && read->save == 0) {
      // As a later seal would date it.
      if (const auto opened = OpenInputFile(list); opened.ok())
        SetOnlySave(*read, (*opened)->stamp().modified_ns);
    }
    lists_.emplace(real, std::move(read));
    return true;
  }

  // Both as the path is spelled, and with its links followed. The second has the last word, since a link such
  // as "latest" may be newer than the seal.
  const Names& NamesOf(const fs::path& entry) {
    if (const auto known = names_.find(entry); known != names_.end()) return known->second;
    const fs::path real = RealPath(entry);
    const fs::path parent = entry.parent_path();
    Names names = real == entry ? Names() : NamesOf(real);
    if (real == entry && LoadList(real)) names[real] = "";
    if (parent != entry && IsInS3(parent) == IsInS3(entry))
      names.merge(Below(NamesOf(parent), entry.filename()));
    return names_[entry] = std::move(names);
  }

  bool Knows(const fs::path& sealed, const fs::path& name) const {
    const Result<SumsFile>& list = lists_.at(sealed);
    if (name.empty() || !list.ok()) return name.empty();
    const auto next = list->files.lower_bound(PrefixOf(name));
    return list->files.contains(name) || list->empty_folders.contains(name) ||
           (next != list->files.end() && next->first.starts_with(PrefixOf(name)));
  }

  // The seals that bind an entry of the input. Inside the input, a link must be listed under its own name.
  Result<Names> Enter(const fs::path& entry, bool is_folder) {
    const auto parent = inside_.find(entry.parent_path());
    Names names = parent == inside_.end() ? Names() : Below(parent->second, entry.filename());
    const auto knows = [this](const auto& each) { return Knows(each.first, each.second); };
    const Names& all = NamesOf(entry);
    const bool is_known = std::ranges::any_of(all, knows);
    for (const auto& each : all) {
      if (!result_.seen.contains(each.first) || (is_known && !knows(each)) || !names.insert(each).second)
        continue;
      const auto& [sealed, name] = each;
      Status checked = CheckIsWhole(sealed);
      if (checked.ok() && knows(each)) {
        result_.binding[sealed].save = lists_.at(sealed)->save;
        result_.binding[sealed].first_save = lists_.at(sealed)->first_save;
        result_.binding[sealed].is_reused = lists_.at(sealed)->is_reused;
        result_.binding[sealed].tops[entry] = !name.empty();
        checked = is_folder ? Bind(sealed, name, entry, /*at_any_depth=*/true)
                            : BindFile(sealed, name, entry, /*is_alone=*/parent == inside_.end());
      }
      SHEAF_TRY(AdviseSkipping(sealed / kSumsFile, checked));
    }
    return names;
  }

  Status CheckIsWhole(const fs::path& sealed) const {
    const Result<SumsFile>& list = lists_.at(sealed);
    SHEAF_TRY(list.status());
    if (list->counted == 0) return Error(Code::kInvalidArgument, sealed / kSumsFile, " is cut short");
    if (may_leave_out_ || list->files.size() >= list->counted) return {};
    return Error(Code::kInvalidArgument, sealed / kSumsFile, " lists ", list->files.size(), " of the seal's ",
                 list->counted, " files. If the others were left out on purpose, give ",
                 SkipFlag(NameToSkipRest(kSumsFile)));
  }

  // What lay beside a file that is published alone may have been its IDs.
  Status BindFile(const fs::path& sealed, const fs::path& name, const fs::path& file, bool is_alone) {
    const SumsFile& list = *lists_.at(sealed);
    if (const auto listed = list.files.find(name); listed != list.files.end())
      result_.binding[sealed].files[file] = listed->second;
    return is_alone ? Bind(sealed, name.parent_path(), sealed / name.parent_path(), /*at_any_depth=*/false)
                    : Status();
  }

  Status Bind(const fs::path& sealed, const fs::path& name, const fs::path& folder, bool at_any_depth) {
    const auto check = [&](const fs::path& rest) {
      const auto is_skipped = [this](const fs::path& step) { return MatchesAny(skip_, step); };
      if (std::ranges::any_of(rest.parent_path(), is_skipped)) return Status();
      return CheckNotLost(sealed / kSumsFile, folder / rest, skip_);
    };
    Seal& seal = result_.binding[sealed];
    for (const auto& [rest, file] : EntriesIn(lists_.at(sealed)->files, name, at_any_depth)) {
      seal.files[folder / rest] = file;
      SHEAF_TRY(check(rest));
    }
    for (const auto& [rest, save] : EntriesIn(lists_.at(sealed)->gone, name, at_any_depth)) {
      if (!check(rest).ok()) seal.gone[folder / rest] = save;
    }
    return {};
  }

  const std::set<fs::path>& found_;
  const std::set<std::string>& skip_;
  const bool may_leave_out_;
  std::map<fs::path, Result<SumsFile>> lists_;  // By folder.
  std::map<fs::path, Names> names_;
  std::map<fs::path, Names> inside_;  // For the input's folders, only the seals that bind.
  Seals result_;
};

}  // namespace

Result<Seals> CheckSealedNames(const std::vector<fs::path>& files, const std::vector<fs::path>& folders,
                               const std::set<fs::path>& found, const std::set<std::string>& skip) {
  if (NamesRecord(skip, std::string(kSumsFile))) return Seals();
  return NameChecker(found, skip).Run(files, folders);
}

SealFinder::SealFinder(const std::set<std::string>& skip)
    : is_skipped_(NamesRecord(skip, std::string(kSumsFile)) || NamesRecord(skip, NameToSkipRest(kSumsFile))) {
}

bool SealFinder::HasSeal(const fs::path& folder) {
  if (is_skipped_) return false;
  for (fs::path above : std::set{NormalPath(folder), RealPath(folder)}) {
    for (bool goes_on = true; goes_on; above = above.parent_path()) {
      const auto [known, is_new] = has_own_seal_.try_emplace(above);
      if (is_new) {
        const Result<SumsFile> list = ReadSumsFile(above);
        known->second = list.ok() && list->is_seal;
      }
      if (known->second) return true;
      goes_on = !IsInS3(folder) && above.has_relative_path();
    }
  }
  return false;
}

Status CheckNotLost(const fs::path& record, const fs::path& file, const std::set<std::string>& skip) {
  if (InputExists(file)) return {};
  // The lack of an export's metadata would change the version, and that of a log would not.
  const bool is_spare = ChoosesParts(file)
                            ? NamesRecord(skip, file.filename())
                            : CannotBeData(file, false) || MatchesAny(skip, file.filename()) ||
                                  (IsByProduct(file, false) && !IsExportRecord(file.filename().native()));
  if (is_spare) return {};
  return Error(Code::kInvalidArgument, NormalPath(file), " is missing, though ", record, " has its checksum");
}

Status AdviseSkipping(const fs::path& record, const Status& failure) {
  if (failure.ok() || failure.code() == Code::kCancelled) return failure;
  return Error(failure.code(), failure.message(), ". To publish without that check, give ",
               SkipFlag(record.filename().string()));
}

}  // namespace sheaf
