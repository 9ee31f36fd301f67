#include "cli/commands/drain_progress.h"

#include <algorithm>

namespace sheaf {

Result<std::optional<uint32_t>> CopiesLeftToDrain(const ClusterStatus& status, const std::string& name) {
  const auto find = [&](const std::string& wanted) {
    return std::ranges::find(status.nodes, wanted,
                             [](const NodeStatus& each) { return each.node.info.name; });
  };
  const auto node = find(name);
  const bool listed = node != status.nodes.end();
  if (listed && node->draining) {
    if (!node->held_up_by.empty()) {
      const auto other = find(node->held_up_by);
      const bool is_up = other != status.nodes.end() && other->up;
      return Error(Code::kUnknownOutcome, name, " is draining, but keeps its copies while ", node->held_up_by,
                   is_up ? " has a full or failing disk, too little memory or an address that does not "
                           "answer: mend that, or start another spare"
                         : " is down: start that node, or another spare");
    }
    if (node->up || node->copies == 0 || node->missing_copies > 0) return std::optional(node->copies);
    return Error(Code::kUnknownOutcome, name, " is down, and its disk may have the last copies of ",
                 node->copies,
                 " versions, which `sheaf status` names. All else has moved: start it to hand those "
                 "over, or let them retire");
  }
  if (status.cluster.empty() || !status.recovery.awaited.empty()) return std::optional<uint32_t>();
  return Error(Code::kCancelled, name, listed ? " has been undrained" : " is no longer a member");
}

}  // namespace sheaf
