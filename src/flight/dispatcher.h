// One thread's whole read policy: it takes lookups to their answers. It owns no socket, thread or clock.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "flight/accounts.h"
#include "flight/admission.h"
#include "flight/flight.h"
#include "flight/parked_lookups.h"
#include "flight/wait_recorder.h"
#include "model/governor.h"

namespace sheaf {

//   Add() -> Admission -> Pacing -> Flight -> Call -> Contacts -> Transport ... -> HandOver()
//              `-> ParkedLookups, while the view lacks its version
//
// Its owner passes on what happens, and then ends the turn:
//
//   Advance(); HandOver(); transport.Flush(LastAwaited());
//
// and takes another at next_tick(). Before a turn in which that time has come, it passes on every reply.
class Dispatcher {
 public:
  // No method may call the dispatcher.
  class Host {
   public:
    // The lookup is valid for the version.
    virtual void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) = 0;

   protected:
    ~Host() = default;
  };

  struct Options {
    Paths::Options paths;
    Dialling::Room room;
    bool in_router = false;
    bool defences = true;  // without them, a call moves on only after a refusal or a lost link
    uint64_t seed = 0;
  };

  // What it shares with the reader's other threads. It must outlive them all.
  struct Shared {
    Host& host;
    ViewSource& views;
    CallCounters& counters;
    Timetable& timetable;
    std::shared_ptr<SharedBudget> budget;
  };

  Dispatcher(Transport& transport, const Shared& shared, const Options& options);
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;
  // Fails its lookups with kCancelled.
  ~Dispatcher();

  // What happens.
  //
  // The lookups must be valid.
  void Add(Lookups lookups);
  void SetRoutes(std::shared_ptr<const Routes> routes, Time now);
  // Some lookup has been cancelled.
  void ReviewAll();
  void OnOpen(PeerId peer, Time now);
  void OnClosed(PeerId peer, const Status& why, Time now) { dialling_.OnClosed(peer, why, now); }
  void OnReply(PeerId peer, Frame reply, Time now) { contacts_.OnReply(peer, std::move(reply), now); }
  // Lookups will need second opinions, and fail while a first dial is too young to count as silence.
  void PrepareForDoubt(Time now) { paths_.WantNodesForQuestions(now); }

  // Ending a turn.
  //
  // Every reply that came before `seen_until` has been passed on, so only what was due by then is late.
  void Advance(Time now, Time seen_until);
  // Of that, only sends the lookups that may leave. It takes no reply for late, so it needs none passed on.
  void Depart(Time now);
  // Optional. If a flight has just left, so that the time that sending took is not laid to its servers.
  bool has_launched() const { return !flights_.empty() && flights_.back().timings().sent_at == Time(); }
  void NoteSent(Time now);
  // Runs the callbacks.
  void HandOver(Time now);
  // A thread with little in flight need not wake until one of these has replied. Empty if it must for any.
  // Valid until the next call.
  std::span<const PeerId> LastAwaited();
  // In the past if there is something to do already.
  Time next_tick() const;

  bool has_answers() const { return !answered_.empty(); }
  bool is_idle() const {
    return flights_.empty() && admission_.is_empty() && parked_.review_at() == kNever && answered_.empty() &&
           again_.empty();
  }
  bool is_quiet() const { return flights_.size() < tuning::kQuietFlights && !is_boarding(); }
  // If so, lookups that come before next_tick() can wait until then.
  bool is_boarding() const { return admission_.has_boarding_lookups(); }
  size_t bytes_in_flight() const { return admission_.bytes_in_flight(); }
  const Dialling& dialling() const { return dialling_; }
  bool IsAnyOpen() const;
  // Of the servers that it has dialled. Those that last said they were unhealthy are asked again.
  std::vector<PeerMetrics> TakePeerStates(Time now);

 private:
  using Flights = std::list<Flight>;

  size_t FlightsUnderWay() const;
  // Only new ones may be held back.
  void Start(Lookups lookups, bool are_new, Time now);
  void Advise(const PendingLookup& lookup, Time now);
  // Null unless the cluster has no room for it.
  AnswerPtr HoldBack(PendingLookup& lookup, Time now);
  // Why the lookup cannot start, or null.
  AnswerPtr RefusalOf(const PendingLookup& lookup, bool has_version, Time now) const;
  void Board(Flights& fresh, const VersionRoutes& version, PendingLookup& lookup, Time now);
  void ReviewFlights(Time now, Time seen_until);
  template <class Work>
  void FailIfOutOfMemory(Flight& flight, const Work& work);

  Host& host_;
  Timetable& timetable_;
  const bool has_siblings_;  // it is one of a client's several threads
  Hedging hedging_;
  Pacing pacing_;
  Governor governor_;  // a router's
  Contacts contacts_;
  Dialling dialling_;
  Paths paths_;
  Admission admission_;
  VainQuestions vain_questions_;
  Lookups again_;
  FlightContext context_;
  Flights flights_;
  Time flights_act_at_ = kNever;
  Time last_launch_;
  Duration mean_gap_{};  // between launches
  Answers answered_;
  std::vector<PeerId> awaited_;
  ParkedLookups parked_;
  bool reviews_parked_ = false;
  AnswerPtr over_limit_;  // the last such refusal by one of several servers
  Time over_limit_until_;
  SlowLog slow_log_;
  WaitRecorder waits_;
};

}  // namespace sheaf
