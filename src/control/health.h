// The cluster as an operator sees it.
#pragma once

#include "control/publication.h"
#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

ClusterStatus DescribeCluster(const Term& term, const Publication& publication, RecoveryStatus recovery,
                              const ModelScope& scope = {});
// The nodes in `reserved`, each with its holder, count as stopped.
Result<StopVerdict> JudgeStop(const Term& term, const CheckStop& request, const ModelScope& scope,
                              const std::map<std::string, std::string>& reserved);

}  // namespace sheaf
