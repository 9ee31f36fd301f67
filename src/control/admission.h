// Turns a request to begin into a draft: everything that can be refused before a row is sent.
#pragma once

#include <optional>
#include <string>

#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// The caller's traffic, or else the routers' if they have seen enough, or else that of the last plan. Nobody
// watches the plan of a publish, so it takes the routers' only if that is no thinner than the last plan's,
// and resembles it.
Traffic PlanningTraffic(const Term& term, const BeginDraft& request);

// Why the current version should be rebalanced, if it should: a plan outlives its tables and its traffic.
std::optional<std::string> AdviseOnPlan(const Term& term, const Catalog& catalog, const std::string& model);

// Checks the request and chooses its plan. The draft has no id or holders yet. `scope` is the caller's.
Result<DraftRecord> PlanDraft(const Term& term, const BeginDraft& request, const ModelScope& scope);

struct Obstacle {
  std::string detail;
  bool ends_by_itself = false;
};

// What the draft has to wait for, if anything: another draft, or replicas that are down.
std::optional<Obstacle> FindObstacle(const Term& term, const DraftRecord& draft);

// Adds to a node's refusal for want of room what else takes it, and whether the draft's plan fills some
// shards more than others.
Status AdviseOnRoom(const Catalog& catalog, const DraftRecord& draft, const Status& refusal);

// Gives the draft its id and holders, seats spares on any new shards, and adds the draft to the catalog. On
// failure nothing has changed.
Result<Uid> OpenDraft(Term& term, const BeginDraft& request, DraftRecord draft);

}  // namespace sheaf
