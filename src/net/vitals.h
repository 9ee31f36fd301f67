#pragma once

#include "model/read_messages.h"
#include "net/security.h"

namespace sheaf {

// This process's, now. Any thread. It also takes renewed certificates.
Vitals TakeVitals(const Security& security);

}  // namespace sheaf
