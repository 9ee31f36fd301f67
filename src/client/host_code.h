// The border between the library's work and its host's.
#pragma once

#include "base/fork_gate.h"
#include "base/out_of_memory.h"
#include "base/reserve.h"

namespace sheaf {

// Lives around each call of the host's code, which may fork, or free what the library makes for it.
class InHostCode {
  const UseReserve reserve_{false};
  const AllowForks forks_;
};

// Runs `work`, which returns a Status, with the reserve, and gives a copy that the host may keep.
template <class Work>
Status WithReserve(const Work& work) {
  return UnlessOutOfMemory([&] {
    const Status status = [&] {
      const UseReserve reserve;
      return work();
    }();
    return Status(status.code(), status.message(), status.reason());
  });
}

}  // namespace sheaf
