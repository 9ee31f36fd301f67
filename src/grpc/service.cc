#include "grpc/service.h"

#include <google/protobuf/stubs/logging.h>

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/out_of_memory.h"
#include "grpc/standard_methods.h"
#include "lookup.pb.h"

namespace sheaf {
namespace {

void List(const View& view, v1::ListModelsResponse& response) {
  if (view.versions.empty() && view.held.empty()) return;
  v1::Model& model = *response.add_models();
  model.set_name(view.model);
  model.set_version(view.newest_number());
  if (const VersionView* newest = view.Newest())
    model.mutable_meta()->insert(newest->manifest.meta.begin(), newest->manifest.meta.end());
}

Status ListModels(const GrpcService::Backend& backend, const GrpcCall& call, const std::string& /*message*/) {
  const Time now = Now();
  const Time wanted_by = call.deadline() ? now + ((call.deadline().value_or(now) - now) / 2) : kNever;
  backend.list(wanted_by, [call, ready = backend.ready](const auto& views, bool in_doubt) {
    const Status status = views.empty() ? ready() : Status();
    v1::ListModelsResponse response;
    response.set_in_doubt(in_doubt);
    for (const std::shared_ptr<const View>& view : views) {
      if (call.caller().grant.models.Covers(view->model)) List(*view, response);
    }
    call.Post([call, status, response = std::move(response)] {
      if (status.ok()) call.Send(response);
      call.Finish(status);
    });
  });
  return {};
}

GrpcMethods MethodsOf(const GrpcService::Backend& backend, const Security& security,
                      const std::atomic<bool>& stopping) {
  GrpcMethods methods;
  methods["/sheaf.v1.Sheaf/Lookup"] = LookupMethod(backend.callers, security, backend.lookup);
  methods["/sheaf.v1.Sheaf/ListModels"] = {.serve = std::bind_front(ListModels, backend),
                                           .rights = kReadRight,
                                           .screen = std::bind_front(CheckNotBarred, backend.callers)};
  AddHealthMethods(methods, "sheaf.v1.Sheaf", backend.ready, stopping);
  AddReflectionMethods(methods);
  return methods;
}

// A new entry at the end. Those that have expired go before the vector grows.
template <class T>
std::weak_ptr<T>& NextOf(std::vector<std::weak_ptr<T>>& all) {
  if (all.size() == all.capacity()) std::erase_if(all, [](const auto& weak) { return weak.expired(); });
  return all.emplace_back();
}

void WaitWhile(Duration patience, const std::function<bool()>& holds) {
  for (const Time give_up = Now() + patience; Now() < give_up && holds();) std::this_thread::sleep_for(10ms);
}

}  // namespace

GrpcService::GrpcService(const Security& security, const Backend& backend, const GrpcLimits& limits)
    : limits_(limits),
      setting_{security,
               backend.callers,
               MethodsOf(backend, security, stopping_),
               std::make_shared<MemoryBudget>(limits.memory.total),
               limits.memory.connection,
               limits.redial,
               backend.peer_started_at} {}

Result<std::unique_ptr<GrpcService>> GrpcService::Start(const std::string& address, const Security& security,
                                                        int threads, const Backend& backend,
                                                        const GrpcLimits& limits) {
  // Protobuf would write to standard error, which may block, about each request that it cannot parse.
  static const google::protobuf::LogSilencer kSilencer;
  std::unique_ptr<GrpcService> service(new GrpcService(security, backend, limits));
  while (std::ssize(service->workers_) < threads) {
    SHEAF_ASSIGN(std::unique_ptr<EventLoop> loop, EventLoop::Start("grpc"));
    service->workers_.push_back({.loop = std::move(loop)});
  }
  SHEAF_ASSIGN(service->handshakes_, EventLoop::Start("grpc-handshakes"));
  auto listener =
      Listener::Open(*service->handshakes_, address, std::bind_front(&GrpcService::OnAccept, service.get()));
  if (!listener.ok()) return listener.status().Within("grpc_listen");
  service->listener_ = *std::move(listener);
  return service;
}

GrpcService::~GrpcService() {
  listener_.reset();
  if (handshakes_) FinishHandshakes();
  stopping_ = true;
  ForEachConnection(&GrpcConnection::GiveNotice);
  WaitWhileAny(limits_.notice, [](const GrpcConnection&) { return true; });
  ForEachConnection(&GrpcConnection::Drain);
  WaitWhileAny(limits_.last_calls, &GrpcConnection::is_busy);
  ForEachConnection(&GrpcConnection::Close);
  for (Worker& worker : workers_) worker.loop->Stop();
}

void GrpcService::OnAccept(Fd socket) {
  const Status accepted = UnlessOutOfMemory([&]() -> Status {
    SHEAF_ASSIGN(NextOf(arrivals_), GrpcArrival::Accept(*handshakes_, std::move(socket), setting_,
                                                        std::bind_front(&GrpcService::OnOpen, this)));
    return {};
  });
  if (!accepted.ok()) LogWarning("cannot accept a gRPC caller: ", accepted);
}

void GrpcService::OnOpen(GrpcPipe pipe, std::string first_bytes) {
  Worker& worker = workers_[opened_++ % workers_.size()];
  worker.loop->Post([this, &worker, pipe = std::make_shared<GrpcPipe>(std::move(pipe)),
                     first_bytes = std::move(first_bytes)] {
    const Status accepted = UnlessOutOfMemory([&]() -> Status {
      SHEAF_ASSIGN(NextOf(worker.connections),
                   GrpcConnection::Start(worker.loop, std::move(*pipe), first_bytes, setting_));
      return {};
    });
    if (!accepted.ok()) LogWarning("cannot accept a gRPC caller: ", accepted);
  });
}

// A caller may already have sent calls behind its last part of the handshake.
void GrpcService::FinishHandshakes() {
  WaitWhile(limits_.notice, [this] {
    bool any = false;
    handshakes_->Call([&] { any = !std::ranges::all_of(arrivals_, &std::weak_ptr<GrpcArrival>::expired); });
    return any;
  });
  handshakes_.reset();
}

void GrpcService::ForEachConnection(const std::function<void(GrpcConnection&)>& action) {
  for (Worker& worker : workers_) {
    worker.loop->Call([&] {
      for (const std::weak_ptr<GrpcConnection>& weak : worker.connections) {
        if (const std::shared_ptr<GrpcConnection> connection = weak.lock()) action(*connection);
      }
    });
  }
}

void GrpcService::WaitWhileAny(Duration patience, const std::function<bool(const GrpcConnection&)>& holds) {
  WaitWhile(patience, [&] {
    bool any = false;
    ForEachConnection([&](const GrpcConnection& connection) { any = any || holds(connection); });
    return any;
  });
}

}  // namespace sheaf
