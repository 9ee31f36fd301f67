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

// For work that returns nothing, and can be done without or tried again.
template <class Work>
bool RunsWithinMemory(const Work& work) {
  return UnlessOutOfMemory([&] {
           work();
           return Status();
         })
      .ok();
}

}  // namespace sheaf
