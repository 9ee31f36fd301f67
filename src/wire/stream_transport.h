// Read calls over TCP, with one connection to each server.
#pragma once

#include <memory>
#include <vector>

#include "net/connection.h"
#include "wire/transport.h"

namespace sheaf {

// A link is open only once the server has said hello, since the kernel accepts connections for a paused
// process too.
class StreamTransport final : public Transport {
 public:
  // The loop and the listener must outlive it.
  StreamTransport(EventLoop& loop, Security security, Listener& listener)
      : loop_(loop), security_(std::move(security)), listener_(listener) {}
  StreamTransport(const StreamTransport&) = delete;
  StreamTransport& operator=(const StreamTransport&) = delete;
  ~StreamTransport() override;

  Status Open(PeerId peer, const Peer& server) override;
  void Close(PeerId peer) override;
  bool ReachesMachine(PeerId peer) const override;
  Time LastArrival(PeerId peer) const override;
  void Send(PeerId peer, uint64_t number, const Bytes& call) override;
  void Flush(std::span<const PeerId> last) override;
  int FlushForCaller(PeerId last) override;
  void Poll() override;

 private:
  struct Link {
    std::shared_ptr<Connection> connection;
    uint32_t replies_owed = 0;
    bool is_muted = false;  // It stays so between lookups, so that the usual one changes nothing.
  };

  static void Mute(Link& link, bool muted);
  void OnFrame(PeerId peer, Frame frame);

  EventLoop& loop_;
  const Security security_;
  Listener& listener_;
  std::vector<Link> links_;      // by PeerId
  std::vector<PeerId> owing_;    // whose replies_owed is not 0
  std::vector<PeerId> to_read_;  // kept for its memory
};

}  // namespace sheaf
