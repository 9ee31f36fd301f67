// What `sheaf restore` does to a stored catalog (control/restore.h).
#pragma once

#include "protocol/catalog.h"

namespace sheaf {

// A rehearsal has no ancestors, so nothing of the original's takes it for an heir.
enum class RestoreKind : uint8_t { kReplacement, kRehearsal };

// Makes it a catalog of the cluster `founding`, which descends from its own. That replaces a stamp which no
// leader has saved.
// kConflict if it has been in use under that founding.
Status Refound(Catalog& catalog, const Uid& founding, RestoreKind kind = RestoreKind::kReplacement);

// What to do about a leader that has no cluster yet, given its Catalog::awaited_founding.
std::string DescribeUnfounded(const Uid& awaited_founding);

}  // namespace sheaf
