// What `recover` and `status` both print.
#pragma once

#include "cli/json.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// Sets "awaited", "witnesses", "other_histories" and "foreign".
void AddRecoveryJson(const RecoveryStatus& recovery, Json& json);

}  // namespace sheaf
