#include "net/server.h"

#include <map>
#include <sstream>

#include "base/log.h"
#include "base/metrics.h"
#include "model/read_messages.h"
#include "model/shard_call.h"
#include "net/callers.h"
#include "net/latency_ledger.h"

namespace sheaf {
namespace {

// Far more than it greets, so that a queue forms in the HandshakeThread and not in the kernel.
constexpr size_t kAcceptsPerTurn = 16;

Callers::Who WhoIs(const Connection& connection, const Hello& hello) {
  const bool is_server = hello.role != Role::kClient;
  return {.name = is_server ? hello.name : connection.peer_holder(),
          .host = connection.peer_host(),
          .release = hello.release,
          .is_server = is_server};
}

// The series of tables and models are only for those whose rights cover all of them.
std::string MetricsFor(const ModelScope& scope) {
  std::string all = RenderMetrics();
  if (scope.all()) return all;
  std::string shown;
  std::istringstream lines(all);
  for (std::string line; std::getline(lines, line);) {
    if (line.find("table=\"") == std::string::npos && line.find("model=\"") == std::string::npos)
      shown += line + '\n';
  }
  return shown;
}

// So is the text of another caller's error, which may name any table.
CallerList WithoutOthersErrors(CallerList list, const std::string& asker) {
  for (CallerStatus& caller : list.callers) {
    if (caller.name != asker && !caller.last_error.ok())
      caller.last_error = {caller.last_error.code(), "the text needs rights to all models"};
  }
  return list;
}

}  // namespace

struct Responder::Loan {
  Loan(Connection& lender, const Frame& request)
      : connection(lender.shared_from_this()),
        header(request.header),
        arrived(request.arrived),
        rights(lender.peer_rights()),
        was_cut_off((header.type == kShardCall || header.type == kGetView) &&
                    lender.health() == Health::kCutOff) {
    connection->Borrow(header.payload_bytes);
  }
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan() { connection->Return(header.payload_bytes); }

