// Which of the tables in a trainer's output to publish, and under which names.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/status.h"

namespace sheaf {

// For messages: "'a', 'b' and 30 more".
std::string ListOfTables(const std::set<std::string>& tables);

// From each table's name in the files to its names in Sheaf. Each of `wanted` is "NAME" or "NAME=SOURCE". A
// source is one of `found`, or the end of just one after a dot, as "user" is of "module.sparse.user".
Result<std::map<std::string, std::set<std::string>>> ChooseTables(const std::set<std::string>& wanted,
                                                                  const std::set<std::string>& found);

// A choice with a star stands for each name that it matches, as if that had been given.
bool IsPattern(const std::string& choice);
// Whether the choice could mean the table that the files call `source`.
bool AnswersTo(const std::string& choice, const std::string& source);

}  // namespace sheaf
