#include "router/router.h"

#include "base/memory_ledger.h"
#include "base/out_of_memory.h"
#include "model/refusals.h"
#include "net/callers.h"
#include "net/resolver.h"
#include "net/vitals.h"
#include "protocol/leader_notice.h"
#include "protocol/node_messages.h"
#include "router/relay_memory.h"

namespace sheaf {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kHealthInterval = 50ms;
constexpr Duration kLongestWaitForModel = 500ms;
constexpr Duration kLongestFirstFills = 15s;
constexpr Duration kListRetryInterval = 5ms;

Result<Bytes> ReplyTo(const ServedModel& model, ByteSpan payload, const Answer& answer) {
  Engine& engine = model.engine;
  const uint64_t newest = std::max(engine.warm_version(), model.news.newest());
  const auto header = Load<ShardCallHeader>(payload.data());
  SHEAF_ASSIGN(Bytes reply, EncodeReply(header, answer, newest, model.news.grace_ms(), engine.load()));
  if ((header.flags & ShardCallHeader::kChecksums) == 0 || !answer.status().ok()) return reply;
  const std::shared_ptr<const View> view = engine.directory().view();
  const VersionView* version = view ? view->Find(header.number) : nullptr;
  if (version == nullptr || version->manifest.identity != header.version)
    return Error(Code::kVersionUnavailable, "version ", header.number, " is retired");
  return ChecksumsReply(*ShardCall::Parse(payload), reply,
                        [&](uint32_t table) { return version->manifest.tables[table].shape.row_bytes(); });
}

Status NotHeardOf(uint64_t version) {
  return Error(Code::kUnavailable, "the router has no leader, and has not heard of version ", version);
}

}  // namespace

Result<std::unique_ptr<Router>> Router::Start(const EngineOptions& options, const Security& security) {
  SHEAF_ASSIGN(std::unique_ptr<ServedModels> models, ServedModels::Start(options, security));
  return std::unique_ptr<Router>(new Router(std::move(models), security));
}

Router::Router(std::unique_ptr<ServedModels> models, const Security& security)
    : security_(security),
      models_(std::move(models)),
      engine_(models_->default_model().engine),
      rpc_(loop_, security),
      server_(std::make_unique<Server>(loop_, security)) {
  server_->Handle(
      kShardCall, kReadRight,
      [this](Bytes payload, const Responder& responder) { OnCall(std::move(payload), responder); },
      engine_.loops());
  server_->HandleMessage<GetViewRequest>(
      kGetView, kAnyRight, [this](const GetViewRequest& request, const Responder& responder) {
        security_.identity().NoteSeen(request.known_cluster, request.known_version);
        const Status allowed = request.CheckScope(responder.models());
        Result<Bytes> reply = allowed.ok() ? models_->AnswerView(request) : allowed;
        responder.Finish(std::move(reply));
      });
  server_->Handle(kGetRouterState, kAnyRight, [this](const Bytes& request, const Responder& responder) {
    const Result<GetRouterState> asked = Decode<GetRouterState>(request);
    models_->ForEach([published = asked.ok() ? asked->published : 0](ServedModel& model) {
      // The leader asks all through a grace, in which the router has what it waits for, unless another
      // version has followed.
      const std::shared_ptr<const View> view = model.engine.directory().view();
      if (model.news.required() == model.news.newest() || (view && view->published < published))
        model.engine.directory().Refresh();
    });
    RouterState state = UpdateLease();
    state.process = process_;
    responder.Reply(state);
  });
  server_->Handle(kGetTraffic, kAnyRight, [this](const Bytes& request, const Responder& responder) {
    if (Reachability* const reachability = arriving_) reachability->NoteCalled();
    AllTraffic all;
    models_->ForEach([&](ServedModel& model) {
      if (!responder.models().Covers(model.name)) return;
      (model.serial == kDefaultModel ? all : all.models[model.name]) =
          model.engine.cache_upkeep().tally().traffic();
    });
    all.padding = FullPacket().padding.substr(0, request.size());
    responder.Reply(all);
  });
  AddHotListRoutes();
  server_->HandleMessage<LeaderNotice>(kLeaderNotice, kControllerRight,
                                       [this](const LeaderNotice& notice, const Responder& responder) {
                                         if (beats_without_lease_ == kBeatsToLoseLeader)
                                           noticed_leader_ = {notice.address};
                                         responder.Reply(Empty());
                                       });
  server_->AllowUnfounded({kGetView, kGetRouterState, kGetTraffic});
  loop_.Post([this] { UpdateHealth(); });
}

