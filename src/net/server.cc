#include "net/server.h"

#include <map>

#include "base/log.h"
#include "base/metrics.h"

namespace sheaf {

struct Responder::Loan {
  Loan(Connection& lender, const Frame& request)
      : connection(lender.shared_from_this()),
        header(request.header),
        arrived(request.arrived),
        rights(lender.peer_rights()) {
    connection->Borrow(header.payload_bytes);
  }
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan() { connection->Return(header.payload_bytes); }

  std::shared_ptr<Connection> connection;
  FrameHeader header;
  Time arrived;
  Rights rights;
};

Responder::Responder(Connection& connection, const Frame& request)
    : loan_(std::make_shared<Loan>(connection, request)) {}

void Responder::Send(const Payload& payload) const {
  loan_->connection->Send(loan_->header.type, loan_->header.call, payload);
}

void Responder::Fail(const Status& error) const {
  loan_->connection->SendError(loan_->header.type, loan_->header.call, error);
}

Rights Responder::rights() const { return loan_->rights; }

const Hello& Responder::peer() const { return loan_->connection->peer(); }

std::chrono::microseconds Responder::waited() const {
  return std::chrono::floor<std::chrono::microseconds>(Now() - loan_->arrived);
}

Server::Server(EventLoop& loop, Security security) : loop_(loop), security_(std::move(security)) {
  Handle(kGetMetrics, kAnyRight, [](const Bytes&, const Responder& responder) {
    responder.Send(Bytes::Copy(AsBytes(RenderMetrics())));
  });
  AllowUnfounded({kGetMetrics});
}

Server::~Server() {
  listener_.reset();
  const auto close_all = [](const std::vector<std::weak_ptr<Connection>>& connections) {
    for (const auto& weak : connections) {
      if (const std::shared_ptr<Connection> connection = weak.lock()) connection->Close();
    }
  };
  // Connections move only away from loop_, so once its own are closed the others stay where they are.
  std::map<EventLoop*, std::vector<std::weak_ptr<Connection>>> by_loop;
  loop_.Call([&] {
    for (const auto& peer : peers_) by_loop[peer->loop].push_back(peer->connection);
    close_all(std::exchange(by_loop[&loop_], {}));
  });
  for (const auto& entry : by_loop) entry.first->Call([&] { close_all(entry.second); });
  for (const auto& [type, route] : routes_) {
    for (EventLoop* loop : route.loops)
      loop->Call([] {});  // a closed connection's handler may still be running
  }
}

void Server::Handle(uint16_t type, Rights rights, Handler handler, std::vector<EventLoop*> loops) {
  SHEAF_CHECK(!listener_);
  routes_[type] = {.rights = rights, .handler = std::move(handler), .loops = std::move(loops)};
}

void Server::AllowUnfounded(std::initializer_list<uint16_t> types) {
  for (const uint16_t type : types) routes_.at(type).allows_unfounded = true;
}

Status Server::Listen(const std::string& address) {
  SHEAF_ASSIGN(listener_, Listener::Open(loop_, address, [this](Fd socket) { OnAccept(std::move(socket)); }));
  return {};
}

void Server::OnAccept(Fd socket) {
  if (peers_.size() >= sweep_at_) {
    std::erase_if(peers_, [](const auto& peer) { return peer->connection.expired(); });
    sweep_at_ = (2 * peers_.size()) + 16;
  }
  auto peer = std::make_shared<Peer>(Peer{.loop = &loop_});
  Connection::Handlers handlers{
      .on_frame = [this](Connection& connection, Frame frame) { Dispatch(connection, std::move(frame)); },
      .on_close =
          [](const Status& why) {
            if (why.code() != Code::kUnavailable) LogWarning("dropped a caller: ", why);
          },
      .choose_loop = [this, peer](uint16_t type) { return peer->loop = ChooseLoop(type); },
      .budget = budget_};
  const auto accepted = Connection::Accept(loop_, std::move(socket), security_, std::move(handlers));
  if (!accepted.ok()) return LogWarning("dropped a caller: ", accepted.status());
  peer->connection = *accepted;
  peers_.push_back(std::move(peer));
}

EventLoop* Server::ChooseLoop(uint16_t type) {
  const auto found = routes_.find(type);
  if (found == routes_.end() || found->second.loops.empty()) return &loop_;
  Route& route = found->second;
  return route.loops[route.connections_dealt++ % route.loops.size()];
}

void Server::Dispatch(Connection& connection, Frame frame) {
  Responder responder(connection, frame);
  const auto found = routes_.find(frame.header.type);
  if (found == routes_.end()) {
    return responder.Fail(
        Error(Code::kInvalidArgument, "this node does not serve messages of type ", frame.header.type));
  }
  const Route& route = found->second;
  if ((connection.peer_rights() & route.rights) == 0) {
    return responder.Fail(Error(Code::kPermissionDenied, "this needs a certificate with the ",
                                DescribeRights(route.rights), " right"));
  }
  if (route.rights == kAnyRight && frame.payload.size() > kMaxOpenMessageBytes) {
    return responder.Fail(
        Error(Code::kTooLarge, "this message may have at most ", kMaxOpenMessageBytes, " bytes"));
  }
  if (connection.peer().cluster.founding.empty() && !route.allows_unfounded &&
      security_.identity().founded()) {
    return responder.Fail(Error(Code::kUnavailable, "the caller has yet to learn that this is the cluster ",
                                security_.identity().cluster().ToString()));
  }
  route.handler(std::move(frame.payload), std::move(responder));
}

}  // namespace sheaf
