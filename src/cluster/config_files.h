// The text of a local cluster's configuration files. Paths in them are relative to the file.
#pragma once

#include <string>

#include "cluster/local_cluster.h"

namespace sheaf {

// For a shard node, router or controller.
std::string ProcessConfigText(const LocalCluster& cluster, const LocalProcess& process);

std::string ClientConfigText(const LocalCluster& cluster);

// The line that names the cluster.
std::string ClusterNameText(const LocalCluster& cluster);

// `text`, which a user may have edited, with the seeds and routers of `generated`.
std::string WithNewAddresses(std::string text, const std::string& generated);

}  // namespace sheaf
