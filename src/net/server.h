// The serving side of a role: a listener, and a handler for each message type.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "net/connection.h"

namespace sheaf {

class Callers;

// Every server answers this, for any right, with its metrics as Prometheus text (not encoded).
inline constexpr uint16_t kGetMetrics = 1;

// The way to answer one request, once, from any thread, at any later time. Until the last copy is gone, the
// request counts towards its connection's back-pressure.
class Responder {
 public:
  Responder(Connection& connection, const Frame& request);

  void Send(const Payload& payload) const;
  void Fail(const Status& error) const;
  // Sends `payload`, and counts the read call as refused.
  void Refuse(const Status& why, const Payload& payload) const;
  // One or the other.
  void Finish(Result<Bytes> reply) const { reply.ok() ? Send(*std::move(reply)) : Fail(reply.status()); }
  template <class Message>
  void Reply(const Message& message) const {
    Send(Encode(message));
  }
  template <class Message>
  void Reply(const Result<Message>& result) const {
    result.ok() ? Reply(*result) : Fail(result.status());
  }
  // Success is an Empty message.
  void Reply(const Status& status) const { status.ok() ? Reply(Empty()) : Fail(status); }

  // Whether so many replies are unread that the server takes no more of the connection's requests.
  bool is_backlogged() const;
  Rights rights() const;
  // Fails if the caller's limit is 0.
  Status CheckNotBarred() const;
  // Those to which the caller's rights apply. The handler must check.
  const ModelScope& models() const;
  // The same for all requests of one connection, and for no other that is open.
  uint64_t connection_id() const;
  // "name@host", for the record. Any thread.
  std::string Who() const;
  const Connection& connection() const;
  // When the request reached this machine, which may be long before it was read; and the time since.
  Time arrived() const;
  std::chrono::microseconds waited() const;

 private:
  friend class Server;
  struct Loan;

  std::shared_ptr<const Loan> loan_;
};

// Connections are accepted and greeted on the server's own loop. Each then moves, for good, to a loop
// chosen by the purpose in its hello, a message type. So callers keep separate connections for separate kinds
// of traffic, but may send any message on any of them. Those that have not yet said hello may hold a quarter
// of the process's descriptors; beyond that, the oldest are closed.
class Server {
 public:
  // A message that any right allows is refused beyond this, so that decoding it costs little.
  static constexpr size_t kMaxOpenMessageBytes = size_t{256} << 10;
  // See Connection::Handlers::budget.
  static constexpr MemoryPart kReadersBudget{.most_bytes = size_t{256} << 20, .one_in = 4};

  using Handler = std::function<void(Bytes payload, Responder responder)>;

  // The loops must outlive the server.
  Server(EventLoop& loop, Security security);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  // Closes all connections. No handler runs afterwards. Not from one of the server's loops.
  ~Server();

  // Before Listen(). A caller needs one of `rights`. Connections with this type as their purpose are dealt
  // out over `loops`, and the handler must be safe on any of the server's loops. With none they stay on the
  // server's own, and the handler runs only there.
  void Handle(uint16_t type, Rights rights, Handler handler, std::vector<EventLoop*> loops = {});

  // The same for an encoded message.
  template <class Message>
  void HandleMessage(uint16_t type, Rights rights, std::function<void(Message, Responder)> handler,
                     std::vector<EventLoop*> loops = {}) {
    Handler decoding = [handler = std::move(handler)](const Bytes& payload, Responder responder) {
      Result<Message> message = Decode<Message>(payload);
      if (!message.ok()) return responder.Fail({Code::kInvalidArgument, message.status().message()});
      handler(*std::move(message), std::move(responder));
    };
    Handle(type, rights, std::move(decoding), std::move(loops));
  }

  // After Handle(). Once this server knows its cluster's founding, it serves a caller that does not only
  // these types, by which one learns or founds the cluster.
  void AllowUnfounded(std::initializer_list<uint16_t> types);

  Status Listen(const std::string& address);
  // After Listen(); with the real port.
  const std::string& address() const { return listener_->address(); }

  // Who makes read calls, and the limits on them (net/callers.h).
  const std::shared_ptr<Callers>& callers() const { return callers_; }

 private:
  struct Route {
    Rights rights = 0;
    Handler handler;
    std::vector<EventLoop*> loops;
    bool allows_unfounded = false;
    size_t connections_dealt = 0;
  };
  struct Peer {
    std::weak_ptr<Connection> connection;
    EventLoop* loop = nullptr;
  };

  void AddCallerRoutes();
  void OnAccept(Fd socket);
  EventLoop* ChooseLoop(uint16_t type);
  const Route* FindRoute(uint16_t type) const;
  void Dispatch(Connection& connection, Frame frame);

  EventLoop& loop_;
  Security security_;
  std::unordered_map<uint16_t, Route> routes_;
  const Route* read_route_ = nullptr;  // kShardCall's, which a search would reach by two more cache misses
  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>(kReadersBudget);
  std::shared_ptr<MemoryBudget> bulk_budget_ = std::make_shared<MemoryBudget>();
  std::shared_ptr<Callers> callers_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::shared_ptr<Peer>> peers_;  // loop_ only; closed ones are swept out now and then
  size_t sweep_at_ = 0;
};

}  // namespace sheaf
