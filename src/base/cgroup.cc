#include "base/cgroup.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <vector>

#include "base/text.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

Words Split(const std::string& text, char separator) {
  Words words;
  std::istringstream stream(text);
  for (std::string word; std::getline(stream, word, separator);) words.push_back(word);
  return words;
}

// None if the file is absent, as are those of the other version and of controllers that are off.
Words WordsIn(const fs::path& path) {
  std::ifstream file(path);
  return {std::istream_iterator<std::string>(file), {}};
}

// No limit is written as "max" or "-1".
std::optional<uint64_t> NumberAt(const Words& words, size_t position) {
  return position < words.size() ? ParseNumber<uint64_t>(words[position]) : std::nullopt;
}

void ApplyGroup(const fs::path& folder, CgroupLimits& limits) {
  const auto limit_memory = [&](std::optional<uint64_t> bytes) {
    if (bytes) limits.memory_bytes = std::min(limits.memory_bytes, *bytes);
  };
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    limit_memory(NumberAt(WordsIn(folder / name), 0));
  }
  // Under v1 this includes the ancestors that a container cannot see.
  const Words stat = WordsIn(folder / "memory.stat");
  limit_memory(NumberAt(stat, std::ranges::find(stat, "hierarchical_memory_limit") - stat.begin() + 1));

  const auto limit_cpus = [&](std::optional<uint64_t> quota, std::optional<uint64_t> period) {
    if (quota && period && *period > 0) limits.cpus = std::min(limits.cpus, (*quota + *period - 1) / *period);
  };
  const Words max = WordsIn(folder / "cpu.max");
  limit_cpus(NumberAt(max, 0), NumberAt(max, 1));
  limit_cpus(NumberAt(WordsIn(folder / "cpu.cfs_quota_us"), 0),
             NumberAt(WordsIn(folder / "cpu.cfs_period_us"), 0));
}

// The process's group in the hierarchy with these mount options. Lines are "number:controllers:path".
std::optional<fs::path> FindGroup(const std::string& root, bool v2, const Words& options) {
  std::ifstream file(root + "/proc/self/cgroup");
  for (std::string number, controllers, path;
       std::getline(file, number, ':') && std::getline(file, controllers, ':') && std::getline(file, path);) {
    const std::string first = controllers.substr(0, controllers.find(','));
    if (v2 ? controllers.empty() : std::ranges::find(options, first) != options.end()) return path;
  }
  return std::nullopt;
}

}  // namespace

CgroupLimits ReadCgroupLimits(const std::string& root) {
  CgroupLimits limits;
  std::ifstream mounts(root + "/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // "id parent device top-group mount-point ... - type source options"
    const Words words = Split(line, ' ');
    if (words.size() < 10) continue;
    const std::string& type = words[words.size() - 3];
    if (type != "cgroup" && type != "cgroup2") continue;
    const std::optional<fs::path> group = FindGroup(root, type == "cgroup2", Split(words.back(), ','));
    if (!group) continue;
    fs::path folder = root + words[4];
    ApplyGroup(folder, limits);
    for (const fs::path& step : group->lexically_relative(words[3])) {
      if (step == "..") break;
      ApplyGroup(folder /= step, limits);
    }
  }
  return limits;
}

uint64_t AllowedMemoryBytes() {
  const auto machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  return std::min(machine_bytes, ReadCgroupLimits().memory_bytes);
}

}  // namespace sheaf
