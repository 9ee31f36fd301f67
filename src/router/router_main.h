// The router process.
#pragma once

#include "config/config_file.h"

namespace sheaf {

// Serves until SIGTERM or SIGINT.
Status RunRouter(const ConfigFile& file);

}  // namespace sheaf
