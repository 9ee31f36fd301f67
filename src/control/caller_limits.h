// The limits that administrators set on callers. Servers learn them from the catalog and the view.
#pragma once

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

Status ApplyCallerLimit(Term& term, const LimitCaller& request);

}  // namespace sheaf
