// What is done to models and their versions without a draft: pins, discards and drops.
#pragma once

#include <vector>

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// On failure, these change nothing.
Status ApplyVersionChange(Term& term, const ChangeVersion& request, const ModelScope& scope);
Status ApplyDrop(Term& term, const DropModel& request, Duration age);  // the model is at most that old

// Forgets the models whose first draft has ended without a version.
void ForgetUnmadeModels(Catalog& catalog);

// The model of the draft that `ref` names, whatever `ref` says of it.
std::string ModelOfDraft(const Catalog& catalog, const DraftRef& ref);

// The default model is listed once it has a version.
std::vector<ModelStatus> ListModels(const Catalog& catalog);

// Leaves out all that is of other models.
void Restrict(ClusterStatus& status, const ModelScope& scope);

}  // namespace sheaf
