#include "view_sim/network.h"

namespace sheaf::view_sim {

const Server* Network::At(const std::string& address) const {
  const auto found = listeners.find(address);
  return found != listeners.end() && found->second->life->alive ? found->second : nullptr;
}

bool Network::IsCut(const std::string& machine, const std::string& other) const {
  return cuts.contains({machine, other}) || cuts.contains({other, machine});
}

bool Network::Reaches(const std::string& machine, const Server& server) const {
  return server.life->alive && server.life->paused_until <= simulator.now() &&
         !server.has_foreign_certificate && !IsCut(machine, server.name);
}

std::vector<std::string> Network::Resolve(const std::vector<std::string>& configured) const {
  std::vector<std::string> addresses;
  for (const std::string& each : configured) {
    const auto name = names.find(each);
    std::ranges::copy(name != names.end() ? name->second : std::vector{each}, std::back_inserter(addresses));
  }
  return addresses;
}

SimulatedIo::SimulatedIo(Network& network, std::string machine, sim::LifeHandle life,
                         std::function<void(Health)> on_answer)
    : network_(network),
      simulator_(network.simulator),
      machine_(std::move(machine)),
      life_(std::move(life)),
      on_answer_(std::move(on_answer)) {}

void SimulatedIo::Open(const Security& security, RpcOptions options) {
  identity_ = &security.identity();
  options_ = std::move(options);
}

EventLoop::Timer SimulatedIo::After(Duration delay, EventLoop::Task task) {
  const EventLoop::Timer timer = *timers_.emplace(now() + delay, ++made_).first;
  simulator_.After(life_, delay, [this, timer, task = std::move(task)] {
    if (timers_.erase(timer) > 0) task();
  });
  return timer;
}

void SimulatedIo::Wait(std::condition_variable& /*changed*/, std::unique_lock<std::mutex>& lock, Time until) {
  lock.unlock();
  simulator_.RunFor(std::min<Duration>(until - now(), 5ms));
  SHEAF_CHECK(simulator_.failure().empty());  // or its clock would stand
  lock.lock();
}

void SimulatedIo::Call(const std::string& address, uint16_t type, Payload payload, Duration timeout,
                       RpcClient::Callback done) {
  SHEAF_CHECK(type == kGetView);
  const uint64_t id = ++made_;
  const auto time_out = [this, id] {
    Finish(id, Status(Code::kDeadlineExceeded, "it did not answer in time"));
  };
  calls_[id] = {address, *Decode<GetViewRequest>(payload.bytes), std::move(done), After(timeout, time_out)};
  After(Latency(), [this, id] { Arrive(id); });
}

void SimulatedIo::Arrive(uint64_t id) {
  if (!calls_.contains(id)) return;
  const Server* server = network_.At(calls_[id].address);
  if (server == nullptr) return Finish(id, Status(Code::kUnavailable, "connection refused"));
  if (network_.IsCut(machine_, server->name)) return;
  if (server->life->paused_until <= now()) return Serve(id, *server);
  After(100ms, [this, id] { Arrive(id); });
}

// Each call brings its own hello, which says what that of a lasting connection would have.
void SimulatedIo::Serve(uint64_t id, const Server& server) {
  if (server.has_foreign_certificate)
    return Finish(id, Status(Code::kPermissionDenied, "an unknown authority"));
  Hello hello = server.Greeting();
  const Health health = server.health();
  hello.in_doubt = MayBeStale(health);
  const Result<GetViewReply> reply = server.Answer(calls_[id].request);
  After(Latency(), [=, this] {
    if (!calls_.contains(id)) return;
    const std::string address = calls_[id].address;
    if (const std::optional<Refusal> refusal = CheckHello(identity_->hello(), hello)) {
      options_.on_refusal(address, *refusal);
      return Finish(id, Status(Code::kUnavailable, refusal->why));
    }
    options_.on_hello(address, hello);
    if (!reply.ok()) return Finish(id, reply.status());
    options_.on_health(address, health);
    Finish(id, Encode(*reply));
    on_answer_(health);
  });
}

void SimulatedIo::Finish(uint64_t id, Result<Bytes> reply) {
  const auto call = calls_.extract(id);
  Cancel(call.mapped().timer);
  call.mapped().done(std::move(reply));
}

std::vector<std::string> SimulatedIo::SlowPeers() const {
  std::vector<std::string> addresses;
  for (const auto& [id, call] : calls_) {
    const Server* server = network_.At(call.address);
    if (server != nullptr && !network_.IsCut(machine_, server->name)) addresses.push_back(call.address);
  }
  return addresses;
}

}  // namespace sheaf::view_sim
