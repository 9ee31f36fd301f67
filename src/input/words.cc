#include "input/words.h"

#include <algorithm>
#include <cctype>
#include <utility>

namespace sheaf {

Words WordsOf(std::string_view name) {
  Words words;
  std::string word;
  const auto end_word = [&] {
    if (word.size() > 2 && word.ends_with('s')) word.pop_back();
    if (!word.empty()) words.insert(std::exchange(word, {}));
  };
  unsigned char last = 0;
  for (const unsigned char c : name) {
    const bool in_word = std::isalnum(c) != 0 || c > 127;
    const bool turns = (std::isdigit(c) != 0) != (std::isdigit(last) != 0) ||
                       (std::isupper(c) != 0 && std::islower(last) != 0);
    if (!in_word || turns) end_word();
    if (in_word) word += static_cast<char>(std::tolower(c));
    last = c;
  }
  end_word();
  return words;
}

bool HasAnyOf(const Words& words, std::initializer_list<std::string_view> wanted) {
  return std::ranges::any_of(wanted, [&](std::string_view word) { return words.contains(word); });
}

bool IsInteger(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  return !text.empty() && std::ranges::all_of(text, [](unsigned char c) { return std::isdigit(c) != 0; });
}

std::string WithoutDigits(std::string name) {
  std::erase_if(name, [](unsigned char c) { return std::isdigit(c) != 0; });
  return name;
}

bool SpeaksOfIds(const Words& words) {
  return HasAnyOf(words, {"id", "uid", "idx", "key", "vocab", "vocabulary", "mapping", "delete", "deleted",
                          "deletion", "remove", "removed", "evicted", "tombstone"});
}

bool SpeaksOfOffsets(const Words& words) {
  return words.contains("offset") || (HasAnyOf(words, {"first", "start"}) && HasAnyOf(words, {"row", "id"}));
}

bool SpeaksOfScales(const Words& words) {
  return HasAnyOf(words, {"scale", "qscale", "qbia", "absmax", "zp", "qzero", "scb"}) ||
         (words.contains("zero") && words.contains("point"));
}

}  // namespace sheaf
