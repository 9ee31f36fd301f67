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

// Whether the list shows that the table has lost no file.
bool Covers(const fs::path& list, const TableSource& table, const RecordedSums& sums) {
  const auto is_listed = [&](const fs::path& file) { return sums.lists.at(list).contains(NormalPath(file)); };
  return !sums.is_partial && std::ranges::all_of(table.files, is_listed) && SpeaksForWholeTable(list, table);
}

}  // namespace

bool IsSealed(const TableSource& table, const RecordedSums& sums) {
  return std::ranges::any_of(sums.seals, [&](const fs::path& seal) { return Covers(seal, table, sums); });
}

SourceFiles SurveySource(const TableSource& table, const RecordedSums& sums,
                         const std::set<std::string>& skip) {
  std::set<fs::path> files;
  for (const fs::path& file : table.files) files.insert(NormalPath(file));
  SourceFiles survey{.count = static_cast<uint32_t>(files.size()),
                     .allow_unlisted = sums.is_partial || NamesRecord(skip, std::string(kSumsFile)),
                     .complete = table.counted};
  std::set<fs::path> unlisted = files;
  for (const auto& [list, listed] : sums.lists) {
    std::erase_if(unlisted, [&](const fs::path& file) { return listed.contains(file); });
    survey.complete = survey.complete || Covers(list, table, sums);
  }
  survey.listed = unlisted.empty() && !sums.lists.empty();
  return survey;
}

}  // namespace sheaf
