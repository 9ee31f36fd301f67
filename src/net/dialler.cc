#include "net/dialler.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/status.h"

namespace sheaf {
namespace {

// For an address to connect before the next is tried too, and for a look-up before the last one's result is.
constexpr Duration kPatience = 100ms;

}  // namespace

Result<std::shared_ptr<Dialler>> Dialler::Start(EventLoop& loop, const std::shared_ptr<Resolver>& resolver,
                                                const std::string& address, Done done) {
  const Result<SocketAddress> numeric = SocketAddress::Parse(address);
  if (numeric.ok()) return Start(loop, {*numeric}, std::move(done));
  if (numeric.status().code() == Code::kInvalidArgument) return numeric.status();

  std::shared_ptr<Dialler> dialler(new Dialler(loop, std::move(done)));
  dialler->resolver_ = resolver;
  dialler->name_ = address;
  SHEAF_ASSIGN(dialler->resolving_, resolver->Refresh(address));
  SHEAF_TRY(loop.Watch(dialler->resolving_->get(), EPOLLIN, dialler));
  dialler->WaitBriefly();
  return dialler;
}

Result<std::shared_ptr<Dialler>> Dialler::Start(EventLoop& loop, SocketAddresses addresses, Done done) {
  std::shared_ptr<Dialler> dialler(new Dialler(loop, std::move(done)));
  dialler->untried_ = std::move(addresses);
  dialler->TryNext();
  if (dialler->attempts_.empty()) return dialler->failure_;
  return dialler;
}

void Dialler::WaitBriefly() {
  loop_.Cancel(timer_);
  timer_ = loop_.After(kPatience, [self = shared_from_this()] { self->OnPatienceOver(); });
}

void Dialler::OnPatienceOver() {
  if (!resolving_) return TryNext();
  if (resolver_->Latest(name_).ok()) UseLatestAddresses();
}

void Dialler::UseLatestAddresses() {
  StopResolving();
  Result<SocketAddresses> found = resolver_->Latest(name_);
  if (!found.ok()) return Finish(found.status());
  untried_ = *std::move(found);
  TryNext();
  FailIfHopeless();
}

void Dialler::TryNext() {
  while (!untried_.empty()) {
    const SocketAddress address = untried_.front();
    untried_.erase(untried_.begin());
    Result<Fd> socket = StartConnecting(address);
    failure_ = socket.ok() ? loop_.Watch(socket->get(), EPOLLOUT, shared_from_this()) : socket.status();
    if (!failure_.ok()) continue;
    attempts_.push_back({address, *std::move(socket)});
    if (!untried_.empty()) WaitBriefly();
    return;
  }
}

// An event does not say which descriptor it is for, so this asks each one.
void Dialler::OnEvents(uint32_t /*events*/) {
  if (eventfd_t count = 0; resolving_) {
    if (eventfd_read(resolving_->get(), &count) == 0) UseLatestAddresses();
    return;
  }
  for (auto attempt = attempts_.begin(); attempt != attempts_.end(); ++attempt) {
    const Result<bool> connected = IsConnected(attempt->socket);
    if (connected.ok() && !*connected) continue;
    loop_.Unwatch(attempt->socket.get());
    Fd socket = std::move(attempt->socket);
    attempts_.erase(attempt);
    if (connected.ok()) return Finish(std::move(socket));
    failure_ = connected.status();
    TryNext();
    return FailIfHopeless();
  }
}

void Dialler::FailIfHopeless() {
  if (attempts_.empty()) Finish(failure_);
}

void Dialler::Finish(Result<Fd> socket) {
  for (const Attempt& attempt : attempts_) untried_.push_back(attempt.address);
  const Done done = std::move(done_);
  Cancel();
  done(std::move(socket), std::move(untried_));
}

void Dialler::StopResolving() {
  if (resolving_) loop_.Unwatch(std::exchange(resolving_, nullptr)->get());
}

void Dialler::Cancel() {
  const std::shared_ptr<Dialler> self = shared_from_this();  // the loop may hold the last reference
  loop_.Cancel(timer_);
  StopResolving();
  for (const Attempt& attempt : std::exchange(attempts_, {})) loop_.Unwatch(attempt.socket.get());
  done_ = nullptr;
}

}  // namespace sheaf
