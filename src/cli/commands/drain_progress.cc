#include "cli/commands/drain_progress.h"

#include <algorithm>

namespace sheaf {

Result<std::optional<uint32_t>> CopiesLeftToDrain(const ClusterStatus& status, const std::string& name) {
  const auto node =
      std::ranges::find(status.nodes, name, [](const NodeStatus& each) { return each.node.info.name; });
  const bool listed = node != status.nodes.end();
  if (listed && node->draining) return std::optional(node->copies);
  if (status.cluster.empty() || !status.recovery.awaited.empty()) return std::optional<uint32_t>();
  return Error(Code::kCancelled, name, listed ? " has been undrained" : " is no longer a member");
}

}  // namespace sheaf
