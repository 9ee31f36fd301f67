#include "control/renamings.h"

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace sheaf {
namespace {

// Enough to compare 2,000 names with 2,000, if all have eight steps and the same last one.
constexpr uint64_t kMostComparedSteps = 32'000'000;

// The steps of a dotted path, less those that training frameworks add by themselves.
std::vector<std::string> StepsOf(std::string_view name) {
  std::vector<std::string> steps(1);
  for (const char c : name) {
    if (c == '.' || c == '/') {
      steps.emplace_back();
    } else {
      steps.back() += static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
    }
  }
  if (steps.size() > 1 && steps.back() == "weight") steps.pop_back();
  const auto is_wrapper = [](const std::string& step) {
    return step.starts_with('_') || step == "module" || step == "model";
  };
  steps.erase(std::remove_if(steps.begin(), steps.end() - 1, is_wrapper), steps.end() - 1);
  return steps;
}

// A name's steps, each as a number that equal steps share.
using Path = std::vector<size_t>;

bool OnlyAddsSteps(const Path& longer, const Path& shorter) {
  size_t matched = 0;
  for (const size_t step : longer) {
    if (matched < shorter.size() && step == shorter[matched]) ++matched;
  }
  return matched == shorter.size();
}

// Files "user-0" and "user-1" make two tables. One new "user_2" is more likely meant.
Status CheckNoneIsSplit(std::span<const std::string_view> added,
                        std::span<const std::string_view> untouched) {
  std::map<std::string_view, size_t> numbered;
  for (std::string_view name : added) {
    const size_t digits = name.find_last_not_of("0123456789") + 1;
    if (digits == name.size()) continue;
    name = name.substr(0, digits);
    for (const std::string_view end : {"-", "_", ".", "part", "rank", "shard", "-", "_", "."}) {
      if (name.ends_with(end) && name.size() > end.size()) name.remove_suffix(end.size());
    }
    ++numbered[name];
  }
  for (const std::string_view old : untouched) {
    if (const auto found = numbered.find(old); found == numbered.end() || found->second < 2) continue;
    return Error(Code::kInvalidArgument, "the new numbered tables look like parts of ", old,
                 ", which would go on serving its old rows: name the files like ", old,
                 "-3-of-8, or pass --allow-similar-names");
  }
  return {};
}

}  // namespace

Status CheckNoneIsNamedAfterTensor(std::string_view added, std::span<const std::string_view> untouched) {
  for (const std::string_view old : {"weight", "vectors", "_packed_params._packed_weight"}) {
    if (!std::ranges::binary_search(untouched, old)) continue;
    return Error(Code::kInvalidArgument, "the new table ", added, " may be ", old,
                 " under its file's name, and ", old, " would go on serving its old rows: give --table ", old,
                 ", or drop it, or pass --allow-similar-names");
  }
  return {};
}

Status CheckNewNames(std::span<const std::string_view> added, std::span<const std::string_view> untouched) {
  SHEAF_TRY(CheckNoneIsSplit(added, untouched));
  std::map<std::string, size_t> numbers;
  const auto path_of = [&](std::string_view name) {
    Path path;
    for (const std::string& step : StepsOf(name))
      path.push_back(numbers.try_emplace(step, numbers.size()).first->second);
    return path;
  };
  std::map<size_t, std::vector<std::pair<std::string_view, Path>>> by_last_step;
  for (const std::string_view old : untouched) {
    const Path path = path_of(old);
    by_last_step[path.back()].emplace_back(old, path);
  }
  uint64_t compared = 0;
  for (const std::string_view name : added) {
    const Path path = path_of(name);
    for (const auto& [old, old_path] : by_last_step[path.back()]) {
      compared += std::max(path.size(), old_path.size());
      if (path.size() < old_path.size() ? OnlyAddsSteps(old_path, path) : OnlyAddsSteps(path, old_path)) {
        return Error(Code::kInvalidArgument, "the new table ", name, " looks like ", old,
                     " under another name, and ", old, " would go on serving its old rows: publish it as ",
                     old, ", or drop ", old, ", or pass --allow-similar-names");
      }
    }
    if (compared > kMostComparedSteps) {
      return Error(Code::kInvalidArgument, "too many new tables end as served ones do, such as ", name,
                   ", to tell whether they are renamed: if none is, pass --allow-similar-names");
    }
  }
  return {};
}

}  // namespace sheaf
