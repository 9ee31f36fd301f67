#include "input/short_lists.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <string_view>
#include <utility>

#include "input/words.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

constexpr int kMaxDepth = 32;
// A shorter list fits some table by chance too often, so it must fit exactly.
constexpr uint64_t kShortestLooseFit = 4;

// How many of 0, 1, 2... are there without a gap, or else of 1, 2, 3...
uint64_t RowsCounted(const std::set<std::string>& numbers) {
  const uint64_t first = numbers.contains("0") ? 0 : 1;
  uint64_t count = 0;
  while (numbers.contains(std::to_string(first + count))) ++count;
  return count;
}

void AddNumbering(const std::string& key, const std::set<std::string>& numbers,
                  std::vector<ShortList>& lists) {
  if (const uint64_t count = RowsCounted(numbers); count > 1) lists.push_back({key, count, false});
}

// A list is a run of integers, of words in brackets, or of words that each follow a dash.
void AddFromText(std::string_view text, const std::string& key, std::vector<ShortList>& lists) {
  constexpr std::string_view kSeparators = " \t\r\n,;=[]{}\"'";
  ShortList list{key, 0, true};
  bool marked = false;  // as a list, which one number by itself is not
  bool in_brackets = false;
  bool after_dash = false;
  std::set<std::string> numbers;
  const auto end_list = [&] {
    if (list.length > (marked ? 0 : 1)) lists.push_back(list);
    list = {list.key, 0, true};
    marked = false;
  };
  for (size_t at = 0; at < text.size();) {
    const size_t end = std::max(at + 1, std::min(text.find_first_of(kSeparators, at), text.size()));
    if (kSeparators.find(text[at]) != std::string_view::npos) {
      if (text[at] == '[' || text[at] == ']') in_brackets = text[at] == '[';
      if (text[at] == ']') end_list();
      ++at;
      continue;
    }
    const std::string word(text.substr(at, end - at));
    at = end;
    const bool is_item = std::exchange(after_dash, word == "-") || in_brackets;
    if (word == "-" || word == ":") continue;
    if (!is_item && !IsInteger(word)) {
      end_list();
      list.key = word;
      continue;
    }
    if (!is_item) numbers.insert(word);
    marked = marked || is_item;
    list.of_integers = list.of_integers && IsInteger(word);
    ++list.length;
  }
  end_list();
  AddNumbering(key, numbers, lists);
}

bool IsIntegerValue(const Json& value) {
  return value.is_number_integer() || (value.is_string() && IsInteger(value.get<std::string>()));
}

void AddFromJson(const Json& value, const std::string& key, int depth, std::vector<ShortList>& lists) {
  if (value.is_string()) {
    std::vector<ShortList> inside;
    AddFromText(value.get<std::string>(), key, inside);
    std::ranges::copy_if(inside, std::back_inserter(lists), &ShortList::of_integers);
  }
  if (!value.is_structured() || value.empty() || depth > kMaxDepth) return;
  if (value.is_array() && std::ranges::none_of(value, &Json::is_number_float))
    lists.push_back({key, value.size(), std::ranges::all_of(value, IsIntegerValue)});
  std::set<std::string> numbers;
  for (const auto& [name, member] : value.items()) {
    if (value.is_object() && member.is_number_integer()) numbers.insert(member.dump());
    AddFromJson(member, value.is_object() ? name : key, depth + 1, lists);
  }
  AddNumbering(key, numbers, lists);
}

bool CannotBeIds(const ShortList& list) {
  return list.key == "label2id" || list.key.ends_with("_token_id") ||
         HasAnyOf(WordsOf(list.key), {"shape", "size", "dim", "dimension", "layer", "unit", "hidden", "width",
                                      "mlp", "architecture", "milestone", "gpu", "device", "topk"});
}

}  // namespace

// Some rows may be for padding or for unknown IDs, and have no entry.
bool ShortList::CouldName(uint64_t rows) const {
  return length == rows || (length >= kShortestLooseFit && length >= rows / 2 && length / 2 <= rows);
}

std::vector<ShortList> ShortListsIn(const std::string& text) {
  std::vector<ShortList> lists;
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  json.is_discarded() ? AddFromText(text, "", lists) : AddFromJson(json, "", 0, lists);
  std::erase_if(lists, CannotBeIds);
  return lists;
}

}  // namespace sheaf
