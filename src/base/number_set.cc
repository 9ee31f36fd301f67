#include "base/number_set.h"

namespace sheaf {

std::optional<uint64_t> NumberSet::EndOfRun(uint64_t number) const {
  const auto after = runs.upper_bound(number);
  if (after == runs.begin() || std::prev(after)->second < number) return std::nullopt;
  return std::prev(after)->second;
}

void NumberSet::Add(uint64_t number) {
  if (Contains(number)) return;
  uint64_t last = number;
  if (auto following = runs.extract(number + 1)) last = following.mapped();
  const auto after = runs.upper_bound(number);
  if (after != runs.begin() && std::prev(after)->second + 1 == number) {
    std::prev(after)->second = last;
  } else {
    runs.emplace(number, last);
  }
}

}  // namespace sheaf
