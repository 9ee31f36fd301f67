#include "protocol/draft_messages.h"

namespace sheaf {

std::string_view DraftKindName(DraftKind kind) {
  switch (kind) {
    case DraftKind::kPublish:
      return "publish";
    case DraftKind::kRollback:
      return "rollback";
    case DraftKind::kRebalance:
      return "rebalance";
  }
  return "unknown";
}

std::string_view DraftPhaseName(DraftPhase phase) {
  switch (phase) {
    case DraftPhase::kWaiting:
      return "waiting";
    case DraftPhase::kOpen:
      return "open";
    case DraftPhase::kCommitting:
      return "committing";
    case DraftPhase::kWarming:
      return "warming";
    case DraftPhase::kPublished:
      return "published";
    case DraftPhase::kAborted:
      return "aborted";
    case DraftPhase::kPlanned:
      return "planned";
  }
  return "unknown";
}

}  // namespace sheaf