Router::~Router() {
  server_.reset();
  loop_.Stop();
  for (const NamedLookup& named : TakeThoseOfUnknownModels())
    named.done(*FailedAnswer({Code::kUnavailable, "the router is stopping"}));
}

void Router::AddHotListRoutes() {
  const auto with = [this](const std::string& name, const Responder& responder, const auto& use) {
    if (const Status allowed = responder.models().Check(name); !allowed.ok()) return responder.Fail(allowed);
    if (!models_->With(name, use))
      responder.Fail({Code::kUnavailable, "the router does not serve that model"});
  };
  EventLoop* loop = &models_->default_model().hot_lists.loop();
  server_->HandleMessage<LookupSample>(kReportSample, kReadRight,
                                       [with](LookupSample sample, const Responder& responder) {
                                         with(std::string(sample.model), responder, [&](ServedModel& model) {
                                           model.hot_lists.Report(std::move(sample), responder);
                                         });
                                       },
                                       {loop});
  server_->HandleMessage<WatchHotLists>(kWatchHotLists, kReadRight,
                                        [with](const WatchHotLists& request, const Responder& responder) {
                                          with(request.model, responder, [&](ServedModel& model) {
                                            model.hot_lists.Watch(request, responder);
                                          });
                                        },
                                        {loop});
  server_->HandleMessage<GetChanges>(
      kGetChanges, kReadRight,
      [with](const GetChanges& request, const Responder& responder) {
        with(request.model, responder, [&](ServedModel& model) {
          model.engine.cache_upkeep().GetChangesFor(request, [responder](const Result<ChangesPtr>& changes) {
            responder.Finish(UnlessOutOfMemory([&]() -> Result<Bytes> {
              SHEAF_TRY(changes.status());
              return Encode(*changes ? ChangesReply{**changes} : ChangesReply());
            }));
          });
        });
      },
      {loop});
  server_->HandleMessage<GetOwnHotList>(
      kGetOwnHotList, kRouterRight,
      [with](const GetOwnHotList& request, const Responder& responder) {
        with(request.model, responder, [&](ServedModel& model) {
          responder.Reply(model.engine.cache_upkeep().steady_list()->First(GetOwnHotList::kMostIds));
        });
      },
      {loop});
}

Status Router::WaitUntilConnected(Duration timeout) {
  const Time deadline = Now() + timeout;
  Status status = engine_.WaitUntilReady(timeout);
  loop_.Call([this] { UpdateLease(); });
  models_->ForEach([&](ServedModel& model) {
    if (status.ok() && model.serial != kDefaultModel) status = model.engine.WaitUntilReady(deadline - Now());
  });
  return status;
}

void Router::FillCache(const std::string& own_name) {
  HotListService::FirstFills fills{.own_name = own_name, .until = Now() + kLongestFirstFills};
  models_->ForEach([&](ServedModel& model) { model.hot_lists.FillCacheLikeAnotherRouter(fills, security_); });
}

std::vector<std::shared_ptr<const View>> Router::Views() {
  std::vector<std::shared_ptr<const View>> views;
  models_->ForEach([&](ServedModel& model) { views.push_back(model.engine.directory().view()); });
  std::erase(views, nullptr);
  return views;
}

void Router::List(Time wanted_by, OnListed done) {
  const Time now = Now();
  if (engine_.currency().Vouches(lease_, now) && !models_->has_left_out_a_model())
    return done(Views(), /*in_doubt=*/false);
  loop_.Post(std::bind_front(&Router::ListOnceConfirmed, this, now,
                             std::min(wanted_by, now + kLongestWaitForModel), std::move(done)));
}

