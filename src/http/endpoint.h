// A role's HTTP endpoint: /metrics, /live, /ready and, on controllers, the status page. /live shows only that
// the role's loop turns, so no other process can make it fail.
#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <string>

#include "http/responder.h"
#include "net/event_loop.h"
#include "net/socket.h"
#include "sheaf/status.h"

namespace sheaf {

// Plain, read-only HTTP, one request a connection. A silent caller is dropped after a while, or sooner to
// make room for a new one.
class HttpEndpoint {
 public:
  static constexpr size_t kMaxConnections = 64;

  // Gives null if `address` is empty. Any thread may start and destroy an endpoint, which must not outlive
  // `loop`. No handler is called once it is destroyed.
  static Result<std::unique_ptr<HttpEndpoint>> Start(EventLoop& loop, const std::string& address,
                                                     HttpHandlers handlers);
  HttpEndpoint(const HttpEndpoint&) = delete;
  HttpEndpoint& operator=(const HttpEndpoint&) = delete;
  ~HttpEndpoint();

  // With the real port.
  const std::string& address() const { return listener_->address(); }

 private:
  class Exchange;

  HttpEndpoint(EventLoop& loop, HttpHandlers handlers) : loop_(loop), handlers_(std::move(handlers)) {}
  void Accept(Fd socket);

  EventLoop& loop_;
  HttpHandlers handlers_;
  std::list<std::shared_ptr<Exchange>> exchanges_;  // oldest first; the loop's thread only
  std::unique_ptr<Listener> listener_;
};

}  // namespace sheaf
