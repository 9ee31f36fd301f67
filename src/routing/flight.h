// A batch on its way: which shards have answered, and which lookups can therefore be answered.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "routing/batch.h"

namespace sheaf {

// Stands for the room that some lookups take up in the engine, for as long as anyone keeps it.
struct Ticket {
  bool shared = false;  // other threads have time to help with them
};

// A lookup is answered as soon as its whole batch is; if some shard is slow, as soon as its own shards are.
// The flight has landed once it has given every lookup away. It owns no socket, thread or clock.
//
// One thread fills it, up to Close(). From TakeOff() on it is thread-safe.
class Flight {
 public:
  struct Arrival {
    std::function<void(AnswerPtr)> done;
    AnswerPtr answer;
  };
  struct Arrivals {
    std::vector<Arrival> lookups;
    std::shared_ptr<const Ticket> ticket;  // keep it until they have been handed over
  };

  // `ticket` is kept until the flight has landed.
  Flight(std::shared_ptr<const Routes> routes, const std::shared_ptr<const VersionRoutes>& version,
         std::shared_ptr<const Ticket> ticket);
  Flight(const Flight&) = delete;
  Flight& operator=(const Flight&) = delete;
  // Fails the lookups that it still has with kCancelled.
  ~Flight();

  // Needs room in the batch. Fails the lookup if the batch refuses it.
  void Board(PendingLookup lookup);
  // After the batch has been planned. Returns the shards to call.
  std::vector<uint32_t> TakeOff();

  // Once for each of those; ok if the batch has accepted its reply. True for the last.
  bool OnCallEnd(uint32_t shard, Status outcome);
  // Gives away the lookups that have nothing more to wait for.
  Arrivals Settle(Time now);
  // Gives away all the lookups, to be tried again.
  std::vector<PendingLookup> Abandon();
  // Of the lookups that it still has; kNever once it has landed.
  Time earliest_deadline() const;

  Batch& batch() const { return *batch_; }
  const std::shared_ptr<const Routes>& routes() const { return routes_; }
  bool shared() const { return shared_; }
  Time latest_deadline() const { return latest_deadline_; }

 private:
  // Null if it should wait.
  AnswerPtr AnswerOf(size_t member, Time now) const;

  const std::shared_ptr<const Routes> routes_;
  const std::shared_ptr<Batch> batch_;
  const bool shared_;
  Time latest_deadline_;

  mutable std::mutex mutex_;  // guards all below
  std::shared_ptr<const Ticket> ticket_;
  std::vector<PendingLookup> lookups_;  // by member; `done` is null once given away
  Time earliest_deadline_ = kNever;
  std::vector<bool> lacking_;                    // by shard
  std::vector<std::optional<Status>> failures_;  // by shard; empty until there is one
  size_t calls_active_ = 0;
};

}  // namespace sheaf
