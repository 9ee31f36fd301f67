// The record of who changed the cluster, which the catalog holds.
#pragma once

#include <string>

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// Of publishes and aborts, and again of all others, so that the frequent do not flush the rare.
inline constexpr size_t kEventsOfAKind = 100;
inline constexpr size_t kMaxEventTextBytes = 300;

// Adds an event to `catalog`, and logs it. Unless it says who, that is the caller being served, or else this
// controller.
void RecordEvent(const Term& term, Catalog& catalog, Event event);

// Without those of models outside `scope`.
EventList ListEvents(const Catalog& catalog, const ModelScope& scope);

// Before the draft is removed from the catalog, and after its version is added.
void RecordDraftEnd(const Term& term, Catalog& catalog, const DraftRecord& draft,
                    const DraftOutcome& outcome);

}  // namespace sheaf
