#pragma once

#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "sheaf/status.h"

namespace sheaf {

// Forks the named processes, unless they are running, and returns once each holds its lock.
//
// This is the hidden command `sheaf cluster launch`, which LocalCluster runs as a short-lived program: the
// processes are orphaned when it exits, and a large caller with many threads never has to fork.
Status LaunchProcesses(const LocalCluster& cluster, const std::vector<std::string>& names);

}  // namespace sheaf