void Router::ListOnceConfirmed(Time asked_at, Time until, OnListed done) {
  bool is_confirmed = true;
  const auto check = [&](ServedModel& model) {
    Directory& directory = model.engine.directory();
    if (directory.currency().IsConfirmedSince(asked_at, Now())) return;
    is_confirmed = false;
    directory.Refresh();
  };
  check(models_->default_model());  // first, since its view says which others there are
  UpdateLease();
  models_->ForEach(check);
  if (is_confirmed || Now() >= until) return done(Views(), !is_confirmed || !ServesEveryModel());
  loop_.After(kListRetryInterval,
              std::bind_front(&Router::ListOnceConfirmed, this, asked_at, until, std::move(done)));
}

void Router::OnCall(Bytes payload, const Responder& responder) {
  if (payload.empty()) return responder.Send({});
  const Result<ShardCall> call = ShardCall::Parse(payload);
  if (!call.ok()) return responder.Fail(call.status());
  const ShardCallHeader& header = call->header;
  if (header.number == 0 || header.version.empty())
    return responder.Fail({Code::kInvalidArgument, "the call names no version"});
  if (models_->With(header.model,
                    [&](ServedModel& model) { Relay(model, *call, std::move(payload), responder); }))
    return;
  engine_.directory().Refresh();
  // One that reaches no node may have missed a restore.
  const bool is_gone = models_->WasDropped(header.model) && !engine_.currency().IsCutOff(Now());
  responder.Fail(is_gone ? RemovedError(header.number) : UnservedModelError());
}

// An engine knows only its own model's versions, so a call that names the wrong model gets nothing.
void Router::Relay(ServedModel& model, const ShardCall& call, Bytes payload, const Responder& responder) {
  const ShardCallHeader& header = call.header;
  if (const Status allowed = responder.models().Check(model.name); !allowed.ok())
    return responder.Fail(allowed);
  const bool vouches = model.Vouches(lease_, Now());
  model.clients.Note(header, responder.connection_id());
  if (call.IsSuperseded(model.news.required()))
    return responder.Send(model.news.SendBack(call, model.news.newest()));

  PendingLookup lookup = RelayedLookup(call, Now() - responder.waited());
  lookup.doubted_at = &security_.identity().doubted_at();
  lookup.caller = responder.connection_id();
  if (header.is_a_read()) model.reads.Note();
  ++model.engine.open_calls();
  auto memory = std::make_shared<RelayMemory>();
  lookup.memory = memory.get();
  Submit(model, vouches, std::move(lookup),
         [this, &model, payload = std::move(payload), memory = std::move(memory),
          responder](const Answer& answer) {
           --model.engine.open_calls();
           if (answer.status().code() == Code::kOverloaded) security_.identity().NoteOverload();
           Result<Bytes> reply = UnlessOutOfMemory([&] { return ReplyTo(model, payload, answer); });
           responder.Finish(std::move(reply));
         });
}

void Router::Lookup(const Request& request, uint64_t exact_version, AnswerCallback done,
                    const std::string& model, AnswerMemory* memory) {
  PendingLookup lookup(request, Now(), nullptr);
  lookup.memory = memory;
  lookup.exact.number = exact_version;
  lookup.if_current = exact_version == 0;
  lookup.names_model = true;
  lookup.doubted_at = &security_.identity().doubted_at();
  const uint64_t wanted = std::max(request.min_version, exact_version);
  // Another wait in vain would leave the caller no time for another router.
  if (const uint64_t missed = missed_; wanted >= missed && MayHaveMissed(missed)) {
    engine_.directory().Seek();
    return done(*FailedAnswer(NotHeardOf(wanted)));
  }
  auto answered = [this, wanted, done = std::move(done)](const Answer& answer) {
    answer.status().ok() ? done(answer) : done(*FailedAnswer(Soften(answer.status(), wanted)));
  };
  Dispatch({std::move(lookup), model, std::move(answered)});
}

