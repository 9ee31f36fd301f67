// What `sheaf restore` does to a stored catalog (control/restore.h).
#pragma once

#include "protocol/catalog.h"

namespace sheaf {

// Makes it a catalog of the cluster `founding`, which descends from its own. A repeat changes nothing.
// kConflict if it has been in use under that founding.
Status Refound(Catalog& catalog, const Uid& founding);

// What to do about a leader that has no cluster yet, given its Catalog::awaited_founding.
std::string DescribeUnfounded(const Uid& awaited_founding);

}  // namespace sheaf
