// From "host:port" to a connected socket, without blocking the loop.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/event_loop.h"
#include "net/resolver.h"
#include "net/socket.h"

namespace sheaf {

// It tries every address of a name, in order. One that is silent gets a short start on the next, and the
// first to connect wins. Used on its loop only, which keeps it until it has ended.
class Dialler final : public EventLoop::Watcher, public std::enable_shared_from_this<Dialler> {
 public:
  // `others` are the addresses that have neither failed nor won.
  using Done = std::function<void(Result<Fd> socket, SocketAddresses others)>;

  // `done` runs once, never inside these, and not at all if they fail or after Cancel().
  static Result<std::shared_ptr<Dialler>> Start(EventLoop& loop, const std::shared_ptr<Resolver>& resolver,
                                                const std::string& address, Done done);
  static Result<std::shared_ptr<Dialler>> Start(EventLoop& loop, SocketAddresses addresses, Done done);
  void Cancel();

 private:
  struct Attempt {
    SocketAddress address;
    Fd socket;
  };

  Dialler(EventLoop& loop, Done done) : loop_(loop), done_(std::move(done)) {}

  void OnEvents(uint32_t events) override;
  void OnPatienceOver();
  void UseLatestAddresses();
  void TryNext();
  void WaitBriefly();
  void StopResolving();
  void FailIfHopeless();
  void Finish(Result<Fd> socket);

  EventLoop& loop_;
  Done done_;
  std::shared_ptr<Resolver> resolver_;
  std::string name_;
  std::shared_ptr<const Fd> resolving_;
  SocketAddresses untried_;
  std::vector<Attempt> attempts_;
  Status failure_;  // the last
  EventLoop::Timer timer_;
};

}  // namespace sheaf
