// All that a Directory has of the world: a clock, a thread and calls. A simulation brings its own.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "net/rpc_client.h"

namespace sheaf {

// Each method is as its namesake in EventLoop, RpcClient or Resolver.
class DirectoryIo {
 public:
  static std::unique_ptr<DirectoryIo> On(std::unique_ptr<EventLoop> loop);
  virtual ~DirectoryIo() = default;

  // Once, before any call is made.
  virtual void Open(const Security& security, RpcOptions options) = 0;
  virtual void Stop() = 0;

  virtual Time now() const = 0;
  virtual uint64_t Seed() = 0;
  virtual void Post(EventLoop::Task task) = 0;
  // As EventLoop::Call().
  virtual void Run(const EventLoop::Task& task) = 0;
  virtual EventLoop::Timer After(Duration delay, EventLoop::Task task) = 0;
  virtual void Cancel(EventLoop::Timer timer) = 0;
  // Not on its thread. It may return early.
  virtual void Wait(std::condition_variable& changed, std::unique_lock<std::mutex>& lock, Time until) = 0;

  virtual void Call(const std::string& address, uint16_t type, Payload payload, Duration timeout,
                    RpcClient::Callback done) = 0;
  virtual std::vector<std::string> SlowPeers() const = 0;
  virtual std::vector<std::string> FindServers(const std::vector<std::string>& configured) = 0;
};

}  // namespace sheaf
