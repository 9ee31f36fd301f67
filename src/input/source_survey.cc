#include "input/source_survey.h"

#include <algorithm>

#include "input/not_data.h"
#include "input/seal.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// A list in one part's folder is lost with its part. And one that lies above the path also has the other
// ranks' files, if the path is only one rank's.
bool SpeaksForWholeTable(const fs::path& list, const TableSource& table) {
  if (InputIsFile(table.path)) return false;
  const fs::path home = RealPath(table.home);
  const std::set<fs::path> own = {RealPath(table.path), home};
  const fs::path place = RealPath(list.parent_path());
  if (own.contains(place) || own.contains(RealPath(SubjectOf(list)))) return true;
  return NormalPath(table.path).filename() == table.name && home.parent_path() == place;
}

bool IsWithin(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

template <class Listed>
bool HasAll(const Listed& listed, const std::set<fs::path>& files) {
  return std::ranges::all_of(files, [&](const fs::path& file) { return listed.contains(NormalPath(file)); });
}

ListReach ReachOf(const Seal& seal, const TableSource& table) {
  const fs::path home = NormalPath(table.home);
  for (const auto& [top, is_above] : seal.tops) {
    if (!IsWithin(home, top) || !HasAll(seal.files, table.files)) continue;
    return top == home && !is_above && table.has_own_folder ? ListReach::kTablesSeal : ListReach::kSavesSeal;
  }
  return ListReach::kParts;
}

}  // namespace

std::set<fs::path> SealsOf(const TableSource& table, const RecordedSums& sums) {
  std::set<fs::path> folders;
  for (const auto& [folder, seal] : sums.seals) {
    if (!sums.is_partial && ReachOf(seal, table) != ListReach::kParts) folders.insert(folder);
  }
  return folders;
}

SourceFiles SurveySource(const TableSource& table, const RecordedSums& sums,
                         const std::set<std::string>& skip) {
  std::set<fs::path> unlisted;
  for (const fs::path& file : table.files) unlisted.insert(NormalPath(file));
  SourceFiles survey{.count = static_cast<uint32_t>(unlisted.size()),
                     .allow_unlisted = sums.is_partial || NamesRecord(skip, std::string(kSumsFile)),
                     .complete = table.counted};
  ListReach reach = ListReach::kParts;
  const fs::path home = NormalPath(table.home);
  for (const auto& [list, listed] : sums.lists) {
    for (const fs::path& file : listed) unlisted.erase(file);
    if (!HasAll(listed, table.files)) continue;
    survey.complete = survey.complete || (!sums.is_partial && SpeaksForWholeTable(list, table));
    if (!IsWithin(list.parent_path().parent_path(), home)) reach = ListReach::kTable;
  }
  // A seal lists what it finds, whether or not every rank has written, so it does not make a table complete.
  for (const auto& [folder, seal] : sums.seals) {
    for (const auto& [file, sealed] : seal.files) unlisted.erase(file);
    reach = std::max(reach, ReachOf(seal, table));
  }
  survey.listed = unlisted.empty() && (!table.files.empty() || reach != ListReach::kParts);
  survey.reach = reach;
  return survey;
}

}  // namespace sheaf
