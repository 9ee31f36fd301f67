#include "protocol/served_lately.h"

#include <ranges>
#include <set>

namespace sheaf {

std::vector<uint64_t> ServedLately(const Catalog& catalog, const std::string& model) {
  std::set<uint64_t> numbers;
  for (const auto& [first, last] : catalog.Model(model).served.runs | std::views::reverse) {
    for (uint64_t number = last; number >= first && number > 0 && numbers.size() < View::kMostServed;
         --number)
      numbers.insert(number);
    if (numbers.size() == View::kMostServed) break;
  }
  // A catalog of release 6ff5b9c has no list.
  for (const VersionRecord& version : catalog.versions) {
    if (version.manifest.model == model && !version.manifest.held) numbers.insert(version.manifest.number);
  }
  while (numbers.size() > View::kMostServed) numbers.erase(numbers.begin());
  return {numbers.begin(), numbers.end()};
}

}  // namespace sheaf
