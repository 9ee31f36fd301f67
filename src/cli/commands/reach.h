// Whether servers can be reached where they say. A controller cannot tell: heartbeats come to it.
#pragma once

#include <optional>
#include <string>

#include "net/security.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// Dials every up node and router at its advertised address, all at once, and waits a few seconds at most.
// Returns a warning about those that do not answer there under their own name.
std::optional<std::string> CheckReach(const ClusterStatus& status, const Security& security);

}  // namespace sheaf
