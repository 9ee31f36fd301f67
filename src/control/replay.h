// A rebuild beside deltas. It either overwrites them and says so, or replays them. A replay is the difference
// between a retained version and the current one, which each node finds and applies at its seal
// (journal/erasure.md).
#pragma once

#include <string>

#include "control/candidate.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// Checks BeginDraft::replay_since, and makes that version the draft's source.
Status PlanReplay(const Catalog& catalog, const BeginDraft& request, DraftRecord& draft);

// Gives a filter to each replaced table that has changed since. kConflict if that was not by deltas alone.
Status ApplyReplay(const Catalog& catalog, const DraftRecord& draft, Composition& composed);

// For the publisher of a draft that is about to be published. Empty if no delta came since it began.
std::string DescribeOverwritten(const Catalog& catalog, const DraftRecord& draft);

}  // namespace sheaf
