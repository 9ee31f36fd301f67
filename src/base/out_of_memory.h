// Turns a shortage of memory into an error.
#pragma once

#include <new>

#include "base/status.h"

namespace sheaf {

// What `work` returns, a Status or a Result, or kNoSpace if it cannot allocate.
template <class Work>
auto UnlessOutOfMemory(const Work& work) -> decltype(work()) {
  try {
    return work();
  } catch (const std::bad_alloc&) {
    return Error(Code::kNoSpace, "out of memory");
  }
}

}  // namespace sheaf
