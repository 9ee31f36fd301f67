// Erasing IDs from a model and from its successors, and lifting that.
#pragma once

#include "writer/control_link.h"

namespace sheaf {

// Publisher::Erase.
Result<Erased> EraseIds(ControlLink& link, EraseOptions options);

}  // namespace sheaf
