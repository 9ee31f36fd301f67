#include "input/not_data.h"

#include <fnmatch.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "input/export_format.h"
#include "input/recorded_sums.h"
#include "input/storage.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr uint64_t kMaxSettingsBytes = 1 << 20;
constexpr int kMaxSettingsDepth = 32;
// Settings have lists too, such as the sizes of layers or of all the tables, but none as long as this.
constexpr size_t kLongList = 64;

bool IsMarker(const fs::path& file) {
  return SaysFinished(file) || ChoosesParts(file) ||
         NameMatches(file, {"*.done", "_common_metadata", "*_$folder$", ".DS_Store", "._*", "Thumbs.db",
                            ".git*", ".keep"});
}

bool IsForPeople(const fs::path& file) {
  const bool is_text = !file.has_extension() || NameMatches(file, {"*.md", "*.txt", "*.rst"});
  return (is_text && NameMatches(file.stem(), {"README", "LICEN[CS]E", "NOTICE"})) ||
         NameMatches(file, {"*.pdf", "*.png", "*.jpg", "*.svg"});
}

bool IsLog(const fs::path& file) {
  if (file.extension() == ".log") return !SpeaksOfIds(WordsOf(file.stem().string()));
  return NameMatches(file, {"log.txt", "nohup.out", "slurm-*.out", "events.out.tfevents.*", "metrics.csv",
                            "metrics.json", "history.csv"});
}

bool IsNotesOrCode(const fs::path& file) {
  return NameMatches(file, {"NOTES.txt", "VERSION", "VERSION.txt", "requirements.txt", "*.md", "*.rst",
                            "*.html", "*.py", "*.ipynb", "*.sh", "*.pem"});
}

// As Transformers, Accelerate and HugeCTR name it.
bool IsTrainersState(const fs::path& file) {
  return NameMatches(file, {"optimizer.*", "optimizer_state*", "optim.*", "scheduler.*", "scaler.pt",
                            "rng_state*.pth", "random_states_*.pkl", "training_args.bin",
                            "trainer_state.json", "*_opt_sparse_*.model", "*_dense_*.model", "slot_id"});
}

// Whether it maps integers to IDs or rows, or numbers at least `fewest` keys from 0 or from 1.
bool IsMapOfRows(const Json& object, size_t fewest) {
  bool from_integers = !object.empty();
  std::set<uint64_t> rows;
  for (const auto& [key, value] : object.items()) {
    from_integers = from_integers && IsInteger(key) && (value.is_number_integer() || value.is_string());
    if (value.is_number_unsigned()) rows.insert(value.get<uint64_t>());
  }
  return from_integers ||
         (rows.size() >= fewest && rows.size() == object.size() && *rows.rbegin() <= rows.size());
}

// Short lists are let through only in a file that is `named_as_settings`.
bool SaysSomethingOfRows(const Json& value, const std::string& key, bool named_as_settings, int depth) {
  const Words words = WordsOf(key);
  if (value.is_number_integer())
    return value != 0 && SpeaksOfOffsets(words) && HasAnyOf(words, {"row", "id", "shard", "rank"});
  if (!value.is_structured()) return false;
  if (depth > kMaxSettingsDepth) return true;
  // Transformers' names for the classes and the special tokens of any model.
  if (key == "id2label" || key == "label2id" || key.ends_with("_token_id")) return false;
  const auto integers = static_cast<size_t>(std::ranges::count_if(value, &Json::is_number_integer));
  const auto strings = static_cast<size_t>(std::ranges::count_if(value, &Json::is_string));
  const bool uniform = !value.empty() && std::max(integers, strings) == value.size();
  if (uniform && (value.size() >= kLongList || (integers > 0 && SpeaksOfIds(words)))) return true;
  if (value.is_object() && IsMapOfRows(value, named_as_settings ? kLongList : 2)) return true;
  if (value.is_array() && !value.empty() && (!named_as_settings || SpeaksOfScales(words))) return true;
  if (value.is_array() && value.size() >= kLongList && value[0].is_structured()) return true;
  for (const auto& [name, member] : value.items()) {
    if (SaysSomethingOfRows(member, value.is_object() ? name : key, named_as_settings, depth + 1))
      return true;
  }
  return false;
}

