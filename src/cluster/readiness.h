#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "protocol/control_client.h"

namespace sheaf {

Result<std::unique_ptr<ControlClient>> ConnectToControl(const LocalCluster& cluster, Duration patience);

// Waits until a controller leads and has heard from the shard nodes and routers among `names`. Fails early if
// one of `names` exits.
Status AwaitJoined(const LocalCluster& cluster, const std::vector<std::string>& names,
                   Duration timeout = 120s);

// Gives nodes that are behind, and routers on an old version, a while to catch up. It fails only if some
// shard then has no replica that serves it.
Status AwaitCaughtUp(const LocalCluster& cluster);

}  // namespace sheaf
