#include "http/endpoint.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr Duration kExchangeTimeout = 10s;

}  // namespace

// One connection: read the request, write the response, then read until the caller closes. Closing with
// unread bytes would reset the connection, and could cost the caller the response.
class HttpEndpoint::Exchange : public EventLoop::Watcher, public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(HttpEndpoint& endpoint, Fd socket) : endpoint_(endpoint), socket_(std::move(socket)) {}

  void Open() {
    if (!endpoint_.loop_.Watch(socket_.get(), EPOLLIN, shared_from_this()).ok()) return;
    endpoint_.exchanges_.push_back(shared_from_this());
    timeout_ = endpoint_.loop_.After(kExchangeTimeout, [this] { Close(); });
  }

  void Close() {
    const auto self = shared_from_this();
    endpoint_.loop_.Cancel(timeout_);
    endpoint_.loop_.Unwatch(socket_.get());
    endpoint_.exchanges_.remove(self);
  }

  void OnEvents(uint32_t /*events*/) override {
    const ssize_t moved = unsent_.empty() ? Receive() : Send();
    if (moved == 0 || (moved < 0 && errno != EAGAIN && errno != EINTR)) Close();
  }

 private:
  ssize_t Receive() {
    std::array<char, 4096> chunk;
    const ssize_t received = recv(socket_.get(), chunk.data(), chunk.size(), 0);
    if (received <= 0 || response_) return received;
    request_.append(chunk.data(), received);
    response_ = RespondTo(request_, endpoint_.handlers_);
    if (response_) {
      unsent_ = *response_;
      endpoint_.loop_.ChangeEvents(socket_.get(), EPOLLOUT, *this);
    }
    return received;
  }

  ssize_t Send() {
    const ssize_t sent = send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    if (sent <= 0) return sent;
    unsent_.remove_prefix(sent);
    if (unsent_.empty()) {
      shutdown(socket_.get(), SHUT_WR);
      endpoint_.loop_.ChangeEvents(socket_.get(), EPOLLIN, *this);
    }
    return sent;
  }

  HttpEndpoint& endpoint_;
  Fd socket_;
  EventLoop::Timer timeout_;
  std::string request_;
  std::optional<std::string> response_;
  std::string_view unsent_;  // the end of response_
};

Result<std::unique_ptr<HttpEndpoint>> HttpEndpoint::Start(EventLoop& loop, const std::string& address,
                                                          HttpHandlers handlers) {
  if (address.empty()) return std::unique_ptr<HttpEndpoint>();
  std::unique_ptr<HttpEndpoint> endpoint(new HttpEndpoint(loop, std::move(handlers)));
  auto listener =
      Listener::Open(loop, address, [self = endpoint.get()](Fd socket) { self->Accept(std::move(socket)); });
  if (!listener.ok()) return listener.status().Within("http_listen");
  endpoint->listener_ = *std::move(listener);
  return endpoint;
}

HttpEndpoint::~HttpEndpoint() {
  listener_.reset();
  loop_.Call([this] {
    while (!exchanges_.empty()) exchanges_.front()->Close();
  });
}

void HttpEndpoint::Accept(Fd socket) {
  if (exchanges_.size() == kMaxConnections) exchanges_.front()->Close();
  std::make_shared<Exchange>(*this, std::move(socket))->Open();
}

}  // namespace sheaf
