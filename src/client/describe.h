// Reader::Describe() for callers that heed Ctrl-C.
#pragma once

#include <functional>

#include "sheaf/client.h"

namespace sheaf {

// `interrupted`, if set, is polled on this thread several times a second, and ends the wait with kCancelled.
Result<VersionInfo> DescribeUnless(Reader& reader, const std::function<bool()>& interrupted);

}  // namespace sheaf
