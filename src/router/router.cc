#include "router/router.h"

#include "routing/router_call.h"

namespace sheaf {
namespace {

constexpr Duration kHeartbeatInterval = 1s;

}  // namespace

Router::Router(const EngineOptions& options, const Security& security)
    : engine_(options, security), rpc_(loop_, security), server_(std::make_unique<Server>(loop_, security)) {
  std::vector<EventLoop*> readers;
  for (size_t i = 0; i < engine_.crew().size(); ++i) readers.push_back(&engine_.crew().loop(i));
  server_->Handle(
      kRouterLookup, kReadRight,
      [this](Bytes payload, const Responder& responder) { OnLookup(std::move(payload), responder); },
      readers);
  server_->HandleMessage<GetViewRequest>(
      kGetView, kAnyRight, [this](GetViewRequest request, const Responder& responder) {
        const std::shared_ptr<const View> view = engine_.directory().view();
        responder.Reply(view && request.IsOlderThan(*view) ? GetViewReply{*view} : GetViewReply());
      });
  server_->Handle(kGetRouterState, kAnyRight, [this](const Bytes&, const Responder& responder) {
    engine_.directory().Refresh();
    responder.Reply(RouterState{engine_.warm_version()});
  });
  server_->Handle(kGetTraffic, kAnyRight,
                  [this](const Bytes&, const Responder& responder) { responder.Reply(engine_.traffic()); });
}

Router::~Router() {
  server_.reset();
  loop_.Stop();
}

void Router::OnLookup(Bytes payload, const Responder& responder) {
  if (payload.empty()) return responder.Send({});
  Result<RouterCall> parsed = RouterCall::Parse(std::move(payload));
  if (!parsed.ok()) return responder.Fail(parsed.status());
  const auto call = std::make_shared<const RouterCall>(*std::move(parsed));
  Request request = call->request();
  request.deadline -= responder.waited();
  if (request.deadline <= 0us)
    return responder.Fail({Code::kDeadlineExceeded, "the deadline passed before the router read the lookup"});
  Lookup(request, call->exact_version(), [call, responder](const Answer& answer) {
    if (!answer.status().ok()) return responder.Fail(answer.status());
    responder.Send(EncodeRouterReply(answer, call->request().ids.size()));
  });
}

void Router::Lookup(const Request& request, uint64_t exact_version, AnswerCallback done) {
  const Time start = Now();
  PendingLookup lookup(request, start, [this, start, done = std::move(done)](const AnswerPtr& answer) {
    done(*answer);
    metrics_.Record(*answer, Now() - start);
  });
  lookup.exact_version = exact_version;
  engine_.Submit(std::move(lookup));
}

Status Router::Readiness() {
  return engine_.directory().view() ? Status() : Status(Code::kUnavailable, "no shard node has answered yet");
}

void Router::Announce(NodeInfo self, std::vector<std::string> controllers) {
  loop_.Call([&] {
    self_ = std::move(self);
    controllers_ = std::move(controllers);
    Beat();
  });
}

void Router::Beat() {
  RouterHeartbeat heartbeat = metrics_.Summarise(engine_.warm_version(), Now());
  heartbeat.router = self_;
  const Payload payload = Encode(heartbeat);
  for (const std::string& controller : controllers_) {
    rpc_.Call(controller, kRouterHeartbeat, payload, kHeartbeatInterval, [](const Result<Bytes>&) {});
  }
  loop_.After(kHeartbeatInterval, [this] { Beat(); });
}

}  // namespace sheaf
