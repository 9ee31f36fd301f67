// A routing engine of one thread. It stands in for Engine, Worker and Links, around the production
// queue, runner, path chooser and caller.
#pragma once

#include "engine/batch_runner.h"
#include "engine/lookup_queue.h"
#include "read_sim/views.h"

namespace sheaf::read_sim {

class Reader final : private HedgedCaller::Transport, private BatchRunner::Host {
 public:
  struct Options {
    LookupPath path = LookupPath::kAuto;
    std::string zone;
    std::optional<uint32_t> router_rank;  // none for a ranker
  };

  Reader(World& world, const Process& process, const Options& options);

  // From a task of its process.
  void Submit(PendingLookup lookup);
  void PrepareForSecondOpinions();
  // The server's process has died.
  void OnReset(PeerId peer);

  // Its sequence is 0 until the first has come.
  const CatalogPtr& catalog() const { return catalog_; }
  // The serial of the first model that it saw, which is a ranker's for good. 0 until then.
  uint32_t model() const { return model_; }
  uint64_t warm_version() const { return warm_version_; }
  // Whether every link has had its first try.
  bool settled() const;
  Views& views() { return views_; }
  const Currency& currency() const { return views_.currency(); }

 private:
  struct Link {
    bool wanted = false;
    uint32_t generation = 0;  // of the connection
    Time outgoing;            // see Network::Send
    Time incoming;
    Time opened_at;
    Time dialled_at = kNever;  // while a dial is under way
    Status failure;            // the last since it was open
  };

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override;
  void Reconnect(PeerId peer) override;
  bool LosesPackets(PeerId peer) const override;
  std::string NameOf(PeerId peer) const override { return world_.PeerAt(peer).info.name; }
  Status FailureOf(PeerId peer) const override;
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}
  void Release(size_t thread, size_t bytes, size_t late_bytes) override;
  SharedBudget& budget() override { return *budget_; }
  void Enqueue(PendingLookup lookup) override { Submit(std::move(lookup)); }

  Time now() const { return process_.machine->now(); }
  // Runs the task on its processor, and then Advance().
  void Later(Duration delay, Task task);
  void SendReply(PeerId peer, uint32_t generation, uint64_t attempt, const Result<Bytes>& reply, size_t rows);
  void Keep(const Links::Wanted& wanted);
  void Dial(PeerId peer, Duration delay);
  void DialAgain(PeerId peer);
  void Fail(PeerId peer, const char* why);
  void Adopt(const CatalogPtr& catalog);
  void ShareRoutes();
  void DecideSoon();
  void Decide();
  void Advance();

  World& world_;
  const Process& process_;
  const bool in_router_;
  const uint64_t turn_;
  std::vector<PeerId> routers_;
  std::vector<Link> links_;  // by PeerId
  CatalogPtr catalog_ = std::make_shared<Catalog>();
  CatalogPtr warm_;  // the one whose cache it has
  uint32_t model_ = 0;
  uint64_t warm_version_ = 0;
  size_t bytes_per_id_ = 0;
  bool is_starting_ = false;
  bool decision_posted_ = false;
  Time decide_at_ = kNever;
  Time tick_at_ = kNever;

  Views views_;
  const std::shared_ptr<SharedBudget> budget_ = std::make_shared<SharedBudget>();
  LookupQueue queue_{1, budget_};
  HedgedCaller caller_;
  PathChooser paths_;
  BatchRunner runner_;
};

}  // namespace sheaf::read_sim
