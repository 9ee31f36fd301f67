// Keeps a publisher from harming the process that it is in.
#pragma once

#include <functional>
#include <memory>

#include "sheaf/writer.h"

namespace sheaf {

// The publisher that `connect` makes. It and its part writers fail at once in the child of a fork(), and
// report a shortage of memory, threads or descriptors as kNoSpace, or as kUnknownOutcome if a commit may have
// been asked for.
Result<std::unique_ptr<Publisher>> Guarded(
    const std::function<Result<std::unique_ptr<Publisher>>()>& connect);

}  // namespace sheaf
