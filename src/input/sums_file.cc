#include "input/sums_file.h"

#include <algorithm>
#include <sstream>
#include <tuple>

#include "input/export_format.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// Followed by `save`, `modified_ns` and `first_save`.
constexpr std::string_view kSave = "# Sheaf save: ";
// Each is followed by a name. Times come before it: modified, created and changed, in nanoseconds.
constexpr std::string_view kTimes = "# Sheaf times: ";
// For a file that is no news in this save, `changed_in` and `written_in`.
constexpr std::string_view kKept = "# Sheaf kept: ";
// The save that found it gone.
constexpr std::string_view kGone = "# Sheaf gone: ";
constexpr std::string_view kEmptyFolder = "# Sheaf empty folder: ";

std::string NameIn(const std::string& comment) {
  const size_t start = comment.find(" ./");
  return start == std::string::npos ? "" : comment.substr(start + 3);
}

}  // namespace

const EVP_MD* AlgorithmOf(std::string_view digest) {
  if (digest.find_first_not_of(kHexDigits) != std::string_view::npos) return nullptr;
  for (const EVP_MD* each : {EVP_md5(), EVP_sha1(), EVP_sha224(), EVP_sha256(), EVP_sha384(), EVP_sha512()}) {
    if (2 * static_cast<size_t>(EVP_MD_get_size(each)) == digest.size()) return each;
  }
  return nullptr;
}

std::optional<SumsLine> ParseSumsLine(std::string line) {
  line.erase(line.find_last_not_of(" \t") + 1).erase(0, line.find_first_not_of(" \t"));
  const size_t end = std::min(line.find_first_of(" \t"), line.size());
  if (AlgorithmOf(line.substr(0, end)) != nullptr) {
    const std::string name = line.substr(std::min(line.find_first_not_of(" \t*", end), line.size()));
    return SumsLine{line.substr(0, end), name == "-" ? "" : name};
  }
  const size_t open = line.find('(');
  const size_t close = line.rfind(')');
  const std::string digest = line.substr(line.rfind(' ') + 1);
  if (open >= close || close == std::string::npos || AlgorithmOf(digest) == nullptr) return std::nullopt;
  return SumsLine{digest, line.substr(open + 1, close - open - 1)};
}

std::vector<fs::path> EndingsOf(const fs::path& name) {
  std::vector<fs::path> endings;
  for (const fs::path& step : name.relative_path().lexically_normal()) {
    endings.emplace_back();
    for (fs::path& ending : endings) ending /= step;
  }
  return endings;
}

Result<SumsFile> ReadSumsFile(const fs::path& folder) {
  SHEAF_ASSIGN(std::string text, ReadInputText(folder / kSumsFile, kMaxListBytes));
  std::ranges::replace(text, '\r', '\n');
  const bool has_count = text.find(kSumsCount) != std::string::npos || kSumsCount.starts_with(text);
  const bool is_export = text.starts_with(kExportSumsTitle);
  SumsFile list{.is_seal = has_count && !is_export, .is_export = is_export};
  std::map<std::string, std::optional<FileStamp>> noted;
  std::map<std::string, std::pair<int64_t, int64_t>> kept;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kSumsCount)) {
      std::istringstream(line.substr(kSumsCount.size())) >> list.counted;
    } else if (line.starts_with(kTimes)) {
      FileStamp& times = noted[NameIn(line)].emplace();
      std::istringstream(line.substr(kTimes.size())) >> times.modified_ns >> times.created_ns >>
          times.changed_ns;
    } else if (line.starts_with(kSave)) {
      std::istringstream(line.substr(kSave.size())) >> list.save >> list.modified_ns >> list.first_save;
      if (list.first_save == 0) list.first_save = list.save;
    } else if (line.starts_with(kKept)) {
      auto& [changed_in, written_in] = kept[NameIn(line)];
      std::istringstream(line.substr(kKept.size())) >> changed_in >> written_in;
    } else if (line.starts_with(kGone)) {
      std::istringstream(line.substr(kGone.size())) >> list.gone[NameIn(line)];
    } else if (line.starts_with(kEmptyFolder)) {
      list.empty_folders.insert(NameIn(line));
    } else if (const auto entry = line.starts_with('#') ? std::nullopt : ParseSumsLine(line)) {
      // What a cut has left of a name may be that of a folder, or of nothing.
      const fs::path file = folder / entry->name.lexically_normal();
      if (!lines.eof() || (InputExists(file) && InputIsFile(file)))
        list.files[entry->name.lexically_normal()].digest = entry->digest;
    }
  }
  for (auto& [name, file] : list.files) {
    file.times = noted[name];
    std::tie(file.changed_in, file.written_in) = kept.try_emplace(name, list.save, list.save).first->second;
    list.is_reused |= file.written_in != list.save;
  }
  return list;
}

void SetOnlySave(SumsFile& list, int64_t save) {
  list.first_save = list.save = save;
  for (auto& [name, file] : list.files) file.changed_in = file.written_in = save;
}

// The comments come first, so that a cut which loses one also loses files that are counted.
std::string SumsText(const SumsFile& list, std::string_view title) {
  std::string text = Cat(title, kSumsCount, list.files.size(), "\n");
  if (list.save != 0) text += Cat(kSave, list.save, " ", list.modified_ns, " ", list.first_save, "\n");
  for (const std::string& name : list.empty_folders) text += Cat(kEmptyFolder, "./", name, "\n");
  for (const auto& [name, save] : list.gone) text += Cat(kGone, save, " ./", name, "\n");
  for (const auto& [name, file] : list.files) {
    if (const std::optional<FileStamp>& times = file.times)
      text +=
          Cat(kTimes, times->modified_ns, " ", times->created_ns, " ", times->changed_ns, " ./", name, "\n");
    if (file.changed_in != list.save)
      text += Cat(kKept, file.changed_in, " ", file.written_in, " ./", name, "\n");
  }
  for (const auto& [name, file] : list.files) text += Cat(file.digest, "  ./", name, "\n");
  return text;
}

std::string NameToSkipRest(const fs::path& list) { return Cat(list.filename(), ":rest"); }

}  // namespace sheaf
