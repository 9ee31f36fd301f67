#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/file.h"
#include "faults/tcp_sockets.h"
#include "sheaf/status.h"

namespace sheaf {

// An IPv4 TCP packet, as its sender sees it.
struct PacketHeader {
  uint32_t source_address = 0;  // In network byte order.
  uint32_t target_address = 0;
  PortPair ports;
  bool opens_connection = false;  // SYN without ACK.
};

// A TUN device whose packets are dropped, or held for a while and then delivered to their local receiver.
// It stands in for netem, which many kernels lack. Packets of one connection with equal delays keep their
// order, and large segments pass whole.
class DelayLine {
 public:
  static constexpr const char* kDevice = "sheaf-delay";

  // How long to hold a packet, or nullopt to drop it. Called from several threads at once.
  using Judge = std::function<std::optional<std::chrono::microseconds>(const PacketHeader&)>;

  // Creates the device, down, in the caller's network namespace. It goes with this object.
  static Result<std::unique_ptr<DelayLine>> Create(uint32_t threads, Judge judge);
  ~DelayLine();

 private:
  explicit DelayLine(Judge judge);
  void Serve(int queue) const;

  Judge judge_;
  Fd stop_;
  std::vector<Fd> queues_;
  std::vector<std::thread> threads_;
};

}  // namespace sheaf
