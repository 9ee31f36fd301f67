// Which process answers at a shard node's address. Asked by the node itself, and by the leader.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

namespace sheaf {

// Empty from a leader, or a node's own ProcessToken -> ProcessToken. It needs the controller right.
inline constexpr uint16_t kGetProcessToken = 910;

struct ProcessToken {
  std::string name;
  uint64_t draw = 0;  // new at each start
  SHEAF_FIELDS(name, draw)
};

}  // namespace sheaf
