// Asks a local cluster's servers what an orchestrator would.
#pragma once

#include <vector>

#include "cluster/local_cluster.h"

namespace sheaf {

// Gives servers that have joined and caught up the moment that they need to say so at /ready. One that does
// not is no error, since it may be serving all that it can.
void AwaitReady(const std::vector<LocalProcess>& processes);

}  // namespace sheaf
