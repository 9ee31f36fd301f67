// The clock by which leases end. Now() stands still while its machine is suspended, but whoever outwaits a
// lease does not.
#pragma once

#include "base/clock.h"

namespace sheaf {

// Now() plus TimeSuspended(). Compare it only with other readings of itself.
Time LeaseNow();

Duration TimeSuspended();

}  // namespace sheaf
