// The record of who changed the cluster, which the catalog holds.
#pragma once

#include <string>

#include "control/term.h"

namespace sheaf {

inline constexpr size_t kMaxEvents = 200;
inline constexpr size_t kMaxEventTextBytes = 300;

// Adds an event to `catalog`, and logs it. Unless it says who, that is the caller being served, or else this
// controller. Publishes make room first, while they are over half, so that they do not flush the rare events.
void RecordEvent(const Term& term, Catalog& catalog, Event event);

// Before the draft is removed from the catalog, and after its version is added.
void RecordDraftEnd(const Term& term, Catalog& catalog, const DraftRecord& draft,
                    const DraftOutcome& outcome);

}  // namespace sheaf
