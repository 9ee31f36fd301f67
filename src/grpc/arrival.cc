#include "grpc/arrival.h"

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr Duration kHandshakeTimeout = 30s;

}  // namespace

Result<std::weak_ptr<GrpcArrival>> GrpcArrival::Accept(EventLoop& loop, Fd socket, const GrpcSetting& setting,
                                                       OnOpen on_open) {
  SHEAF_ASSIGN(GrpcPipe pipe, GrpcPipe::Accept(std::move(socket), setting.security));
  const std::shared_ptr<GrpcArrival> arrival(
      new GrpcArrival(loop, std::move(pipe), setting, std::move(on_open)));
  ConnectionQuota::OfProcess().Await(arrival->place_, arrival->pipe_.socket());
  arrival->timer_ = loop.After(kHandshakeTimeout, [weak = std::weak_ptr(arrival)] {
    if (const auto late = weak.lock()) late->Close();
  });
  SHEAF_TRY(loop.Watch(arrival->pipe_.socket().get(), EPOLLIN, arrival));
  return std::weak_ptr(arrival);
}

void GrpcArrival::Close() {
  if (pipe_.socket().valid()) Leave();
}

void GrpcArrival::OnEvents(uint32_t /*events*/) {
  const std::shared_ptr<GrpcArrival> self = shared_from_this();  // the loop may hold the last reference
  const Status advanced = UnlessOutOfMemory([this] { return Advance(); });
  setting_.NoteDropped(/*holder=*/"", host_, advanced);
  if (!advanced.ok()) Close();
}

Status GrpcArrival::Advance() {
  SHEAF_TRY(pipe_.Flush());
  SHEAF_TRY(pipe_.Receive([this](std::string_view bytes) {
    first_bytes_ += bytes;
    return Status();
  }));
  if (open()) {
    on_open_(Leave(), first_bytes_);
  } else {
    loop_.ChangeEvents(pipe_.socket().get(), pipe_.has_unsent() ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
  }
  return {};
}

GrpcPipe GrpcArrival::Leave() {
  loop_.Cancel(timer_);
  loop_.Unwatch(pipe_.socket().get());
  place_.Release();
  return std::move(pipe_);
}

}  // namespace sheaf
