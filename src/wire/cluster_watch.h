// Tells when a process's cluster has become another, cheaply enough for each call.
#pragma once

#include <optional>

#include "net/security.h"

namespace sheaf {

// For one thread at a time.
class ClusterWatch {
 public:
  explicit ClusterWatch(Security security) : security_(std::move(security)) {}

  // The same for one name and founding, in any watch. Much else counts as a change of identity.
  uint64_t Current() {
    const uint64_t changes = security_.identity().changes();
    if (changes_ != changes) current_ = Checksum(security_.identity().cluster().ToString());
    changes_ = changes;
    return current_;
  }

 private:
  const Security security_;
  std::optional<uint64_t> changes_;
  uint64_t current_ = 0;
};

}  // namespace sheaf
