// `sheaf init` for a local cluster, whose folder shows every disk that it has.
#pragma once

#include "cluster/local_cluster.h"

namespace sheaf {

// Records that the folder's name was just drawn, so that its first cluster may number versions from 1.
Status MarkAsNew(const LocalCluster& cluster);

// Whether no shard node's folder is marked as a cluster's, and enough processes run to found one.
bool IsDueForInit(const LocalCluster& cluster);

// Founds a cluster once every running shard node has reported, unless one of them or etcd has a catalog.
Status InitIfBlank(const LocalCluster& cluster);

}  // namespace sheaf
