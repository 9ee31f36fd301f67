// Reader::Describe() for commands, which heed Ctrl-C and report in words.
#pragma once

#include <functional>
#include <string>

#include "sheaf/client.h"

namespace sheaf {

// `interrupted`, if set, is polled on this thread several times a second, and ends the wait with kCancelled.
Result<VersionInfo> DescribeUnless(Reader& reader, const std::function<bool()>& interrupted);

// What a command tells its user of an answer that is in doubt.
std::string DoubtNotice(uint64_t version);

}  // namespace sheaf
