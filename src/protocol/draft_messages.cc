#include "protocol/draft_messages.h"

#include "base/hash.h"

namespace sheaf {

uint64_t InputChecksum(std::span<const TableTally> sent) {
  uint64_t sum = 0;
  for (const TableTally& tally : sent) {
    // Odd factors lose no bit, and keep the sum linear.
    const uint64_t name = Checksum(tally.table);
    sum += tally.upserts.checksum * (name | 1) + tally.deletes.checksum * (Mix(name) | 1);
  }
  return sum;
}

std::string_view OptionThatNeedsUpgrade(const BeginDraft& request) {
  if (!request.restored.empty()) return "a rollback of single tables";
  if (request.erasures && !request.erasures->ids.empty()) return "erasing IDs";
  if (request.replay_since) return "--replay-since";
  if (request.whole_lanes) return "whole lanes";
  if (request.copy) return "a mirror";
  if (request.kind == DraftKind::kPublish && request.shards != 0) return "a publish with --shards";
  return request.min_copies == 3 ? "a publish with --min-copies 3" : "";
}

std::string DescribeLeftOut(uint64_t version, uint64_t rows) {
  return Cat("version ", version, " leaves out ", rows,
             rows == 1 ? " row whose ID is" : " rows whose IDs are", " erased");
}

std::string_view DraftKindName(DraftKind kind) {
  switch (kind) {
    case DraftKind::kPublish:
      return "publish";
    case DraftKind::kRollback:
      return "rollback";
    case DraftKind::kRebalance:
      return "rebalance";
    case DraftKind::kPromotion:
      return "promote";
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
