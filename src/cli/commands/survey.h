// The state of a cluster, from whoever can tell.
#pragma once

#include <optional>
#include <string>

#include "protocol/admin_messages.h"

namespace sheaf {

// The leading controller's account. If there is none, `leader` is empty, a warning says why, and the rest is
// pieced together from the shard nodes: the retained versions, and which nodes serve the newest.
// The shard nodes tell only of `model`, if one is given.
Result<ClusterStatus> SurveyCluster(const std::string& cluster, const std::optional<std::string>& model);

// On standard error, if no leader with proof stands behind the status.
void WarnIfMayBeOld(const ClusterStatus& status);

}  // namespace sheaf