// gRPC tries another router only after kUnavailable.
Status Router::Soften(const Status& failure, uint64_t wanted) {
  const bool denies_name = failure.code() == Code::kNotFound || failure.code() == Code::kUnknownTable;
  if ((denies_name || failure.code() == Code::kVersionUnavailable || failure.code() == Code::kUnavailable) &&
      MayHaveMissed(wanted)) {
    missed_ = wanted;
    return NotHeardOf(wanted);
  }
  if (denies_name && HasNoLeader() && security_.identity().health() == Health::kInDoubt)
    return Error(Code::kUnavailable, "the router's nodes are cut off, and by their word ", failure.message());
  return failure;
}

bool Router::HasNoLeader() const {
  return led_at_.load() < Now() - (kBeatsToLoseLeader * kHeartbeatInterval);
}

bool Router::MayHaveMissed(uint64_t version) const {
  if (version == 0 || !HasNoLeader()) return false;
  const std::shared_ptr<const View> view = engine_.directory().view();
  return view && version > view->published;
}

void Router::Dispatch(NamedLookup named) {
  const auto submit = [&](ServedModel& model) {
    model.reads.Note();
    Submit(model, model.Vouches(lease_, Now()), std::move(named.lookup), std::move(named.done));
  };
  if (models_->With(named.model, submit)) return;
  Directory& directory = engine_.directory();
  const Time now = Now();
  // Before the view is taken, which is then at least as new.
  const bool is_informed = engine_.currency().Vouches(lease_, now) ||
                           engine_.currency().IsConfirmedSince(named.lookup.arrived, now);
  const std::shared_ptr<const View> view = directory.view();
  if (view && !view->cluster.empty() && !view->models.contains(named.model) && !lease_.is_stale()) {
    if (is_informed) return named.done(*FailedAnswer(NoSuchModel(named.model)));
    if (now < std::min(named.lookup.deadline, named.lookup.arrived + kLongestWaitForModel)) {
      directory.Refresh();
      const std::lock_guard lock(unknown_mutex_);
      return of_unknown_models_.push_back(std::move(named));
    }
  }
  named.done(*FailedAnswer({Code::kUnavailable, "the router has yet to learn of that model"}));
}

std::vector<Router::NamedLookup> Router::TakeThoseOfUnknownModels() {
  const std::lock_guard lock(unknown_mutex_);
  return std::exchange(of_unknown_models_, {});
}

void Router::Submit(ServedModel& model, bool vouches, PendingLookup lookup, AnswerCallback done) {
  if (const Status admitted = Currency::Admit(lease_, vouches, lookup); !admitted.ok())
    return done(*FailedAnswer(admitted));
  model.asked_ids.Add(lookup.request.ids.size());
  lookup.done = [this, start = lookup.arrived, done = std::move(done)](const AnswerPtr& answer) {
    done(*answer);
    metrics_.Record(*answer, Now() - start);
  };
  model.engine.Submit(std::move(lookup));
}

RouterState Router::UpdateLease() {
  const RouterState state = models_->Follow();
  uint64_t known = UINT64_MAX;
  for (const auto& view : Views()) known = std::min(known, std::max(view->published, view->mark()));
  lease_.Update(state, known, Now());
  metrics_.SetVersion(state.version);
  return state;
}

void Router::UpdateHealth() {
  UpdateLease();
  UpdateArrival();
  const Time now = Now();
  const Directory& directory = engine_.directory();
  const Health word = engine_.currency().HealthOf(lease_, now);
  if (word == Health::kInDoubt) security_.identity().doubted_at() = now;
  Health health = engine_.IsOverloaded(now) ? Health::kOverloaded : Health::kServing;
  if (word == Health::kCutOff) health = word;
  if (!directory.view()) health = Health::kBehind;
  security_.identity().SetHealth(health);
  if (const std::shared_ptr<const View> view = directory.view()) callers_->SetLimits(view->caller_limits);
  for (NamedLookup& named : TakeThoseOfUnknownModels()) Dispatch(std::move(named));
  loop_.After(kHealthInterval, [this] { UpdateHealth(); });
}

void Router::AwaitArrival(Reachability& reachability) {
  reachability.Route(*server_);
  arriving_ = &reachability;
}

