#pragma once

#include <sys/types.h>

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// One end of a connection, or of a datagram's way, within one machine. A listener has no remote port.
struct PortPair {
  uint16_t local = 0;
  uint16_t remote = 0;

  PortPair Reversed() const { return {remote, local}; }
  auto operator<=>(const PortPair&) const = default;
};

// The inode numbers of the sockets that a process has open; none if it is gone.
std::unordered_set<uint64_t> SocketInodesOf(pid_t pid);

// The same for several processes: whose each is.
std::unordered_map<uint64_t, pid_t> SocketOwners(const std::set<pid_t>& processes);

// The TCP sockets that a process has open in the caller's network namespace.
Result<std::vector<PortPair>> TcpSocketsOf(pid_t pid);

// The inode number of the IPv4 socket with exactly these ends, which for a listener has a remote end of
// zeros. Addresses are in network byte order.
std::optional<uint64_t> TcpSocketInode(uint32_t local_address, uint32_t remote_address, PortPair ports);

// The inode number of a socket on each UDP port that is open in the caller's network namespace.
Result<std::map<uint16_t, uint64_t>> UdpSocketInodes();

}  // namespace sheaf
