// One of an engine's threads, and how it works on a batch with the others.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "routing/boarding.h"
#include "routing/courier.h"
#include "routing/crew.h"
#include "routing/links.h"

namespace sheaf {

//   board -> plan the batch's parts -> call its shards -> copy the answers and run the callbacks
//
// In a busy engine one thread does all of this for a batch, which costs least, since the rows stay in its
// caches, and a stalled thread holds up no other batch. While there are threads to spare, a few share each
// step after the first, which takes half the time. Every thread has a connection to every shard node.
//
// All methods may be called from any thread.
class Worker {
 public:
  // Outlives the workers.
  struct Context {
    Crew& crew;
    std::vector<std::unique_ptr<Worker>>& workers;  // by thread
    Security security;
    std::string zone;
    bool defences;
    HedgedCaller::Counters& counters;
    std::function<void(const std::string& address)> want_view;
    std::function<void()> seek_version;
    std::function<void(PeerId)> on_link_failure;
    // See Intake::SetWaiting().
    std::function<void(size_t thread, bool waiting)> set_waiting;
    // Sees the first lookup of each batch.
    std::function<void(const Request&, Time now)> sample;
  };

  Worker(Context& context, size_t thread);

  // Routes older than those that it has are ignored.
  void SetRoutes(std::shared_ptr<const Routes> routes);
  // See Boarding::Start().
  void Start(std::vector<PendingLookup> lookups, std::shared_ptr<const Ticket> ticket);
  // Cancels its lookups. The others must be stopped too, and then the crew, before any is destroyed.
  void Stop();

  // kPermissionDenied if that is all that the nodes say.
  Status Admission();
  // Whether every link has had its first try.
  bool Settled();

 private:
  // These run on the worker's thread.
  void UseRoutes(const std::shared_ptr<const Routes>& routes);
  void SayWhenWaiting();
  void Launch(const std::shared_ptr<Flight>& flight);
  void Call(const std::shared_ptr<Flight>& flight, std::span<const uint32_t> shards);
  void OnArrivals(Flight::Arrivals arrivals);

  // These run on any of the crew's.
  void SendOff(const std::shared_ptr<Flight>& flight) const;
  void HandOver(Flight::Arrivals arrivals) const;
  size_t TeammateFor(uint32_t shard) const;

  Context& context_;
  const size_t thread_;
  EventLoop& loop_;
  std::unique_ptr<Links> links_;  // these three are null once stopped
  std::unique_ptr<Courier> courier_;
  std::unique_ptr<Boarding> boarding_;
  uint64_t routes_serial_ = 0;
  uint32_t next_lane_ = RandomSeed();
};

}  // namespace sheaf
