#include "input/table_choice.h"

#include <algorithm>
#include <optional>

#include "input/not_data.h"

namespace sheaf {
namespace {

constexpr size_t kMostTablesListed = 20;

Result<std::string> FindSource(const std::string& source, const std::set<std::string>& found) {
  if (found.contains(source)) return source;
  std::set<std::string> endings;
  for (const std::string& table : found) {
    if (table.ends_with("." + source)) endings.insert(table);
  }
  if (endings.size() == 1) return *endings.begin();
  if (endings.empty()) {
    return Error(Code::kInvalidArgument, "there is no table '", source, "'; it has ", ListOfTables(found),
                 ". To rename one, give --table NAME=SOURCE");
  }
  return Error(Code::kInvalidArgument, "'", source, "' could be any of ", ListOfTables(endings),
               "; choose with --table NAME=SOURCE");
}

// The ending of `source` that has as many steps as the pattern, if they match. So a star crosses no dot.
std::optional<std::string> EndingThatMatches(const std::string& pattern, const std::string& source) {
  std::string_view ending = source;
  while (std::ranges::count(ending, '.') > std::ranges::count(pattern, '.'))
    ending.remove_prefix(ending.find('.') + 1);
  return MatchesAny({pattern}, std::string(ending)) ? std::optional<std::string>(ending) : std::nullopt;
}

Result<std::set<std::string>> SpellOut(const std::set<std::string>& wanted,
                                       const std::set<std::string>& found) {
  std::set<std::string> choices;
  for (const std::string& choice : wanted) {
    if (!IsPattern(choice)) {
      choices.insert(choice);
      continue;
    }
    if (choice.find('=') != std::string::npos)
      return Error(Code::kInvalidArgument, "--table ", choice, " cannot rename a pattern's tables");
    bool matches = false;
    for (const std::string& source : found) {
      const std::optional<std::string> name = EndingThatMatches(choice, source);
      if (name) choices.insert(*name);
      matches |= name.has_value();
    }
    if (!matches)
      return Error(Code::kInvalidArgument, "no table matches '", choice, "'; it has ", ListOfTables(found));
  }
  return choices;
}

}  // namespace

bool IsPattern(const std::string& choice) { return choice.find('*') != std::string::npos; }

bool AnswersTo(const std::string& choice, const std::string& source) {
  if (IsPattern(choice)) return EndingThatMatches(choice, source).has_value();
  return Cat(".", source).ends_with(Cat(".", choice.substr(choice.find('=') + 1)));
}

std::string ListOfTables(const std::set<std::string>& tables) {
  std::string text;
  size_t listed = 0;
  for (const std::string& table : tables) {
    if (listed++ == kMostTablesListed) return Cat(text, " and ", tables.size() - kMostTablesListed, " more");
    text += Cat(text.empty() ? "'" : ", '", table, "'");
  }
  return text.empty() ? "none" : text;
}

Result<std::map<std::string, std::set<std::string>>> ChooseTables(const std::set<std::string>& wanted,
                                                                  const std::set<std::string>& found) {
  std::map<std::string, std::set<std::string>> names;
  std::set<std::string> taken;
  SHEAF_ASSIGN(const std::set<std::string> choices, SpellOut(wanted, found));
  for (const std::string& choice : choices) {
    const size_t equals = choice.find('=');
    const std::string name = choice.substr(0, equals);
    SHEAF_ASSIGN(const std::string source, FindSource(choice.substr(equals + 1), found));
    if (!taken.insert(name).second)
      return Error(Code::kInvalidArgument, "--table ", choice, " repeats a name");
    names[source].insert(name);
  }
  return names;
}

}  // namespace sheaf
