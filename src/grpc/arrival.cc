#include "grpc/arrival.h"

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr Duration kHandshakeTimeout = 30s;

}  // namespace

Result<std::weak_ptr<GrpcArrival>> GrpcArrival::Accept(EventLoop& loop, Fd socket, const GrpcSetting& setting,
                                                       OnOpen on_open) {
  const std::shared_ptr<const Keys> keys = setting.security.keys();
  const std::shared_ptr<GrpcArrival> arrival(
      new GrpcArrival(loop, GrpcPipe(std::move(socket), keys), setting, std::move(on_open)));
  if (keys) {
    SHEAF_ASSIGN(arrival->handshake_,
                 setting.security.handshakes().Begin(loop, keys, HandshakeSide::kGrpcServer));
  }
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

void GrpcArrival::OnEvents(uint32_t events) {
  if (handshake_ && handshake_->IsForsaken(pipe_.socket(), events)) return Close();
  if (handshake_ && handshake_->is_away()) {
    if (!std::exchange(is_parked_, true))
      loop_.ChangeEvents(pipe_.socket().get(), Handshake::kEventsWhileAway, *this);
    return;
  }
  Advance([this] { return Receive(); });
}

Status GrpcArrival::Receive() {
  SHEAF_TRY(pipe_.Flush());
  return pipe_.Receive([this](std::string_view bytes) {
    if (!handshake_) return Keep(bytes);
    handshake_->Advance(Bytes::Copy(AsBytes(bytes)), std::bind_front(&GrpcArrival::OnStep, this));
    return Status();
  });
}

void GrpcArrival::OnStep(Handshake::Step step) {
  if (step.tls) EndHandshake();
  Advance([&] { return pipe_.OnStep(std::move(step), std::bind_front(&GrpcArrival::Keep, this)); });
}

Status GrpcArrival::Keep(std::string_view bytes) {
  first_bytes_ += bytes;
  return {};
}

void GrpcArrival::Advance(const std::function<Status()>& work) {
  const std::shared_ptr<GrpcArrival> self = shared_from_this();  // the loop may hold the last reference
  const Status advanced = UnlessOutOfMemory([&]() -> Status {
    SHEAF_TRY(work());
    if (open()) {
      on_open_(Leave(), first_bytes_);
    } else {
      is_parked_ = false;
      loop_.ChangeEvents(pipe_.socket().get(), pipe_.has_unsent() ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
    }
    return {};
  });
  setting_.NoteDropped(/*holder=*/"", host_, advanced);
  if (!advanced.ok()) Close();
}

void GrpcArrival::EndHandshake() {
  if (handshake_) std::exchange(handshake_, nullptr)->Abandon();
}

GrpcPipe GrpcArrival::Leave() {
  EndHandshake();
  loop_.Cancel(timer_);
  loop_.Unwatch(pipe_.socket().get());
  place_.Release();
  return std::move(pipe_);
}

}  // namespace sheaf
