// From the leading controller to each shard node and router that it lists and does not hear from, which may
// know only addresses that the controllers have left. It gives them one more address to try, and no order.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

namespace sheaf {

inline constexpr uint16_t kLeaderNotice = 101;  // LeaderNotice -> Empty; needs the controller right

struct LeaderNotice {
  std::string address;
  SHEAF_FIELDS(address)
};

}  // namespace sheaf