  std::shared_ptr<Connection> connection;
  FrameHeader header;
  Time arrived;
  Rights rights;
  bool was_cut_off;  // A server that heals meanwhile may have read stale rows, or a stale view.
};

Responder::Responder(Connection& connection, const Frame& request)
    : loan_(std::allocate_shared<Loan>(Bytes::Allocator<Loan>(), connection, request)) {}

void Responder::Send(const Payload& payload) const {
  if (const Status fits = payload.CheckSize(); !fits.ok()) return Fail(fits);
  const size_t bytes = payload.bytes.size();
  if ((bytes > MemoryBudget::kFreeBytes || (bytes > 0 && loan_->connection->unsent_bytes() > 0)) &&
      loan_->header.type == kShardCall) {
    if (const Status fits = loan_->connection->CheckRoomToQueue(bytes); !fits.ok()) return Fail(fits);
  }
  loan_->connection->Send(loan_->header.type, loan_->header.call, payload, Code::kOk, loan_->was_cut_off);
}

void Responder::Fail(const Status& error) const {
  if (loan_->header.type == kShardCall) loan_->connection->meter().NoteRefusal(error);
  loan_->connection->SendError(loan_->header.type, loan_->header.call, error, loan_->was_cut_off);
}

void Responder::Refuse(const Status& why, const Payload& payload) const {
  loan_->connection->meter().NoteRefusal(why);
  Send(payload);
}

bool Responder::is_backlogged() const { return loan_->connection->is_backlogged(); }

Rights Responder::rights() const { return loan_->rights; }

Status Responder::CheckNotBarred() const {
  const CallerMeter& meter = loan_->connection->meter();
  return meter.IsBarred() ? meter.OverLimit() : Status();
}

const ModelScope& Responder::models() const { return loan_->connection->peer_models(); }

uint64_t Responder::connection_id() const { return reinterpret_cast<uintptr_t>(loan_->connection.get()); }

std::string Responder::Who() const {
  const std::string& holder = loan_->connection->peer_holder();
  return Cat(holder, holder.empty() ? "" : "@", loan_->connection->peer_host());
}

const Connection& Responder::connection() const { return *loan_->connection; }

Time Responder::arrived() const { return loan_->arrived; }

std::chrono::microseconds Responder::waited() const {
  return std::chrono::floor<std::chrono::microseconds>(Now() - loan_->arrived);
}

Server::Server(EventLoop& loop, Security security)
    : loop_(loop), security_(std::move(security)), callers_(std::make_shared<Callers>()) {
  GetGauge("sheaf_release_info" + Label("release", OwnRelease()), "1, for the release that is running.")
      .Set(1);
  Handle(kGetMetrics, kAnyRight, [](const Bytes&, const Responder& responder) {
    responder.Send(Bytes::Copy(AsBytes(MetricsFor(responder.models()))));
  });
  AddCallerRoutes();
  AllowUnfounded({kGetMetrics, kGetCallers, kReportLookups, kGetLatency});
}

void Server::AddCallerRoutes() {
  LatencyLedger& ledger = LatencyLedger::OfProcess();
  HandleMessage<LookupReport>(kReportLookups, kAnyRight,
                              [this, &ledger](const LookupReport& report, const Responder& responder) {
                                callers_->NoteReport(responder.loan_->connection->meter(), report);
                                if (responder.models().Covers(report.latency.model))
                                  ledger.Note(report.latency, responder.connection().peer_host(), Now());
                                responder.Reply(Empty());
                              });
  Handle(kGetLatency, kAnyRight, [this, &ledger](const Bytes&, const Responder& responder) {
    loop_.Post([&ledger, responder] { responder.Reply(ledger.Recent(responder.models(), Now())); });
  });
  // Those who ask while a window is open share it, so that asking often costs no more.
  const auto waiting = std::make_shared<std::vector<Responder>>();
  Handle(kGetCallers, kAnyRight, [this, waiting](const Bytes&, const Responder& responder) {
    loop_.Post([&loop = loop_, callers = callers_, waiting, responder] {
      waiting->push_back(responder);
      if (waiting->size() > 1) return;
      loop.After(kCallerWindow, [callers, waiting, mark = callers->MarkNow()] {
        const CallerList list = callers->ListSince(mark);
        const Payload whole = Encode(list);
        for (const Responder& asker : std::exchange(*waiting, {})) {
          asker.models().all() ? asker.Send(whole)
                               : asker.Reply(WithoutOthersErrors(list, asker.connection().peer_holder()));
        }
      });
    });
  });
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
  loop_.Call([] {});  // or have been passed on
}

void Server::Handle(uint16_t type, Rights rights, Handler handler, std::vector<EventLoop*> loops) {
  SHEAF_CHECK(!listener_);
  routes_[type] = {.rights = rights, .handler = std::move(handler), .loops = std::move(loops)};
  if (type == kShardCall) read_route_ = &routes_[type];
}

void Server::AllowUnfounded(std::initializer_list<uint16_t> types) {
  for (const uint16_t type : types) routes_.at(type).allows_unfounded = true;
}

Status Server::Listen(const std::string& address) {
  SHEAF_ASSIGN(
      listener_,
      Listener::Open(loop_, address, [this](Fd socket) { OnAccept(std::move(socket)); }, kAcceptsPerTurn));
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
          [this, peer](const Status& why) {
            if (why.code() == Code::kUnavailable) return;
            const std::shared_ptr<Connection> dropped = peer->connection.lock();
            LogWarning("dropped a caller at ", dropped->peer_host(), ": ", why);
            callers_->NoteRefusedConnection(WhoIs(*dropped, dropped->peer()), why);
          },
      .on_open = [this](Connection& opened) { callers_->Join(opened.meter(), WhoIs(opened, opened.peer())); },
      .on_refusal =
          [this, peer](const Refusal& refusal) {
            callers_->NoteRefusedConnection(WhoIs(*peer->connection.lock(), refusal.peer),
                                            {Code::kPermissionDenied, refusal.why});
          },
      .choose_loop = [this, peer](uint16_t type) { return peer->loop = ChooseLoop(type); },
      .budget = budget_,
      .bulk_budget = bulk_budget_};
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

const Server::Route* Server::FindRoute(uint16_t type) const {
  if (type == kShardCall) return read_route_;
  const auto found = routes_.find(type);
  return found != routes_.end() ? &found->second : nullptr;
}

void Server::Dispatch(Connection& connection, Frame frame) {
  Responder responder(connection, frame);
  const Route* const found = FindRoute(frame.header.type);
  if (found == nullptr) {
    return responder.Fail(
        Error(Code::kInvalidArgument, "this node does not serve messages of type ", frame.header.type));
  }
  const Route& route = *found;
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
  if (frame.header.type == kShardCall && !frame.payload.empty() &&
      !connection.meter().Admit(IdsIn(frame.payload), frame.arrived)) {
    return responder.Fail(connection.meter().OverLimit());
  }
  if (route.loops.empty() && EventLoop::Current() != &loop_) {
    loop_.Post(
        [&route, payload = std::move(frame.payload), responder] { route.handler(payload, responder); });
    return;
  }
  route.handler(std::move(frame.payload), std::move(responder));
}

}  // namespace sheaf
