// One engine thread's lookups in flight: pinning versions, batching, deadlines and partial results. It owns
// no socket, thread or clock.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "routing/batch.h"
#include "routing/hedged_caller.h"

namespace sheaf {

// A lookup is answered as soon as its whole batch is; if some shard is slow, as soon as its own shards are.
// One whose version is unknown waits for a newer view. One whose version retires under it starts again on a
// newer one.
class ScatterGather {
 public:
  struct Options {
    std::string zone;
    // A newer view is needed; the address, if not empty, is of a node that has one.
    std::function<void(const std::string& address)> want_view;
    // Sees the first lookup of each batch.
    std::function<void(const Request&, Time now)> sample;
    std::function<Time()> clock;
  };

  ScatterGather(HedgedCaller& caller, Options options);
  ScatterGather(const ScatterGather&) = delete;
  ScatterGather& operator=(const ScatterGather&) = delete;
  // Fails the lookups in flight with kCancelled.
  ~ScatterGather();

  void SetRoutes(std::shared_ptr<const Routes> routes);
  // The requests must be valid. `ticket` is kept until their batches have ended.
  void Start(std::vector<PendingLookup> lookups, const std::shared_ptr<void>& ticket = nullptr);

  void Tick(Time now);
  Time next_tick() const;

 private:
  using Preferences = std::vector<std::vector<PeerId>>;  // by shard
  class ShardCall;
  struct Flight;

  Flight& FlightFor(std::list<Flight>& boarding, const std::shared_ptr<const VersionRoutes>& version);
  void Launch(Flight& flight);
  void OnCallEnd(Flight& flight, Time now);
  void Settle(Flight& flight, Time now);
  void Land(Flight& flight);
  void Park(PendingLookup lookup);
  Status NoSuchVersion(const PendingLookup& lookup) const;
  std::shared_ptr<const Preferences> PreferencesOf(const VersionRoutes& version);

  HedgedCaller& caller_;
  Options options_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  std::map<uint64_t, std::shared_ptr<const Preferences>> preferences_;  // by version
  std::list<Flight> flights_;
  std::vector<PendingLookup> parked_;
  size_t parked_ids_ = 0;
  Time ask_again_at_ = kNever;
  RowFinder finder_;
  uint32_t next_lane_ = RandomSeed();
};

}  // namespace sheaf
