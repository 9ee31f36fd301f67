// Which model a new one takes after. A daily rebuild is a new model, and would otherwise start with nothing
// that the cluster has learned of yesterday's (journal/input-records.md).
#pragma once

#include <string>

#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// For a publish that adds a table to its model: `request.like`, or else the one that the model took after, or
// else the newest model in `scope` whose name differs only in digits. Empty if there is none, if no table is
// added, or until the cluster is upgraded. Fails if `like` is outside the scope, or is needed and cannot be
// used.
Result<std::string> ChoosePredecessor(const Term& term, const BeginDraft& request, const ModelScope& scope);

// The version that a successor inherits from: the model's current one, or else its newest held one. Null if
// it has neither.
const VersionRecord* VersionToInherit(const Catalog& catalog, std::string_view model);

}  // namespace sheaf
