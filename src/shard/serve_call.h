// What a shard node's thread does with a reader's call.
#pragma once

#include "net/server.h"
#include "shard/read_path.h"

namespace sheaf {

// On the loop that read it, which `reads` must outlive. A large call may be answered after later small ones.
void ServeCall(const ReadPath& reads, Bytes call, Responder responder);

}  // namespace sheaf
