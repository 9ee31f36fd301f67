// Words for where a call's time went.
#pragma once

#include <string>

#include "base/clock.h"
#include "model/shard_call.h"

namespace sheaf {

// "12.3 ms", or "4.5 s".
std::string DurationText(Duration duration);

// ", after 2 ms in its queue and ...": the server's own account.
std::string ServerDelayText(const ReplyDelays& delays);

// "took 30 ms ...", for a reply that was read `latency` after its call was sent.
std::string ReplyDelayText(Duration latency, const ReplyDelays& delays);

}  // namespace sheaf
