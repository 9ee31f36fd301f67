// How drafts change a model's list of erased IDs, and how each new version comes to lack them. An erasure is
// a publish with no tables. The list is the model's, so it is applied to whatever a candidate is made of, and
// a candidate that was sealed with an older list is sealed again.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/admission.h"
#include "control/candidate.h"

namespace sheaf {

// Checks the request's edit of the list, if any, and notes its kind in the draft.
Status PlanErasures(const Catalog& catalog, const BeginDraft& request, DraftRecord& draft);
// Why the edit cannot be made yet.
std::optional<Obstacle> FindErasureObstacle(const Term& term, const BeginDraft& request,
                                            const DraftRecord& draft);
// Gives the draft its own list, if it edits the model's or inherits another's.
Status EditErasures(Term& term, const BeginDraft& request, DraftRecord& draft);

// Marks the composed version with the list that the draft must apply, and says how the nodes are to do so.
void ApplyErasures(const Catalog& catalog, const DraftRecord& draft, Composition& composed);

// kUnavailable if the draft needs pages that nobody has.
Status CheckErasuresExist(const Term& term, const DraftRecord& draft);
// Whether the erasure only changes the list: its model has no current version, or it is the way out of a lost
// list, and the version may be lost too.
bool MakesNoVersion(const Term& term, const DraftRecord& draft);
// Those of the draft's own list that the model's lacks.
std::set<uint64_t> NewPagesOf(const Catalog& catalog, const DraftRecord& draft);
// For the status.
std::vector<std::string> DescribeLostErasures(const Term& term);

// The erased rows that the nodes took out of each of a durable candidate's tables. Only a process that sealed
// a shard knows, so that may be unknown.
LeftOut CollectLeftOut(const Term& term, const DraftRecord& draft);

// The draft is about to be published. Its list becomes the model's, and other open drafts take up the change.
void PublishErasures(Catalog& catalog, const DraftRecord& draft);

// "erased 3 IDs", for the history. Empty if it did not edit the list.
std::string DescribeErasures(const DraftRecord& draft);

}  // namespace sheaf
