// The controller's read-only status page.
#pragma once

#include <string>

#include "protocol/admin_messages.h"
#include "sheaf/status.h"

namespace sheaf {

// A whole HTML document, with no script, that reloads itself. Given a failure, such as "controller-1 leads",
// it shows that instead.
std::string RenderStatusPage(const Result<ClusterStatus>& status);

}  // namespace sheaf
