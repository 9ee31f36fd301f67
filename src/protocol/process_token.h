// Which process answers at a server's address. Asked by the server itself, its peers, and the leader.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

namespace sheaf {

// Both need the controller right, or that of the server's own role. A router may also ask a node for its
// token.
inline constexpr uint16_t kGetProcessToken = 910;  // the caller's, nameless from a leader -> ProcessToken
inline constexpr uint16_t kCallBack = 911;         // CallBack -> CalledBack

struct ProcessToken {
  std::string name;
  uint64_t draw = 0;    // new at each start
  std::string padding;  // a FullPacket's, which the answer repeats
  SHEAF_FIELDS(name, draw, padding)
};

// Asks a peer to send kGetProcessToken to the address.
struct CallBack {
  std::string address;
  bool is_to_node = false;  // a leader asks a router to call a shard node
  SHEAF_FIELDS(address, is_to_node)
};

struct CalledBack {
  Status failure;
  ProcessToken answerer;
  bool was_to_node = false;  // a router of release 0.1.0 refuses to speak to one
  SHEAF_FIELDS(failure, answerer, was_to_node)
};

}  // namespace sheaf
