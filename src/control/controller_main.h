#pragma once

#include "config/config_file.h"
#include "sheaf/status.h"

namespace sheaf {

// Runs a controller until SIGTERM or SIGINT. docs/reference/settings.md lists the settings.
Status RunController(const ConfigFile& file);

}  // namespace sheaf
