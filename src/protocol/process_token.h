// Which process answers at a server's address. Asked by the server itself, its peers, and the leader.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

namespace sheaf {

// Both need the controller right, or on a router the router right.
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
  SHEAF_FIELDS(address)
};

struct CalledBack {
  Status failure;
  ProcessToken answerer;
  SHEAF_FIELDS(failure, answerer)
};

}  // namespace sheaf
