// A shard node's disk from another cluster, which has a version of its own and the same node names.
#pragma once

#include <string>

#include "sim/world.h"
#include "store/memory_env.h"

namespace sheaf::sim {

class StrangeDisk {
 public:
  StrangeDisk(uint64_t seed, const std::string& cluster_name);

  const MemoryEnv& disk() const { return disk_; }
  // Whether `other` has exactly this disk's files.
  bool Matches(const MemoryEnv& other) const;

 private:
  MemoryEnv disk_;
  uint64_t checksum_ = 0;
};

}  // namespace sheaf::sim
