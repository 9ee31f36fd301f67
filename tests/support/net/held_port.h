// For tests: a loopback port that refuses connections. One that was merely freed could go to another test.
#pragma once

#include <sys/socket.h>

#include <string>

#include "base/status.h"
#include "net/socket.h"

namespace sheaf {

class HeldPort {
 public:
  HeldPort() {
    auto* generic = reinterpret_cast<sockaddr*>(&address_.storage);
    SHEAF_CHECK(bind(socket_.get(), generic, address_.size) == 0 &&
                getsockname(socket_.get(), generic, &address_.size) == 0);
  }

  const Fd& socket() const { return socket_; }
  const SocketAddress& address() const { return address_; }

 private:
  Fd socket_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  SocketAddress address_ = *SocketAddress::Parse("127.0.0.1:0");
};

}  // namespace sheaf
