// A routing engine of one thread. It stands in for Engine, Worker, Links and Directory, around the production
// queue, runner, path chooser and caller.
#pragma once

#include "engine/batch_runner.h"
#include "engine/lookup_queue.h"
#include "read_sim/world.h"

namespace sheaf::read_sim {

class Reader final : private HedgedCaller::Transport, private BatchRunner::Host {
 public:
  // A ranker has no `router_rank`. All of the world's servers must exist before the simulator runs.
  Reader(World& world, const Process& process, std::optional<uint32_t> router_rank);

  // From a task of its process.
  void Submit(PendingLookup lookup);
  // The server's process has died.
  void OnReset(PeerId peer);

  uint64_t newest_version() const { return newest_version_; }

 private:
  struct Link {
    bool wanted = false;
    uint32_t generation = 0;  // of the connection
    Time outgoing;            // see Network::Send
    Time incoming;
  };

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override;
  void Reconnect(PeerId peer) override;
  void OnNewer(const std::string& /*address*/, bool /*awaited*/) override { SeekVersion(); }
  void SeekVersion() override;
  void OnSlowCalls() override {}
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}
  void Release(size_t bytes, size_t late_bytes) override;
  void Readmit(PendingLookup lookup) override { Submit(std::move(lookup)); }

  Time now() const { return process_.machine->now(); }
  // Runs the task on its processor, and then Advance().
  void Later(Duration delay, Task task);
  void SendReply(PeerId peer, uint32_t generation, uint64_t attempt, const Result<Bytes>& reply, size_t rows);
  void Dial(PeerId peer, Duration delay);
  void TakeRoutes();
  void DecideSoon();
  void Decide();
  void Advance();

  World& world_;
  const Process& process_;
  const uint64_t turn_;
  std::vector<PeerId> routers_;
  std::vector<Link> links_;  // by PeerId
  uint64_t newest_version_ = 0;
  size_t bytes_per_id_ = 0;
  bool seeking_ = false;
  bool decision_posted_ = false;
  Time decide_at_ = kNever;
  Time tick_at_ = kNever;

  LookupQueue queue_{1};
  HedgedCaller caller_;
  PathChooser paths_;
  BatchRunner runner_;
};

class Router final : public Server {
 public:
  Router(World& world, uint32_t rank) : reader_(world, process, rank) {
    process.machine = &world.AddMachine(world.scenario.link_bytes_per_s);
    process.lag = world.scenario.router_lag;
  }

  void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) override;
  Health health() const override {
    return process.machine->now() < overloaded_until_ ? Health::kOverloaded : Health::kServing;
  }
  Reader& reader() { return reader_; }

 private:
  Time overloaded_until_;
  Reader reader_;
};

}  // namespace sheaf::read_sim
