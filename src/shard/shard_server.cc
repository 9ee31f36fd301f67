#include "shard/shard_server.h"

#include <malloc.h>

#include <future>

#include "base/lease_clock.h"
#include "base/log.h"
#include "base/thread.h"
#include "model/read_messages.h"
#include "net/callers.h"
#include "net/resolver.h"
#include "protocol/leader_notice.h"
#include "protocol/scan_messages.h"
#include "protocol/write_messages.h"
#include "shard/serve_call.h"

namespace sheaf {
namespace {

// 1.4% of a core that another thread wants whole. More holds up reads where many nodes share a core, and the
// idle class starves (journal/loading-priority.md).
constexpr int kLoadingNiceness = 19;
// Every commit waits for a catalog's write. This is the least at which a short turn ranks behind a usual one.
constexpr int kCatalogNiceness = 10;

// Rows travel on connections of their own, so that they never delay a heartbeat or a ping.
bool CarriesRows(uint16_t type) {
  return type == kWriteRows || type == kFinishUpload || type == kScanCopy || type == kScanTable ||
         type == kReplayUpload || type == kDiffCopies;
}

bool ListsIds(uint16_t type) { return type == kScanTable || type == kGetErasures; }

// How WriteRows, FinishUpload, ScanTable and GetErasures begin.
struct Subject {
  Uid draft_or_version;
  SHEAF_FIELDS(draft_or_version)
};

// A malformed request passes, and is refused where it is decoded.
Status CheckModel(uint16_t type, const Bytes& request, const ModelScope& scope, const ModelIndex& models) {
  if (type == kGetView) {
    Result<GetViewRequest> asked = Decode<GetViewRequest>(request);
    if (asked.ok() && asked->only_covered && !asked->base) asked->lists_models = false;
    return asked.ok() ? asked->CheckScope(scope) : Status();
  }
  if (type == kDiffCopies) {
    SHEAF_ASSIGN(const DiffCopies asked, Decode<DiffCopies>(request));
    SHEAF_TRY(models.Admit(asked.from, scope));
    return models.Admit(asked.to, scope);
  }
  if (type == kScanTable) {
    const Result<ScanTable> scan = Decode<ScanTable>(request);
    const Status admitted = scan.ok() && !scan->base.empty() ? models.Admit(scan->base, scope) : Status();
    if (admitted.code() == Code::kVersionUnavailable) return {Code::kNotFound, admitted.message()};
    SHEAF_TRY(admitted);
  }
  if (type != kWriteRows && type != kFinishUpload && !ListsIds(type)) return {};
  const Result<Subject> subject = Decode<Subject>(request);
  Status admitted = subject.ok() ? models.Admit(subject->draft_or_version, scope) : Status();
  if (admitted.code() != Code::kVersionUnavailable) return admitted;
  // A draft that the catalog lacks takes no rows, and the agent says why.
  return ListsIds(type) ? Status(Code::kNotFound, admitted.message()) : Status();
}

Result<Bytes> WithOnlyCovered(const ModelScope& scope, const Result<Bytes>& answer) {
  SHEAF_TRY(answer.status());
  SHEAF_ASSIGN(GetViewReply reply, Decode<GetViewReply>(*answer));
  if (reply.view)
    std::erase_if(reply.view->models, [&](const auto& model) { return !scope.Covers(model.first); });
  return Encode(reply);
}

// A thread of low priority may lose its processor for long while it holds a connection's lock, so the agent
// must not wait for that. And the request's buffer is reused only if the thread that filled it also frees it.
ReplyTask ReplyOnThisThread(Bytes request, Responder responder) {
  struct Exchange {
    Bytes request;
    Responder responder;
  };
  const auto exchange =
      std::make_shared<std::optional<Exchange>>(Exchange{std::move(request), std::move(responder)});
  return [loop = EventLoop::Current(), exchange](Result<Bytes> answer) {
    loop->Post([exchange, answer = std::move(answer)] {
      if (const auto ended = std::exchange(*exchange, std::nullopt)) ended->responder.Finish(answer);
    });
  };
}

}  // namespace

Result<std::unique_ptr<ShardServer>> ShardServer::Start(const ShardSettings& settings,
                                                        const Security& security,
                                                        std::function<void()> on_halt) {
  SHEAF_ASSIGN(std::unique_ptr<Env> env, OpenDiskEnv(settings.data_dir));
  std::unique_ptr<ShardServer> server(
      new ShardServer(settings, security, std::move(env), std::move(on_halt)));
  SHEAF_TRY(server->Open(settings, security));
  return server;
}

ShardServer::ShardServer(const ShardSettings& settings, const Security& security, std::unique_ptr<Env> env,
                         std::function<void()> on_halt)
    : env_(std::move(env)),
      security_(security),
      agent_(*this, *env_, settings.node, RandomSeed()),
      control_client_(agent_loop_, security,
                      {.expected = AnyOf(Role::kShard, Role::kController),
                       .on_refusal =
                           [this](const std::string& address, const Refusal& refusal) {
                             if (refusal.kind == Refusal::Kind::kAnotherCluster)
                               agent_.OnOtherCluster(address, refusal.peer.cluster, refusal.why);
                           }}),
      repair_client_(bulk_loop_, security,
                     {.expected = AnyOf(Role::kShard), .waits_while_receiving = [] { return true; }}),
      upload_client_(bulk_loop_, security,
                     {.expected = AnyOf(Role::kShard),
                      .may_yield = [](const std::string&) { return true; },
                      .paths = std::make_shared<PathMemory>()}),
      server_(std::make_unique<Server>(agent_loop_, security)),
      on_halt_(std::move(on_halt)) {
  store_loop_.Post([] { RunInShortTurns(0); });
  while (serving_loops_.size() < settings.threads)
    serving_loops_.push_back(std::make_unique<EventLoop>("serve"));
  AddRoutes();
  if (settings.reachability != nullptr) settings.reachability->Route(*server_);
}

ShardServer::~ShardServer() { std::ignore = Stop(); }

Status ShardServer::Open(const ShardSettings& settings, const Security& security) {
  SHEAF_ASSIGN(http_, HttpEndpoint::Start(agent_loop_, settings.http_listen, {.ready = [this, security] {
                                            SHEAF_TRY(security.CheckExpiry());
                                            return agent_.Ready();
                                          }}));
  // In one turn of the agent's loop, so that no message comes before the start, and no heartbeat goes out for
  // a node that cannot listen.
  Status status;
  agent_loop_.Call([&] {
    status = server_->Listen(settings.listen);
    if (status.ok()) status = agent_.Start();
  });
  SHEAF_TRY(status);
  // This waits behind the first load, during which the node serves nothing.
  for (EventLoop* loop : {&bulk_loop_, &store_loop_}) loop->Post([] { RunInShortTurns(kLoadingNiceness); });
  catalog_loop_.Post([] { RunInShortTurns(kCatalogNiceness); });
  agent_loop_.Post([] { RunInShortTurns(0); });  // Heartbeats need their full share.
  address_ = server_->address();
  return {};
}

void ShardServer::CloseSockets() {
  http_.reset();
  server_.reset();
}

Status ShardServer::Leave() {
  constexpr Duration kLongestGoodbye = 300ms;
  CloseSockets();
  const auto told = std::make_shared<std::promise<void>>();
  agent_loop_.Post([this, told] { agent_.Leave([told] { told->set_value(); }); });
  told->get_future().wait_for(kLongestGoodbye);
  return Stop();
}

Status ShardServer::Stop() {
  if (!stopping_.exchange(true)) {
    CloseSockets();
    for (EventLoop* loop : {&agent_loop_, &bulk_loop_, &store_loop_, &catalog_loop_}) loop->Stop();
  }
  return halt_cause_;
}

void ShardServer::AddRoutes() {
  std::vector<EventLoop*> serving;
  serving.reserve(serving_loops_.size());
  for (const auto& loop : serving_loops_) serving.push_back(loop.get());

  server_->Handle(kShardCall, kReadRight | kNodeRight,
                  std::bind_front(ServeCall, std::cref(agent_.read_path())), serving);
  // A reader's connection may begin with this.
  RouteToAgent(kGetView, kAnyRight, serving);

  RouteToAgent(kWriteRows, kPublishRight | kNodeRight, {&store_loop_});
  RouteToAgent(kFinishUpload, kPublishRight | kNodeRight, {&bulk_loop_});
  RouteToAgent(kWriterPing, kPublishRight | kNodeRight, {});
  RouteToAgent(kCompareCatalogs, kNodeRight, {});
  RouteToAgent(kLeaderNotice, kControllerRight, {});
  RouteToAgent(kFindCopy, kNodeRight, {});
  RouteToAgent(kKeepCopies, kNodeRight, {});
  RouteToAgent(kListUploads, kNodeRight, {});
  RouteToAgent(kFollowDraft, kNodeRight, {});
  RouteToAgent(kConfirmCopies, kNodeRight, {});
  RouteToAgent(kTakeCensus, kNodeRight, {});
  RouteToAgent(kScanCopy, kNodeRight, {&bulk_loop_});
  RouteToAgent(kReplayUpload, kNodeRight, {&bulk_loop_});
  RouteToAgent(kScanTable, kPublishRight, {&bulk_loop_});
  RouteToAgent(kGetErasures, kPublishRight, {&bulk_loop_});
  RouteToAgent(kDiffCopies, kRouterRight, {&bulk_loop_});
  // Readers and writers may have connected before the first version, and name its identity anyway.
  server_->AllowUnfounded({kGetView, kShardCall, kCompareCatalogs, kWriteRows, kFinishUpload, kWriterPing,
                           kScanTable, kGetErasures, kDiffCopies});
}

void ShardServer::RouteToAgent(uint16_t type, Rights rights, std::vector<EventLoop*> loops) {
  const auto handler = [this, type](Bytes request, Responder responder) {
    if (ListsIds(type) && (responder.rights() & kReadRight) == 0) {
      return responder.Fail(Error(Code::kPermissionDenied, "an export or a diff needs the read right too"));
    }
    if (const Status let_in = ListsIds(type) ? responder.CheckNotBarred() : Status(); !let_in.ok())
      return responder.Fail(let_in);
    if (const Status allowed = CheckModel(type, request, responder.models(), agent_.read_path().models());
        !allowed.ok()) {
      return responder.Fail(allowed);
    }
    if (type == kWriteRows && EventLoop::Current() == &store_loop_ && agent_.inlets().TryWrite(request)) {
      return responder.Send(Encode(Empty()));
    }
    if ((type == kScanCopy || type == kReplayUpload) && EventLoop::Current() == &bulk_loop_)
      reply_pacer_.Watch(responder.connection());
    if (type == kGetView) {
      const Result<GetViewRequest> asked = Decode<GetViewRequest>(request);
      if (asked.ok()) security_.identity().NoteSeen(asked->known_cluster, asked->known_version);
      if (asked.ok() && asked->only_covered) {
        agent_loop_.Post([this, request, responder, scope = ModelScope(responder.models())] {
          agent_.Handle(kGetView, request, [responder, scope](const Result<Bytes>& answer) {
            responder.Finish(WithOnlyCovered(scope, answer));
          });
        });
        return;
      }
    }
    // Loading threads take the lock of the agent's queue, so a serving thread keeps away from it.
    if (const std::optional<Bytes> view = type == kGetView ? agent_.TryView(request) : std::nullopt) {
      return responder.Send(*view);
    }
    ReplyTask reply = CarriesRows(type) ? ReplyOnThisThread(request, std::move(responder))
                                        : std::bind_front(&Responder::Finish, std::move(responder));
    agent_loop_.Post([this, type, request = std::move(request), reply = std::move(reply)] {
      agent_.Handle(type, request, reply);
    });
  };
  server_->Handle(type, rights, handler, std::move(loops));
}

Time ShardServer::Now() const { return sheaf::Now(); }

Time ShardServer::LeaseNow() const { return sheaf::LeaseNow(); }

void ShardServer::After(Duration delay, Task task) { agent_loop_.After(delay, std::move(task)); }

void ShardServer::Run(Lane lane, Task work, Task done) {
  EventLoop& loop = lane == Lane::kStore ? store_loop_ : lane == Lane::kCatalog ? catalog_loop_ : bulk_loop_;
  loop.Post([this, work = std::move(work), done = std::move(done)]() mutable {
    if (stopping_) return;
    std::exchange(work, nullptr)();
    agent_loop_.Post(std::move(done));
  });
}

void ShardServer::Call(const std::string& address, uint16_t type, Bytes request, Duration timeout,
                       ReplyTask done) {
  if (!CarriesRows(type))
    return control_client_.Call(address, type, std::move(request), timeout, std::move(done));
  ReplyTask hand_back = [this, done = std::move(done)](Result<Bytes> reply) mutable {
    agent_loop_.Post([done = std::move(done), reply = std::move(reply)] { done(reply); });
  };
  bulk_loop_.Post(
      [this, address, type, request = std::move(request), timeout, hand_back = std::move(hand_back)] {
        (type == kScanCopy || type == kReplayUpload ? repair_client_ : upload_client_)
            .Call(address, type, request, timeout, hand_back);
      });
}

std::vector<std::string> ShardServer::FindServers(const std::vector<std::string>& configured) {
  return security_.resolver()->FindServers(configured);
}

void ShardServer::ReleaseSpareMemory() {
  // Trimming locks the serving threads' heaps too, so it must not be done at low priority.
  const Task trim = [] {
    Bytes::EmptyPool();
    malloc_trim(0);
  };
  Run(Lane::kMemory, Bytes::EmptyPool, [this, trim] { Run(Lane::kStore, Bytes::EmptyPool, trim); });
}

void ShardServer::Declare(const Uid& founding, Health health, Time lease_end) {
  if (std::exchange(founding_, founding) != founding)
    security_.identity().SetFounding(founding,
                                     founding.empty() ? std::vector<Uid>() : agent_.catalog().ancestors);
  security_.identity().SetCatalogLevel(agent_.catalog().level);
  security_.identity().SetHealth(health);
  security_.identity().SetLeaseEnd(lease_end);
  callers_->SetLimits(agent_.catalog().caller_limits);
}

void ShardServer::Note(const std::string& text) { LogInfo(text); }

void ShardServer::Warn(const std::string& text) { LogWarning(text); }

void ShardServer::Halt(const Status& cause) {
  halt_cause_ = cause;
  on_halt_();
}

}  // namespace sheaf
