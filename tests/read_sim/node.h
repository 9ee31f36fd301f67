// A modelled shard node. What it says of new versions is the production VersionNews's decision.
#pragma once

#include "model/governor.h"
#include "model/load_meter.h"
#include "model/version_news.h"
#include "net/wake_moderator.h"
#include "read_sim/world.h"
#include "shard/large_calls.h"

namespace sheaf::read_sim {

class Node final : public Server {
 public:
  // It has a serving thread on each of the `cores`.
  Node(PeerId id, std::span<Machine* const> cores, const Scenario& scenario);

  Thread ThreadOf(uint64_t caller) override { return {process, LoopOf(caller).machine}; }
  void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) override;
  Health HealthAt(Time now) const override;
  const CatalogPtr& catalog() const override { return catalog_; }

  // Unless it has a newer catalog. Versions up to `overdue` get no grace.
  void Learn(const CatalogPtr& catalog, uint64_t overdue, Time now);
  uint64_t required() const { return news_.required(); }
  Duration worked() const;

  const uint32_t shard;
  uint64_t held_through = 0;  // it has the rows of the retained versions up to this one
  Time leased_until = kNever;
  double slowness = 1;  // of Scenario::call_work
  Status refusal;       // of every call, if it is not ok

 private:
  struct Call {
    Bytes payload;
    Time arrived;
    Respond respond;
  };
  struct Loop {
    Machine* machine;
    sim::LifeHandle life;  // to which the unread calls were sent
    std::vector<Call> unread;
    WakeModerator moderator;
    Time dozes_until;
    Time rested_until;
    LoadMeter meter;
    Governor governor;
    LargeCalls<Call> large;
    bool is_awake = false;
    Time ready_at;  // for its next turn
    ThreadTimes times;
  };

  Loop& LoopOf(uint64_t caller);
  void TakeTurn(Loop& loop);
  void Serve(Loop& loop, const Call& waiting);
  Bytes Gather(const ShardCall& call, const VersionRoutes& version, Duration waited,
               const ThreadLoad& load) const;

  CatalogPtr catalog_;
  VersionNews news_;
  const PeerId id_;
  const Duration wake_work_;
  const Duration call_work_;
  std::vector<Loop> loops_;
};

}  // namespace sheaf::read_sim
