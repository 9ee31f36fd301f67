// `sheaf init` for a local cluster, whose folder shows every disk that it has.
#pragma once

#include <string>
#include <vector>

#include "cluster/local_cluster.h"

namespace sheaf {

// Records that the folder's name was just drawn, so that its first cluster may number versions from 1.
Status MarkAsNew(const LocalCluster& cluster);

// The shard nodes whose folders are not marked as a cluster's. Ask before they start.
std::vector<std::string> FindEmptyNodes(const LocalCluster& cluster);

// Whether no folder has rows, no stopped node has a cluster, and enough processes run to found one.
bool IsDueForInit(const LocalCluster& cluster);

// Founds a cluster once every running shard node has reported, unless one of them or etcd has a catalog. If
// the folder's first cluster is still unused, and awaits only the former disks of `empty_nodes`, it gives
// those up.
Status InitIfUnused(const LocalCluster& cluster, const std::vector<std::string>& empty_nodes);

}  // namespace sheaf
