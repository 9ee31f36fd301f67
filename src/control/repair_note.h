// What a leader without proof adds to the catalog in force (AddRepairs, in membership.h).
#pragma once

#include "protocol/catalog.h"

namespace sheaf {

// Gives `catalog` the members, routers and holders that only `noted` has, and takes back their releases. It
// changes nothing else, since `noted` may be older, or a node's copy that lacks what only controllers keep.
void MergeRepairNote(const Catalog& noted, Catalog& catalog);

}  // namespace sheaf
