#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "sheaf/status.h"

namespace sheaf {

// Restarts every running process while lookups and publishes go on: the control plane and the routers one at
// a time, and the shard nodes in groups that the controller says are safe to stop together. `progress` is
// told each group before it stops. On failure, the rest are left running as they were.
Status RollingRestart(const LocalCluster& cluster,
                      const std::function<void(const std::vector<std::string>&)>& progress);

}  // namespace sheaf
