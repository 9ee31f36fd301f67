// One gRPC call, as the methods that serve it see it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "grpc/holdings.h"
#include "grpc/reply_order.h"
#include "grpc/wire.h"
#include "net/event_loop.h"
#include "net/grant.h"

namespace sheaf {

class GrpcConnection;

// It may outlive the call, and then does nothing. Only for its connection's thread, unless noted.
class GrpcCall {
 public:
  struct Caller {
    Grant grant;
    std::string host;
  };

  // No method takes longer, whatever its caller allows.
  static constexpr Duration kLongestDeadline = 10s;

  int32_t id() const { return id_; }
  const Caller& caller() const { return caller_; }
  std::optional<Time> deadline() const { return deadline_; }

  // The connection's. Null once the call is finished or cancelled, or the caller has gone.
  ReplyOrder* order() const;
  bool open() const { return order() != nullptr; }
  // If the connection has no room for it, the call fails.
  void Send(const google::protobuf::MessageLite& message) const;
  // For a reply whose bytes were charged before it was made. The call keeps the charge until they have left.
  void Send(std::vector<Bytes> framed_message, std::shared_ptr<Holdings::Charge> charge) const;
  void Finish(const Status& status) const;
  // Runs `send` when the order allows. The call must be open.
  void InTurn(const std::string& model, uint64_t version, std::function<void()> send) const;

  // Any thread. The connection's holdings.
  const std::shared_ptr<Holdings>& holdings() const { return holdings_; }
  // Any thread. Runs the task on the connection's thread, unless the server has stopped.
  void Post(EventLoop::Task task) const;

 private:
  friend class GrpcConnection;

  std::weak_ptr<GrpcConnection> connection_;
  std::weak_ptr<EventLoop> loop_;
  std::shared_ptr<Holdings> holdings_;
  int32_t id_ = 0;
  Caller caller_;
  std::optional<Time> deadline_;
};

struct GrpcMethod {
  static constexpr size_t kSmallRequestBytes = size_t{64} << 10;

  // Gets each of a call's messages, on its connection's thread. A failure finishes the call.
  std::function<Status(const GrpcCall& call, const std::string& message)> serve;
  // Checked before any of the request is kept.
  Rights rights = kAnyRight;
  size_t max_request_bytes = kSmallRequestBytes;
  // Otherwise it takes one message. If set, the call is finished when the caller has sent its last.
  bool takes_many = false;
  // Whether its answers go through the connection's ReplyOrder.
  bool is_ordered = false;
  // May refuse a call by its headers. May be null.
  std::function<Status(const GrpcCall& call)> screen;
  // Hears of a call that is refused before `serve`. May be null.
  std::function<void(const GrpcCall& call, const Status& why)> on_refusal;
};

// By path: "/package.Service/Method".
using GrpcMethods = std::map<std::string, GrpcMethod, std::less<>>;

}  // namespace sheaf
