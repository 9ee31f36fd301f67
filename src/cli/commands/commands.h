#pragma once

#include "cli/command.h"

namespace sheaf {

// Each function adds the commands of one file in this folder to `sheaf`. main.cc calls them all.

void AddCertsCommand(Command& parent);

}  // namespace sheaf
