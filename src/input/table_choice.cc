#include "input/table_choice.h"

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

}  // namespace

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
  for (const std::string& choice : wanted) {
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
