// Whether servers can be reached from this host.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/security.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// Replaces each address at which a server answers by that server's name.
std::vector<std::string> NameThoseThatAnswer(std::vector<std::string> addresses, const Security& security);

// Dials every up node and router at its advertised address, all at once, and waits a few seconds at most.
// Returns a warning about those that do not answer there under their own name.
std::optional<std::string> CheckReach(const ClusterStatus& status, const Security& security);

// A warning if the leader runs an older release than this program. Such a leader names no server that does.
std::optional<std::string> CheckLeadersLevel(const std::string& leader,
                                             const std::vector<std::string>& controllers,
                                             const Security& security);

// kConflict if one of these nodes answers, though the leader does not hear it. Nodes that are only cut off
// would go on vouching for their version to each other.
Status CheckStopped(const ClusterStatus& status, const Security& security, std::vector<std::string> lost);

}  // namespace sheaf
