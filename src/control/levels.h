// How a cluster gets from one release's level to the next (net/README.md#levels).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/term.h"

namespace sheaf {

// Puts term.catalog at the highest level if every server is there.
void RaiseLevel(Term& term);

// For a command that needs the highest level. Until term.catalog is there, or can be founded there, refuses
// `what` with kConflict, and names the servers that hold it back.
Status CheckUpgraded(const Term& term, std::string_view what);

// A warning for the status, also of an older router or controller that has come since.
std::optional<std::string> DescribeLaggards(const Term& term);

// Fills in what the release that stored `catalog` did not record. A leader calls it before its first save.
void UpgradeStored(Catalog& catalog);

}  // namespace sheaf
