// Where the calling thread's time has gone.
#pragma once

#include "base/clock.h"

namespace sheaf {

// Since the thread began.
struct ThreadTimes {
  Duration worked{};
  Duration kept_waiting{};  // ready, while others had its processor; none if the kernel does not say
};

ThreadTimes TimesOfThisThread();

}  // namespace sheaf
