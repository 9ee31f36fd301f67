// Moments on which threads that know nothing of each other agree. What they do on the same beat shares one
// waking of a processor, or of a server. The figures are in journal/one-beat.md.
#pragma once

#include <bit>
#include <cstdint>

#include "base/clock.h"

namespace sheaf {

// The first beat that is at least half a period after `last`. The period is the power of two nearest to
// `about`, so that a slower beat falls on a faster one's. `phase` is added to the clock.
inline Time NextBeat(Time last, Duration about, Duration phase = {}) {
  const Duration period(std::bit_floor(static_cast<uint64_t>(about.count() * 7 / 5)));
  if (period == 0ns) return last;
  const Time latest = last + (period * 3 / 2);
  return latest - ((latest.time_since_epoch() + phase) % period);
}

// With this phase, machines share their beats as nearly as their wall clocks agree.
inline Duration WallClockPhase() {
  return std::chrono::system_clock::now().time_since_epoch() - Now().time_since_epoch();
}

}  // namespace sheaf
