#include "router/router.h"

#include "base/out_of_memory.h"
#include "net/callers.h"
#include "net/vitals.h"
#include "protocol/node_messages.h"

namespace sheaf {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kHealthInterval = 50ms;

}  // namespace

Result<std::unique_ptr<Router>> Router::Start(const EngineOptions& options, const Security& security) {
  SHEAF_ASSIGN(std::unique_ptr<Engine> engine, Engine::Start(options, security));
  return std::unique_ptr<Router>(new Router(std::move(engine), security));
}

Router::Router(std::unique_ptr<Engine> engine, const Security& security)
    : security_(security),
      engine_(*engine),
      owned_engine_(std::move(engine)),
      hot_lists_(engine_),
      rpc_(loop_, security),
      server_(std::make_unique<Server>(loop_, security)) {
  server_->Handle(
      kShardCall, kReadRight,
      [this](Bytes payload, const Responder& responder) { OnCall(std::move(payload), responder); },
      engine_.loops());
  server_->HandleMessage<GetViewRequest>(
      kGetView, kAnyRight,
      [this](const GetViewRequest& request, const Responder& responder) { OnGetView(request, responder); });
  server_->Handle(kGetRouterState, kAnyRight, [this](const Bytes&, const Responder& responder) {
    engine_.directory().Refresh();
    responder.Reply(RouterState{UpdateNews(), engine_.cache_upkeep().filled_version()});
  });
  server_->Handle(kGetTraffic, kAnyRight, [this](const Bytes&, const Responder& responder) {
    responder.Reply(engine_.cache_upkeep().tally().traffic());
  });
  hot_lists_.AddTo(*server_);
  server_->AllowUnfounded({kGetView, kGetRouterState, kGetTraffic});
  loop_.Post([this] { UpdateHealth(); });
}

Router::~Router() {
  server_.reset();
  loop_.Stop();
}

void Router::OnGetView(const GetViewRequest& request, const Responder& responder) {
  if (const Status outage = engine_.directory().outage(); !outage.ok()) return responder.Fail(outage);
  const std::shared_ptr<const View> view = engine_.directory().view();
  if (!view || !request.IsOlderThan(*view)) return responder.Reply(GetViewReply());
  if (encoded_view_.first != view) encoded_view_ = {view, EncodedView(*view)};
  responder.Send(encoded_view_.second->Answer(request));
}

void Router::OnCall(Bytes payload, const Responder& responder) {
  if (payload.empty()) return responder.Send({});
  const Result<ShardCall> call = ShardCall::Parse(payload);
  if (!call.ok()) return responder.Fail(call.status());
  const ShardCallHeader& header = call->header;
  if (header.number == 0 || header.version.empty())
    return responder.Fail({Code::kInvalidArgument, "the call names no version"});
  if (news_.Supersedes(*call)) return responder.Send(call->SupersededReply(news_.newest()));

  const std::chrono::microseconds remaining = header.remaining_us != 0 ? header.remaining_us * 1us : 1h;
  PendingLookup lookup({.ids = call->ids,
                        .deadline = remaining,
                        .allow_partial = (header.flags & ShardCallHeader::kAllowPartial) != 0},
                       Now() - responder.waited(), nullptr);
  lookup.relayed = true;
  lookup.sections = call->sections;
  lookup.exact = {.number = header.number, .identity = header.version};
  lookup.caller = reinterpret_cast<uintptr_t>(&responder.peer());  // one for each connection
  lookup.patience = header.patience_us * 1us;
  EventLoop::Current()->OfferPatience(lookup.patience);
  Submit(std::move(lookup), [this, payload = std::move(payload), responder](const Answer& answer) {
    if (answer.status().code() == Code::kOverloaded) security_.identity().SetHealth(Health::kOverloaded);
    const Result<Bytes> reply = UnlessOutOfMemory([&] { return ReplyTo(payload, answer); });
    reply.ok() ? responder.Send(*reply) : responder.Fail(reply.status());
  });
}

Result<Bytes> Router::ReplyTo(ByteSpan payload, const Answer& answer) {
  const auto header = Load<ShardCallHeader>(payload.data());
  SHEAF_ASSIGN(Bytes reply, EncodeReply(header, answer, engine_.warm_version()));
  if ((header.flags & ShardCallHeader::kChecksums) == 0) return reply;
  const std::shared_ptr<const View> view = engine_.directory().view();
  const VersionView* version = view ? view->Find(header.number) : nullptr;
  if (version == nullptr || version->manifest.identity != header.version)
    return Error(Code::kVersionUnavailable, "version ", header.number, " is retired");
  return ChecksumsReply(*ShardCall::Parse(payload), reply,
                        [&](uint32_t table) { return version->manifest.tables[table].shape.row_bytes(); });
}

void Router::Lookup(const Request& request, uint64_t exact_version, AnswerCallback done) {
  PendingLookup lookup(request, Now(), nullptr);
  lookup.exact.number = exact_version;
  Submit(std::move(lookup), std::move(done));
}

void Router::Submit(PendingLookup lookup, AnswerCallback done) {
  lookup.done = [this, start = lookup.arrived, done = std::move(done)](const AnswerPtr& answer) {
    done(*answer);
    metrics_.Record(*answer, Now() - start);
  };
  engine_.Submit(std::move(lookup));
}

uint64_t Router::UpdateNews() {
  news_.Update(engine_.warm_version(), Now());
  return news_.required();
}

void Router::UpdateHealth() {
  UpdateNews();
  const Time now = Now();
  const Directory& directory = engine_.directory();
  Health health = engine_.IsOverloaded(now) ? Health::kOverloaded : Health::kServing;
  if (directory.IsCutOff(now)) health = Health::kCutOff;
  if (!directory.view()) health = Health::kBehind;
  security_.identity().SetHealth(health);
  if (const std::shared_ptr<const View> view = directory.view()) callers_->SetLimits(view->caller_limits);
  loop_.After(kHealthInterval, [this] { UpdateHealth(); });
}

Status Router::Readiness() {
  const Directory& directory = engine_.directory();
  SHEAF_TRY(directory.outage());
  if (!directory.view()) return {Code::kUnavailable, "no shard node has answered yet"};
  if (directory.IsCutOff(Now())) return {Code::kUnavailable, "no shard node has answered for a second"};
  return {};
}

void Router::Announce(NodeInfo self, std::vector<std::string> controllers) {
  loop_.Call([&] {
    self_ = std::move(self);
    controllers_ = std::move(controllers);
    Beat();
  });
}

void Router::Beat() {
  RouterHeartbeat heartbeat = metrics_.Summarise(UpdateNews(), Now());
  heartbeat.router = self_;
  heartbeat.filled = engine_.cache_upkeep().filled_version();
  heartbeat.vitals = TakeVitals(security_);
  const Payload payload = Encode(heartbeat);
  for (const std::string& controller : WithoutRepeats(controllers_, named_controllers_)) {
    rpc_.Call(controller, kRouterHeartbeat, payload, kHeartbeatInterval, [this](const Result<Bytes>& bytes) {
      const Result<RouterHeartbeatReply> reply =
          bytes.ok() ? Decode<RouterHeartbeatReply>(*bytes) : bytes.status();
      if (reply.ok() && !reply->controllers.empty()) named_controllers_ = reply->controllers;
    });
  }
  loop_.After(kHeartbeatInterval, [this] { Beat(); });
}

}  // namespace sheaf