bool IsSettings(const fs::path& file) {
  if (!NameMatches(file, {"*.json", "*.yaml", "*.yml", "*.toml", "*.ini", "*.cfg"})) return false;
  const Words words = WordsOf(file.stem().string());
  if (SpeaksOfIds(words) || SpeaksOfScales(words) || words.contains("index")) return false;
  const Result<std::string> text = ReadInputText(file, kMaxSettingsBytes);
  if (!text.ok()) return false;

  const bool named = NameMatches(file, {"*.toml", "*.ini", "*.cfg"}) ||
                     HasAnyOf(words, {"config", "configuration", "setting", "hparam", "hyperparameter",
                                      "param", "arg", "meta", "metadata", "info", "manifest", "metric",
                                      "result", "stat", "summary", "schema", "environment", "conda"});
  // Python writes NaN into JSON, so a file of metrics may not parse.
  const Json json = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (json.is_discarded()) return named && !ListsIntegers(*text);
  return (json.is_object() || named) && !SaysSomethingOfRows(json, "", named, 0);
}

std::string PatternFor(std::string_view name) {
  std::string pattern;
  for (const char c : name) {
    if (c == '*' || c == '?' || c == '[' || c == '\\') pattern += '\\';
    pattern += c;
  }
  return pattern;
}

}  // namespace

bool NameMatches(const fs::path& entry, std::initializer_list<const char*> patterns) {
  const std::string name = entry.filename().string();
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return fnmatch(pattern, name.c_str(), FNM_CASEFOLD) == 0; });
}

bool MatchesAny(const std::set<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return fnmatch(pattern.c_str(), name.c_str(), 0) == 0; });
}

bool NamesRecord(const std::set<std::string>& patterns, const std::string& name) {
  const size_t kind = NameMatches(name, {"*.txt"}) ? std::string::npos : name.find_last_of(".:");
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    if (kind == std::string::npos) return pattern == PatternFor(name);
    return pattern.ends_with(name.substr(kind)) && MatchesAny({pattern}, name);
  });
}

bool SkipsNote(const std::set<std::string>& patterns, const std::string& key) {
  return MatchesAny(patterns, key) || MatchesAny(patterns, NameToSkipNote(key));
}

std::string NameToSkipNote(const std::string& key) { return key + ":note"; }

std::string SkipFlag(std::string_view name, bool and_longer) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '_' || c == '-';
  };
  if (!and_longer && !name.empty() && std::ranges::all_of(name, is_plain)) return Cat("--skip ", name);
  std::string pattern;
  for (const char c : PatternFor(name)) pattern += c == '\'' ? std::string(R"('\'')") : std::string(1, c);
  return Cat("--skip '", pattern, and_longer ? "*'" : "'");
}

bool SaysFinished(const fs::path& file) {
  return NameMatches(file, {"_SUCCESS", "SUCCESS", "_DONE", "DONE"});
}

bool ChoosesParts(const fs::path& file) {
  return NameMatches(file, {"_started_*", "_committed_*", "_metadata"});
}

bool CannotBeData(const fs::path& entry, bool is_folder) {
  if (is_folder)
    return NameMatches(entry,
                       {".git", ".dvc", ".ipynb_checkpoints", "__pycache__", "__MACOSX", "lost+found"});
  return IsMarker(entry) || IsChecksumFile(entry) || IsForPeople(entry) || IsLog(entry);
}

bool IsByProduct(const fs::path& entry, bool is_folder) {
  if (is_folder) return NameMatches(entry, {".cache", ".hydra", "_logs"});
  return IsExportRecord(entry.filename().native()) || IsNotesOrCode(entry) || IsTrainersState(entry) ||
         IsSettings(entry);
}

bool ListsIntegers(std::string_view text) {
  size_t run = 0;
  bool in_number = false;
  for (const unsigned char c : text) {
    const bool digit = std::isdigit(c) != 0;
    if (digit && !in_number && ++run == kLongList) return true;
    if (std::isalpha(c) != 0 || c == '.') run = 0;
    in_number = digit;
  }
  return false;
}

}  // namespace sheaf