void Router::UpdateArrival() {
  Reachability* const reachability = arriving_;
  const std::shared_ptr<const View> view = engine_.directory().view();
  if (reachability == nullptr || self_.name.empty() || !view) return;
  reachability->SetPeers(view->routers);
  const bool is_listed = std::ranges::count(view->routers, self_.address, &NodeInfo::address) > 0;
  // With no leader to list it, the router is still of use to gRPC callers.
  if (!is_listed && led_at_.load() != kNever && !HasNoLeader()) {
    found_by_clients_at_ = kNever;
  } else if (found_by_clients_at_.load() == kNever) {
    found_by_clients_at_ = Now() + (is_listed && view->published > 0 ? kMoveReachesReaders : 0s);
  }
  if (CheckArrived().ok()) arriving_ = nullptr;
}

Status Router::CheckArrived() {
  const Reachability* const reachability = arriving_;
  if (reachability == nullptr) return {};
  SHEAF_TRY(reachability->Check());
  if (Now() < found_by_clients_at_.load())
    return {Code::kUnavailable, "a controller has yet to record its address, or clients to hear of it"};
  if (ServesEveryModel()) return {};
  return {Code::kUnavailable, "it does not serve every model yet"};
}

bool Router::ServesEveryModel() {
  const std::shared_ptr<const View> view = engine_.directory().view();
  return view && Views().size() > view->models.size();
}

Status Router::Readiness() {
  const Directory& directory = engine_.directory();
  SHEAF_TRY(directory.outage());
  if (!directory.view()) return {Code::kUnavailable, "no shard node has answered yet"};
  SHEAF_TRY(engine_.currency().CheckContact(lease_, Now()));
  return CheckArrived();
}

void Router::Announce(NodeInfo self, std::vector<std::string> controllers) {
  loop_.Call([&] {
    self_ = std::move(self);
    controllers_ = configured_controllers_ = std::move(controllers);
    if (!controllers_.empty()) led_at_ = Now();
    Beat();
  });
}

void Router::Beat() {
  const RouterState state = UpdateLease();
  models_->ShareCache();
  models_->PassOnHotLists();
  RouterHeartbeat heartbeat = metrics_.Summarise(state.version, Now());
  heartbeat.level = kHighestLevel;
  heartbeat.router = self_;
  heartbeat.filled = state.filled;
  heartbeat.revision = state.revision;
  heartbeat.process = process_;
  heartbeat.usable_memory = UsableMemory();
  models_->ForEach([&](ServedModel& model) {
    heartbeat.clients = std::max(heartbeat.clients, model.clients.count());
    if (model.serial != kDefaultModel && model.reads.InLastMinute(Now()))
      heartbeat.read_models.insert(model.serial);
  });
  heartbeat.vitals = TakeVitals(security_);
  const Payload payload = Encode(heartbeat);
  const Time sent = Now();
  const Time leased_from = LeaseNow();
  if (beats_without_lease_ > 0) controllers_ = security_.resolver()->FindServers(configured_controllers_);
  beats_without_lease_ = std::min(beats_without_lease_ + 1, kBeatsToLoseLeader);
  for (const std::string& controller :
       WithoutRepeats(WithoutRepeats(controllers_, named_controllers_), noticed_leader_)) {
    rpc_.Call(controller, kRouterHeartbeat, payload, kHeartbeatInterval,
              [this, sent, leased_from](const Result<Bytes>& bytes) {
                const Result<RouterHeartbeatReply> reply =
                    bytes.ok() ? Decode<RouterHeartbeatReply>(*bytes) : bytes.status();
                if (!reply.ok()) return;
                if (!reply->controllers.empty()) named_controllers_ = reply->controllers;
                security_.identity().SetSkipped(reply->skipped);
                if (!reply->lease) return;
                beats_without_lease_ = 0;
                led_at_ = sent;
                if (const std::optional<Duration> age = reply->youngest_peer) peer_started_at_ = sent - *age;
                missed_ = 0;
                lease_.OnTerms(leased_from, *reply->lease);
                UpdateLease();
                // The one node that it polls may be behind too.
                if (!lease_.Holds(sent))
                  models_->ForEach([](ServedModel& model) { model.engine.directory().Refresh(); });
              });
  }
  loop_.After(kHeartbeatInterval, [this] { Beat(); });
}

}  // namespace sheaf
