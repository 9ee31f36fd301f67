// Founding a cluster. To a leader with no catalog, a new cluster looks just like one that has lost etcd while
// the nodes with its disks are down. So only an administrator can say that it is new.
#pragma once

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// kConflict if the catalog is a cluster's.
Status CheckBlank(const Catalog& catalog);

// Makes the blank term.catalog a new cluster's, which fixes its seats. kNotLeader, which has the caller ask
// again, until every seat has a live node and every node that has reported has shown an empty disk.
Status ApplyInit(Term& term, const Init& request);

// Whether every live node has the cluster's catalog on its disk, so that any of them would stop another init.
bool HaveLiveNodesJoined(const Term& term);

}  // namespace sheaf
