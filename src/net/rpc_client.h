// Requests and replies, for everything but lookups.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/out_of_memory.h"
#include "net/connection.h"

namespace sheaf {

struct RpcOptions {
  Roles expected = kAnyRole;
  // A connection that is unused for this long is closed within as long again.
  Duration idle_timeout = 30s;
  // Optional. It runs on the loop, before the calls to that address fail with kUnavailable, and must not
  // destroy the client.
  std::function<void(const std::string& address, const Refusal&)> on_refusal;
  // Likewise, when a connection has opened.
  std::function<void(const std::string& address, const Hello&)> on_hello;
  // Likewise, before the callback of a call that has succeeded, with what the server said of itself.
  std::function<void(const std::string& address, Health)> on_health;
  // Optional, for bulk data. While it holds for an address, calls to it yield to other traffic: see SendPace.
  // So that this makes none time out, they stop yielding while the oldest has used half its time. It runs on
  // the loop, and must not use the client.
  std::function<bool(const std::string& address)> may_yield;
  std::shared_ptr<PathMemory> paths;  // Optional, with `may_yield`.
  // Optional, for large replies. While it holds, a call times out only after its connection has received
  // nothing for that long. It runs on the loop.
  std::function<bool()> waits_while_receiving;
};

// Calls any number of addresses, over one connection each, opened on demand. Calls to an address leave in
// order. After a timeout with packets being lost, later calls use a new connection, which heals faster than
// TCP's back-off. A peer that is only slow keeps its connection for a while: a new handshake would slow it
// more.
//
// For a while after an address has failed to connect, calls to it fail at once, for the same reason.
//
// A failure is the server's own, or kUnavailable (no connection), kDeadlineExceeded or kPermissionDenied.
// After the first two, the server may or may not have acted.
class RpcClient {
 public:
  using Callback = std::function<void(Result<Bytes>)>;

  // The loop must outlive the client.
  RpcClient(EventLoop& loop, Security security, RpcOptions options = {});
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;
  // Drops the calls in flight: no callback runs afterwards.
  ~RpcClient();

  // Any thread. `done` runs once, on the loop, never inside this call. The caller bounds what it has in
  // flight.
  void Call(const std::string& address, uint16_t type, Payload payload, Duration timeout, Callback done);

  // The same for encoded messages.
  template <class Reply, class Message>
  void CallMessage(const std::string& address, uint16_t type, const Message& message, Duration timeout,
                   std::function<void(Result<Reply>)> done) {
    Call(address, type, Encode(message), timeout, [done = std::move(done)](const Result<Bytes>& reply) {
      done(reply.ok() ? UnlessOutOfMemory([&] { return Decode<Reply>(*reply); })
                      : Result<Reply>(reply.status()));
    });
  }

  // Any thread. Closes the connections that have no call in flight.
  void CloseUnused();
  // On the loop. The peers that owe a reply although their machines have taken all that was sent.
  std::vector<std::string> SlowPeers() const;

 private:
  class State;

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

// An RpcClient with a thread of its own. Any number of threads may call at once.
class BlockingRpc {
 public:
  explicit BlockingRpc(Security security, RpcOptions options = {})
      : client_(loop_, std::move(security), std::move(options)) {}

  Result<Bytes> Call(const std::string& address, uint16_t type, Payload payload, Duration timeout);

  template <class Reply, class Message>
  Result<Reply> CallMessage(const std::string& address, uint16_t type, const Message& message,
                            Duration timeout) {
    SHEAF_ASSIGN(const Bytes reply, Call(address, type, Encode(message), timeout));
    return Decode<Reply>(reply);
  }

  // For calling many addresses at once.
  RpcClient& async() { return client_; }

 private:
  EventLoop loop_{"rpc"};
  RpcClient client_;
};

}  // namespace sheaf
