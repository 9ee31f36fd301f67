#include "base/cgroup.h"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/text.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

std::atomic<uint64_t> server_memory_bytes = CgroupLimits().memory_bytes;
std::atomic<uint64_t> server_used_bytes = 0;
std::atomic<double> server_cpus = CgroupLimits().cpus;

Words Split(const std::string& text, char separator) {
  Words words;
  std::istringstream stream(text);
  for (std::string word; std::getline(stream, word, separator);) words.push_back(word);
  return words;
}

// No limit is written as "max" or "-1", or by v1 as nearly 2^63.
std::optional<uint64_t> NumberAt(const Words& words, size_t position) {
  const auto number = position < words.size() ? ParseNumber<uint64_t>(words[position]) : std::nullopt;
  return number < uint64_t{1} << 62 ? number : std::nullopt;
}

std::optional<uint64_t> NumberAfter(const Words& words, std::string_view name) {
  return NumberAt(words, std::ranges::find(words, name) - words.begin() + 1);
}

// The process's group in the hierarchy with these mount options. Each is "number:controllers:path".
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

// None if the file is absent.
Words CgroupReader::WordsIn(const std::string& path) {
  std::ifstream file(path);
  has_failed_ |= !file && (errno == EMFILE || errno == ENFILE || errno == ENOMEM);
  return {std::istream_iterator<std::string>(file), {}};
}

void CgroupReader::FindFolders() {
  memory_folders_.clear();
  cpu_folders_.clear();
  std::stringstream mounts;
  mounts << std::ifstream(root_ + "/proc/self/mountinfo").rdbuf();
  for (std::string line; std::getline(mounts, line);) {
    // "id parent device top-group mount-point ... - type source options"
    const Words words = Split(line, ' ');
    if (words.size() < 10) continue;
    const bool v2 = words[words.size() - 3] == "cgroup2";
    if (!v2 && words[words.size() - 3] != "cgroup") continue;
    const std::optional<fs::path> group = FindGroup(root_, v2, Split(words.back(), ','));
    if (!group) continue;
    const auto add = [&](const fs::path& folder) {
      std::error_code unseen;
      if (fs::exists(folder / (v2 ? "memory.max" : "memory.limit_in_bytes"), unseen))
        memory_folders_.emplace_back(folder, v2);
      if (fs::exists(folder / (v2 ? "cpu.max" : "cpu.cfs_quota_us"), unseen))
        cpu_folders_.emplace_back(folder, v2);
    };
    fs::path folder = root_ + words[4];
    add(folder);
    for (const fs::path& step : group->lexically_relative(words[3])) {
      if (step == ".." || step == ".") break;
      add(folder /= step);
    }
  }
}

void CgroupReader::ApplyMemory(const std::string& folder, bool v2, CgroupLimits& limits) {
  const uint64_t none = CgroupLimits().memory_bytes;
  const auto limit_in = [&](const char* name) { return NumberAt(WordsIn(folder + name), 0).value_or(none); };
  uint64_t bytes =
      v2 ? std::min(limit_in("/memory.max"), limit_in("/memory.high")) : limit_in("/memory.limit_in_bytes");
  // Under v1 the process's own group also tells of the ancestors that a container cannot see.
  if (bytes == none && (v2 || folder != memory_folders_.back().first)) return;
  const Words stat = WordsIn(folder + "/memory.stat");
  bytes = std::min(bytes, NumberAfter(stat, "hierarchical_memory_limit").value_or(none));
  if (bytes == none) return;
  uint64_t used = 0;
  for (const char* name : {"total_rss", "anon", "sock", "slab_unreclaimable", v2 ? "shmem" : "total_shmem"})
    used += NumberAfter(stat, name).value_or(0);
  const uint64_t free = std::min(limits.memory_bytes - limits.used_bytes, bytes - std::min(bytes, used));
  limits.memory_bytes = std::min(limits.memory_bytes, bytes);
  limits.used_bytes = limits.memory_bytes - free;
}

void CgroupReader::ApplyQuota(const std::string& folder, bool v2, CgroupLimits& limits) {
  const Words words = WordsIn(folder + (v2 ? "/cpu.max" : "/cpu.cfs_quota_us"));
  const std::optional<uint64_t> quota = NumberAt(words, 0);
  if (!quota) return;
  const uint64_t period =
      (v2 ? NumberAt(words, 1) : NumberAt(WordsIn(folder + "/cpu.cfs_period_us"), 0)).value_or(0);
  if (period > 0)
    limits.cpus = std::min(limits.cpus, static_cast<double>(*quota) / static_cast<double>(period));
}

std::optional<CgroupLimits> CgroupReader::Read() {
  const bool had_failed = std::exchange(has_failed_, false);
  const Words groups = WordsIn(root_ + "/proc/self/cgroup");
  if (std::exchange(groups_, groups) != groups || had_failed) FindFolders();
  CgroupLimits limits;
  for (const auto& [folder, v2] : memory_folders_) ApplyMemory(folder, v2, limits);
  for (const auto& [folder, v2] : cpu_folders_) ApplyQuota(folder, v2, limits);
  return has_failed_ ? std::nullopt : std::optional(limits);
}

CgroupLimits ServerLimits() {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  return {.memory_bytes = server_memory_bytes.load(kRelaxed),
          .used_bytes = server_used_bytes.load(kRelaxed),
          .cpus = server_cpus.load(kRelaxed)};
}

void SetServerLimits(const CgroupLimits& limits) {
  server_memory_bytes = limits.memory_bytes;
  server_used_bytes = limits.used_bytes;
  server_cpus = limits.cpus;
}

}  // namespace sheaf
