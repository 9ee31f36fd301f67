// Which plan a draft gets, and for which traffic (journal/a-new-model-every-day.md).
#pragma once

#include <optional>
#include <string>

#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// The caller's traffic, or else the routers' if they have seen enough, or else that of the last plan. Nobody
// watches the plan of a publish, so it takes the routers' only if that is no thinner than the last plan's,
// and resembles it. A new model's is its predecessor's.
Traffic PlanningTraffic(const Term& term, const BeginDraft& request, const DraftRecord& draft);

// For a draft that replaces every table: sets its plan, the lane count to remember, and its laned tables.
Status ChoosePlan(const Term& term, const BeginDraft& request, uint32_t shards, DraftRecord& draft);

// For a draft that must keep a plan. If that is the predecessor's, new tables go where they were there.
void PlaceLikePredecessor(const Term& term, DraftRecord& draft);

// Why the current version should be rebalanced, if it should: a plan outlives its tables and its traffic.
std::optional<std::string> AdviseOnPlan(const Term& term, const Catalog& catalog, const std::string& model);

}  // namespace sheaf
