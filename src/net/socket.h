// Non-blocking TCP sockets.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <string>

#include "base/file.h"
#include "net/event_loop.h"
#include "sheaf/status.h"

namespace sheaf {

struct SocketAddress {
  sockaddr_in6 storage{};  // large enough for either family
  socklen_t size = 0;

  // "host:port" or "[v6]:port". A host name is looked up, which can block.
  static Result<SocketAddress> Resolve(const std::string& text);
  std::string ToString() const;
  bool operator==(const SocketAddress& other) const;
};

// Starts to connect. The socket becomes writable, or fails, later.
Result<Fd> StartConnecting(const SocketAddress& address);

// Whether the peer's kernel has acknowledged all that was written to a connected socket.
bool AllAcknowledged(const Fd& socket);

// Accepts connections on a loop until it is destroyed.
class Listener {
 public:
  using AcceptHandler = std::function<void(Fd socket)>;

  // Port 0 picks a free one. `on_accept` runs on the loop. Any thread may open and destroy a listener.
  static Result<std::unique_ptr<Listener>> Open(EventLoop& loop, const std::string& address,
                                                AcceptHandler on_accept);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  // With the real port.
  const std::string& address() const { return address_; }

 private:
  class Acceptor;

  Listener(EventLoop& loop, std::shared_ptr<Acceptor> acceptor, std::string address);

  EventLoop& loop_;
  std::shared_ptr<Acceptor> acceptor_;
  std::string address_;
};

}  // namespace sheaf
