#include "view/directory_io.h"

#include "base/random.h"
#include "net/resolver.h"

namespace sheaf {
namespace {

class LoopIo final : public DirectoryIo {
 public:
  explicit LoopIo(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

  void Open(const Security& security, RpcOptions options) override {
    resolver_ = security.resolver();
    rpc_ = std::make_unique<RpcClient>(*loop_, security, std::move(options));
  }
  void Stop() override { loop_->Stop(); }

  Time now() const override { return Now(); }
  uint64_t Seed() override { return RandomSeed(); }
  void Post(EventLoop::Task task) override { loop_->Post(std::move(task)); }
  void Run(const EventLoop::Task& task) override { loop_->Call(task); }
  EventLoop::Timer After(Duration delay, EventLoop::Task task) override {
    return loop_->After(delay, std::move(task));
  }
  void Cancel(EventLoop::Timer timer) override { loop_->Cancel(timer); }
  void Wait(std::condition_variable& changed, std::unique_lock<std::mutex>& lock, Time until) override {
    changed.wait_until(lock, until);
  }

  void Call(const std::string& address, uint16_t type, Payload payload, Duration timeout,
            RpcClient::Callback done) override {
    rpc_->Call(address, type, std::move(payload), timeout, std::move(done));
  }
  std::vector<std::string> SlowPeers() const override { return rpc_->SlowPeers(); }
  std::vector<std::string> FindServers(const std::vector<std::string>& configured) override {
    return resolver_->FindServers(configured);
  }

 private:
  const std::unique_ptr<EventLoop> loop_;
  std::shared_ptr<Resolver> resolver_;
  std::unique_ptr<RpcClient> rpc_;
};

}  // namespace

std::unique_ptr<DirectoryIo> DirectoryIo::On(std::unique_ptr<EventLoop> loop) {
  return std::make_unique<LoopIo>(std::move(loop));
}

}  // namespace sheaf
