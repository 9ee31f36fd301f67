// Setting up a thread that serves lookups.
#pragma once

#include <span>

#include "base/log.h"
#include "base/thread.h"

namespace sheaf {

// Pins the calling thread, the `index`th of its kind, to its own one of `cpus`, if there are any.
inline void PrepareServingThread(std::span<const int> cpus, size_t index) {
  if (cpus.empty()) return;
  if (const Status pinned = PinThread(cpus.subspan(index % cpus.size(), 1)); !pinned.ok()) LogWarning(pinned);
}

}  // namespace sheaf
