#include "input/tokenizer.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <sstream>
#include <string>
#include <vector>

#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr std::array kVocabularies = {"vocab.txt", "vocab.json", "tokenizer.json"};
constexpr std::array kOtherFiles = {
    "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json",  "merges.txt", "tokenizer.model",
    "spiece.model",          "sentencepiece.bpe.model", "chat_template.jinja"};
constexpr uint64_t kMaxVocabularyBytes = 64 << 20;

// None if the file is not a vocabulary.
std::vector<std::string> TokensIn(const fs::path& file) {
  const Result<std::string> text = ReadInputText(file, kMaxVocabularyBytes);
  if (!text.ok()) return {};
  std::vector<std::string> tokens;
  if (file.extension() == ".txt") {
    std::istringstream lines(*text);
    for (std::string line; std::getline(lines, line);) tokens.push_back(line);
    return tokens;
  }
  const Json json = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  const Json::json_pointer place(file.filename() == "tokenizer.json" ? "/model/vocab" : "");
  if (!json.is_object() || !json.contains(place)) return {};
  // A map from tokens to numbers, or a list of tokens with their scores.
  const Json& vocabulary = json[place];
  for (const auto& [key, value] : vocabulary.items()) {
    if (vocabulary.is_object() && value.is_number_integer()) {
      tokens.push_back(key);
    } else if (vocabulary.is_array() && value.is_array() && !value.empty() && value[0].is_string()) {
      tokens.push_back(value[0].get<std::string>());
    } else {
      return {};
    }
  }
  return tokens;
}

bool IsVocabularyOfText(const fs::path& file) {
  const std::vector<std::string> tokens = TokensIn(file);
  const auto numbered = std::ranges::count_if(tokens, [](const std::string& token) {
    return token.find_first_of("0123456789") != std::string::npos;
  });
  return 4 * numbered < std::ssize(tokens);
}

}  // namespace

bool HasTokenizerOfText(const fs::path& folder) {
  return InputExists(folder / "tokenizer_config.json") &&
         std::ranges::all_of(kVocabularies, [&](const char* name) {
           return !InputExists(folder / name) || IsVocabularyOfText(folder / name);
         });
}

bool IsTokenizersFile(const fs::path& file) {
  const auto is_it = [name = file.filename()](const char* known) { return name == known; };
  return std::ranges::any_of(kVocabularies, is_it) || std::ranges::any_of(kOtherFiles, is_it);
}

}  // namespace sheaf
