#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "bench/faults/sockets.h"
#include "sheaf/status.h"

namespace sheaf {

// An IPv4 packet of TCP or UDP, as its sender sees it. A segmented send (GSO) is one packet.
struct PacketHeader {
  uint32_t source_address = 0;  // In network byte order.
  uint32_t target_address = 0;
  PortPair ports;
  bool is_datagram = false;
  bool opens_connection = false;  // SYN without ACK.
  Time taken;                     // From its queue, so its sockets existed by then.
};

struct QueuedPacket {
  uint32_t id = 0;
  PacketHeader header;
  Time sent;  // By the kernel's stamp, however late it is read, but never before the packet ahead.
};

// One of the kernel's netfilter queues (NFQUEUE). Its packets stay in the kernel, whole, until each is passed
// on or dropped; only their headers come here. Closing it drops those that remain. Not thread-safe.
class PacketQueue {
 public:
  static constexpr size_t kMostPerTake = 32;

  // Makes the regular nftables chain `chain` of the IPv4 table `table`, which must exist with that chain
  // empty, lead here. Only TCP and UDP may be sent down it, and only from the prerouting hook.
  static Result<PacketQueue> Open(uint16_t number, const std::string& table, const std::string& chain);

  // Readable while there are packets to Take().
  int fd() const { return socket_.get(); }
  // Some of the packets that have not been taken yet, oldest first. Valid until the next call.
  std::span<const QueuedPacket> Take();

  // Each takes effect at the next Flush().
  void Pass(uint32_t id);
  void Drop(uint32_t id);
  // The receivers' TCP or UDP runs inside this call.
  void Flush();

 private:
  PacketQueue(Fd socket, uint16_t number) : socket_(std::move(socket)), number_(number) {}
  void Decide(uint32_t id, uint32_t verdict);

  Fd socket_;
  uint16_t number_;
  Time last_sent_;
  std::vector<QueuedPacket> taken_;
  std::string verdicts_;
};

}  // namespace sheaf
