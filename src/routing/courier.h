// One engine thread's calls to shards, for whichever flights need them. It owns no socket, thread or clock.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "routing/flight.h"
#include "routing/hedged_caller.h"

namespace sheaf {

// A flight that has not landed always has a call open at some courier, so couriers also keep its time: while
// their calls are slow, they settle it at growing intervals and at its lookups' deadlines.
class Courier {
 public:
  struct Options {
    std::string zone;
    size_t thread = 0;
    // A newer view is needed; the address, if not empty, is of a node that has one.
    std::function<void(const std::string& address)> want_view;
    // Must not call back into the courier or its HedgedCaller.
    std::function<void(Flight::Arrivals)> hand_over;
    // Lookups whose version has retired under them.
    std::function<void(std::vector<PendingLookup>)> start_again;
    std::function<Time()> clock;
  };

  Courier(HedgedCaller& caller, Options options);
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  ~Courier();

  void SetRoutes(std::shared_ptr<const Routes> routes);
  // The courier's routes must be no older than the flight's.
  void Call(std::shared_ptr<Flight> flight, std::span<const uint32_t> shards);

  void Tick(Time now);
  Time next_tick() const;

 private:
  using Preferences = std::vector<std::vector<PeerId>>;  // by shard
  class ShardCall;
  struct Errand;

  void OnCallEnd(Errand& errand, uint32_t shard, Status outcome, Time now);
  std::shared_ptr<Flight> Drop(Errand& errand);
  std::shared_ptr<const Preferences> PreferencesOf(const VersionRoutes& version);

  HedgedCaller& caller_;
  Options options_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  std::map<uint64_t, std::shared_ptr<const Preferences>> preferences_;  // by version
  std::list<Errand> errands_;
};

}  // namespace sheaf
