// What `sheaf restore` does to a stopped node's folder (control/restore.h).
#pragma once

#include <optional>

#include "protocol/restored_catalog.h"
#include "store/env.h"

namespace sheaf {

// Gives the catalog, the witness record and the folder's mark the new founding, and touches no rows. Repeat
// it after a failure or a crash. A damaged record is left for the node to replace, so the catalog that it
// returns may be none.
//
// These change nothing: kNotFound if the folder has no cluster's data, and kConflict as from Refound.
Result<std::optional<Catalog>> StampFolder(Env& env, const Uid& founding,
                                           RestoreKind kind = RestoreKind::kReplacement);

// False if the folder has no cluster's data, or has already run as this very cluster.
Result<bool> NeedsStamp(Env& env, const Uid& founding);

}  // namespace sheaf
