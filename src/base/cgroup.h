// What the control groups of this process, v1 or v2, let it use.
#pragma once

#include <cstdint>
#include <limits>
#include <string>

namespace sheaf {

struct CgroupLimits {
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  uint64_t cpus = std::numeric_limits<uint64_t>::max();  // The quota, rounded up to whole processors.
};

// The lowest limits of the process's groups and their ancestors. `root` is put before every path.
CgroupLimits ReadCgroupLimits(const std::string& root = "");

// The machine's memory, or the groups' limit if that is lower. AllowedCpuCount is the same for processors.
uint64_t AllowedMemoryBytes();

}  // namespace sheaf
