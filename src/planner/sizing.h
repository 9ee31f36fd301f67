// How much memory and disk the nodes of a plan need. Everything here is a pure function.
#pragma once

#include <cstdint>
#include <vector>

#include "planner/planner.h"

namespace sheaf {

// The memory that one version of these tables takes on a replica of `shard`, if IDs hash evenly.
uint64_t ShardMemory(Plan plan, const std::vector<TableEntry>& tables, uint32_t shard);

// For the plan's fullest shard.
struct NodeSize {
  uint64_t share_bytes = 0;   // In memory, for one version.
  uint64_t memory_bytes = 0;  // A memory_limit_bytes that holds the kept versions and a rebuild.
  uint64_t disk_bytes = 0;    // The same, with room for compaction.
};

NodeSize SizeNode(Plan plan, const std::vector<TableEntry>& tables, uint32_t keep_versions);

// PlanPlacement with about the fewest shards whose nodes need at most `memory_bytes`. It ignores
// `options.shards`, and fails with kTooLarge if no count will do.
Result<PlannedPlacement> PlanForMemory(const std::vector<TableEntry>& tables, const Traffic& traffic,
                                       PlannerOptions options, uint32_t keep_versions, uint64_t memory_bytes);

// The IDs that a request sends, and the rows and statuses that it gets back, with no cache.
double BytesPerRequest(const std::vector<TableEntry>& tables, const Traffic& traffic);

}  // namespace sheaf
