// Keeps a publisher from harming the process that it is in.
#pragma once

#include <functional>
#include <memory>
#include <new>
#include <system_error>

#include "base/status.h"
#include "sheaf/writer.h"

namespace sheaf {

// What `work` returns, or `code` if it is short of memory, threads or descriptors. The last message needs no
// allocation.
template <class Work>
auto UnlessShort(Code code, const Work& work) -> decltype(work()) {
  try {
    try {
      return work();
    } catch (const std::system_error& error) {
      return Error(code, "out of threads or descriptors: ", error.what());
    }
  } catch (const std::bad_alloc&) {
    return Status(code, "out of memory");
  }
}

// The publisher that `connect` makes. It and its part writers fail at once in the child of a fork(), and
// report a shortage of memory, threads or descriptors as kNoSpace, or as kUnknownOutcome if a commit may have
// been asked for.
Result<std::unique_ptr<Publisher>> Guarded(
    const std::function<Result<std::unique_ptr<Publisher>>()>& connect);

}  // namespace sheaf
