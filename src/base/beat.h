// Moments that all the periodic work of a machine shares.
#pragma once

#include "base/clock.h"

namespace sheaf {

inline constexpr Duration kLongestBeat = 2ms;

// The first moment after `time` on a beat of about that period: the nearest half, quarter and so on of the
// longest. Threads that share a processor then wake by one interrupt, and take turns without preempting each
// other. Routers' calls to a node also come together. See journal/one-beat.md.
constexpr Time NextBeat(Time time, Duration about) {
  if (about <= 0ns) return time;
  Duration period = kLongestBeat;
  while (2 * period > 3 * about) period /= 2;
  return time + period - (time.time_since_epoch() % period);
}

}  // namespace sheaf
