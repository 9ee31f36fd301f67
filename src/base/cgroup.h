// What the control groups of this process, v1 or v2, let it use.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace sheaf {

struct CgroupLimits {
  uint64_t memory_bytes = std::numeric_limits<int64_t>::max();
  // How much of that is gone, to this process or another that shares a limit. Cached files do not count.
  uint64_t used_bytes = 0;
  double cpus = std::numeric_limits<double>::infinity();  // The quota, in processors.
};

// Reads the process's groups and their ancestors, also after it has been moved. One thread at a time.
class CgroupReader {
 public:
  // `root` is put before every path.
  explicit CgroupReader(std::string root = "") : root_(std::move(root)) {}

  // The lowest of their limits. Nothing if a file cannot be read just now, as for want of descriptors.
  std::optional<CgroupLimits> Read();

 private:
  using Words = std::vector<std::string>;

  Words WordsIn(const std::string& path);
  void FindFolders();
  void ApplyMemory(const std::string& folder, bool v2, CgroupLimits& limits);
  void ApplyQuota(const std::string& folder, bool v2, CgroupLimits& limits);

  const std::string root_;
  Words groups_;
  std::vector<std::pair<std::string, bool>> memory_folders_;  // with whether each is of v2
  std::vector<std::pair<std::string, bool>> cpu_folders_;
  bool has_failed_ = false;
};

// The latest reading, which costs next to nothing. In a server it is at most half a second old, and its
// memory is no more than the machine's. Any other process has no limits, unless a test sets them. Any thread.
CgroupLimits ServerLimits();
void SetServerLimits(const CgroupLimits& limits);

}  // namespace sheaf
