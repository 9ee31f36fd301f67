// Who listens where, who is cut off from whom, and a Directory's calls over that.
#pragma once

#include <map>
#include <set>

#include "model/read_messages.h"
#include "sim/simulator.h"
#include "view/directory_io.h"

namespace sheaf::view_sim {

inline constexpr const char* kModel = "ctr";

// A process. Its machine keeps its name through restarts and moves.
class Server {
 public:
  virtual ~Server() = default;
  virtual Hello Greeting() const = 0;
  virtual Health health() const = 0;
  virtual uint64_t version() const = 0;  // the newest that it has
  virtual Result<GetViewReply> Answer(const GetViewRequest& request) const = 0;
  // Whether it can give the rows of any shard, as a router that is served can.
  virtual bool Relays() const { return false; }

  std::string name;
  std::string address;
  sim::LifeHandle life;
  bool has_foreign_certificate = false;
};

class Network {
 public:
  explicit Network(sim::Simulator& of_run) : simulator(of_run) {}

  std::string NewAddress() { return Cat("10.0.0.", ++addresses_, ":1"); }
  // Null if nothing listens there.
  const Server* At(const std::string& address) const;
  bool IsCut(const std::string& machine, const std::string& other) const;
  // Whether it would answer that machine now.
  bool Reaches(const std::string& machine, const Server& server) const;
  // What configured addresses stand for.
  std::vector<std::string> Resolve(const std::vector<std::string>& configured) const;

  sim::Simulator& simulator;
  std::map<std::string, const Server*> listeners;
  std::map<std::string, std::vector<std::string>> names;
  std::set<std::pair<std::string, std::string>> cuts;  // of machines; their packets vanish

 private:
  int addresses_ = 0;
};

// Only the run itself may wait, and the simulation goes on meanwhile.
class SimulatedIo final : public DirectoryIo {
 public:
  // `on_answer` runs after the directory has had a server's answer.
  SimulatedIo(Network& network, std::string machine, sim::LifeHandle life,
              std::function<void(Health)> on_answer);

  void Open(const Security& security, RpcOptions options) override;
  void Stop() override { life_->alive = false; }
  Time now() const override { return simulator_.now(); }
  uint64_t Seed() override { return simulator_.random().Next(); }
  void Post(EventLoop::Task task) override { After(0s, std::move(task)); }
  void Run(const EventLoop::Task& task) override { task(); }
  EventLoop::Timer After(Duration delay, EventLoop::Task task) override;
  void Cancel(EventLoop::Timer timer) override { timers_.erase(timer); }
  void Wait(std::condition_variable& changed, std::unique_lock<std::mutex>& lock, Time until) override;
  void Call(const std::string& address, uint16_t type, Payload payload, Duration timeout,
            RpcClient::Callback done) override;
  std::vector<std::string> SlowPeers() const override;
  std::vector<std::string> FindServers(const std::vector<std::string>& configured) override {
    return network_.Resolve(configured);
  }

 private:
  struct PendingCall {
    std::string address;
    GetViewRequest request;
    RpcClient::Callback done;
    EventLoop::Timer timer;
  };

  Duration Latency() { return simulator_.Between(100us, 3ms); }
  void Arrive(uint64_t id);
  void Serve(uint64_t id, const Server& server);
  void Finish(uint64_t id, Result<Bytes> reply);

  Network& network_;
  sim::Simulator& simulator_;
  const std::string machine_;
  const sim::LifeHandle life_;
  const std::function<void(Health)> on_answer_;
  LocalIdentity* identity_ = nullptr;
  RpcOptions options_;
  std::set<EventLoop::Timer> timers_;
  std::map<uint64_t, PendingCall> calls_;
  uint64_t made_ = 0;  // timers and calls
};

}  // namespace sheaf::view_sim
