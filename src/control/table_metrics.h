// The leader's gauges for the current version's tables.
#pragma once

#include "protocol/admin_messages.h"

namespace sheaf {

// A table that `status` does not show has none afterwards.
void ExportTables(const ClusterStatus& status);

}  // namespace sheaf
