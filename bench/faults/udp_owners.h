#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/clock.h"

namespace sheaf {

// Which of some processes holds each UDP port of the caller's network namespace. No datagram announces a new
// socket, as a SYN does, so the sockets are listed again when a port is unknown, and now and then in case one
// has changed hands. Thread-safe.
class UdpOwners {
 public:
  // Returns the open ports that none of them holds.
  std::vector<uint16_t> Watch(std::set<pid_t> processes);

  // Zero if it is none of them. If the port has a socket, that was open by `time`.
  pid_t OwnerOf(uint16_t port, Time time);

 private:
  struct Socket {
    uint64_t inode = 0;
    pid_t owner = 0;
  };

  void List();

  std::mutex mutex_;
  std::set<pid_t> watched_;                     // Guarded by mutex_.
  std::map<uint16_t, Socket> open_;             // Guarded by mutex_.
  std::unordered_map<uint16_t, pid_t> closed_;  // Their datagrams may be on the way. Guarded by mutex_.
  Time listed_;                                 // Guarded by mutex_.
};

}  // namespace sheaf
