#include "flight/dispatcher.h"

#include <algorithm>

#include "base/log.h"
#include "base/out_of_memory.h"
#include "batch/lookup_meter.h"
#include "flight/delay_text.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr int kGapMemory = 32;  // launches

// Whether the numbers that the lookup names can be this model's.
Status CheckModel(const Routes& routes, const PendingLookup& lookup) {
  if (lookup.relayed) return {};
  for (const uint64_t number : {lookup.exact.number, lookup.own_floor, lookup.request.min_version}) {
    if (std::ranges::binary_search(routes.others, number)) return OfAnotherModel(number, routes.model);
  }
  if (!lookup.names_model || lookup.own_floor == 0 || lookup.own_floor >= routes.first) return {};
  return Error(Code::kNotFound, "version ", lookup.own_floor, " is from before the model ", routes.model,
               ": if one of that name was dropped, connect again with min_version 0 to read the new one");
}

// The end of this reader's model does not show that no other has the name by now.
Status OutageFor(const PendingLookup& lookup, const Status& outage) {
  if (!lookup.names_model || outage.code() != Code::kNotFound) return outage;
  return {Code::kUnavailable,
          "the model was dropped, and the router has yet to learn whether another has its name"};
}

}  // namespace

Dispatcher::Dispatcher(Transport& transport, const Shared& shared, const Options& options)
    : host_(shared.host),
      timetable_(shared.timetable),
      has_siblings_(options.paths.is_busy && !options.in_router),
      pacing_(options.seed + 2),
      contacts_(transport, hedging_, pacing_, options.defences, options.seed),
      dialling_(transport, contacts_, options.room, options.seed + 1),
      paths_(contacts_, dialling_, pacing_, options.paths, options.seed + 3),
      admission_(shared.timetable, shared.budget),
      context_{.contacts = contacts_,
               .dialling = dialling_,
               .paths = paths_,
               .hedging = hedging_,
               .pacing = pacing_,
               .admission = admission_,
               .vain_questions = vain_questions_,
               .views = shared.views,
               .counters = shared.counters,
               .again = again_,
               .defences = options.defences,
               .in_router = options.in_router},
      parked_(shared.views),
      waits_(shared.counters.latency, options.in_router) {}

Dispatcher::~Dispatcher() {
  Lookups all = admission_.TakeAll();
  for (Flight& flight : flights_) all.splice(all.end(), flight.TakeLookups());
  flights_.clear();
  all.splice(all.end(), again_);
  all.splice(all.end(), parked_.TakeAll());
  for (const PendingLookup& lookup : all) lookup.Cancel();
  for (const Answered& answered : answered_) answered.lookup.Cancel();
}

// A cache's keeper has little in flight, and overload is when its cache is needed most.
void Dispatcher::Add(Lookups lookups) {
  while (!lookups.empty()) {
    const PendingLookup& next = lookups.front();
    next.fills_cache || next.skips_routers ? again_.splice(again_.end(), lookups, lookups.begin())
                                           : admission_.Add(lookups, paths_.routes());
  }
}

void Dispatcher::SetRoutes(std::shared_ptr<const Routes> routes, Time now) {
  paths_.SetRoutes(std::move(routes), now);
  for (Flight& flight : flights_) flight.NoteNews();
  Add(parked_.TakeAll());
}

void Dispatcher::ReviewAll() {
  for (Flight& flight : flights_) flight.NoteNews();
  admission_.ReviewAll();
  reviews_parked_ = true;
}

void Dispatcher::OnOpen(PeerId peer, Time now) {
  dialling_.OnOpen(peer, now);
  for (Flight& flight : flights_) flight.NoteNews();
}

void Dispatcher::Advance(Time now, Time seen_until) {
  do {
    paths_.Advance(now);
    dialling_.Advance(now);
    if (context_.has_news || seen_until >= flights_act_at_) ReviewFlights(now, seen_until);
    Depart(now);
  } while (context_.has_news || now >= std::min(paths_.next_tick(), dialling_.next_tick()));
  if (std::exchange(reviews_parked_, false) || now >= parked_.review_at())
    parked_.Review(paths_.routes(), now, answered_);
}

void Dispatcher::Depart(Time now) {
  for (;;) {
    while (!again_.empty()) Start(std::exchange(again_, {}), /*are_new=*/false, now);
    const size_t answers = answered_.size();
    Lookups departing = admission_.TakeDeparting(FlightsUnderWay(), now, answered_);
    if (answered_.size() > answers) context_.counters.refused.Add(answered_.size() - answers);
    if (departing.empty()) return dialling_.WatchTheLate(now);
    Start(std::move(departing), /*are_new=*/true, now);
  }
}

// A client's lookup goes to the thread with least to do, so one flight here means that no other is idle.
// Theirs count only once, since nothing tells this thread when they end.
size_t Dispatcher::FlightsUnderWay() const { return flights_.size() + (has_siblings_ ? 1 : 0); }

AnswerPtr Dispatcher::RefusalOf(const PendingLookup& lookup, bool has_version, Time now) const {
  const Routes& routes = paths_.routes();
  if (!routes.outage.ok()) return FailedAnswer(OutageFor(lookup, routes.outage));
  if (lookup.cancelled()) return CancelledAnswer(lookup);
  if (Status foreign = CheckModel(routes, lookup); !foreign.ok()) return FailedAnswer(std::move(foreign));
  if (!has_version || now < lookup.deadline) return nullptr;
  return FailedAnswer(Error(Code::kDeadlineExceeded,
                            "the deadline passed before the lookup could start, after ",
                            DurationText(now - lookup.arrived), " in this process"));
}

// A router's caller has already decided to send its lookup, so it is only told what share to send next.
void Dispatcher::Advise(const PendingLookup& lookup, Time now) {
  if (lookup.request.ids.empty() || lookup.relays_fill) return;
  const Duration unwanted_wait = std::max<Duration>(now - lookup.arrived - (2 * lookup.patience), 0ns);
  const Advice own =
      governor_.OnCall(now, unwanted_wait,
                       {.id_count = static_cast<uint32_t>(lookup.request.ids.size()),
                        .remaining_us = static_cast<uint32_t>((lookup.deadline - lookup.arrived) / 1us),
                        .share_sent = EncodeShare(lookup.share_sent)});
  Advice nodes = pacing_.LeastAdvice(now);
  nodes.queue_us = own.queue_us;
  timetable_.advice.store(DecodeShare(nodes.share) < DecodeShare(own.share) ? nodes : own,
                          std::memory_order_relaxed);
  timetable_.is_crowded.store(DecodeShare(own.share) < 1 && DecodeShare(nodes.share) == 1,
                              std::memory_order_relaxed);
}

AnswerPtr Dispatcher::HoldBack(PendingLookup& lookup, Time now) {
  if (lookup.relayed || lookup.request.ids.empty() || !context_.defences) return nullptr;
  // Each shard would charge for the calls of lookups that another refuses, and hardly any would be whole.
  if (now < over_limit_until_) return over_limit_;
  const Duration time = lookup.deadline - lookup.arrived;
  lookup.share_sent = pacing_.ShareFor(time, now);
  if (pacing_.Admits(time, now)) return nullptr;
  context_.counters.refused.Add();
  return FailedAnswer(
      {Code::kOverloaded, "the cluster is overloaded, so this process holds back some lookups"});
}

void Dispatcher::Start(Lookups lookups, bool are_new, Time now) {
  Flights fresh;
  for (PendingLookup& lookup : lookups) {
    const VersionPtr version = paths_.routes().VersionFor(lookup);
    if (are_new && lookup.relayed) Advise(lookup, now);
    AnswerPtr refusal = RefusalOf(lookup, version != nullptr, now);
    if (!refusal && are_new && version) {
      paths_.ReviewLane(*version, now);
      refusal = HoldBack(lookup, now);
    }
    if (refusal) {
      answered_.push_back({std::move(lookup), std::move(refusal)});
    } else if (version) {
      Board(fresh, *version, lookup, now);
    } else {
      admission_.Release(lookup.Waive());
      parked_.Park(std::move(lookup), paths_.routes(), now, answered_);
    }
  }
  for (Flight& flight : fresh) {
    if (flight.empty()) continue;
    // A small share of the time between flights slows no caller that waits for one answer before its next.
    const Duration gap = std::min<Duration>(now - std::exchange(last_launch_, now), tuning::kRetryInterval);
    mean_gap_ += (gap - mean_gap_) / kGapMemory;
    FailIfOutOfMemory(flight, [&] { flight.Launch(mean_gap_ / tuning::kGapPerPatience, now); });
    flights_act_at_ = std::min(flights_act_at_, flight.act_at());
  }
  fresh.remove_if([](const Flight& flight) { return flight.empty(); });
  flights_.splice(flights_.end(), fresh);
}

void Dispatcher::Board(Flights& fresh, const VersionRoutes& version, PendingLookup& lookup, Time now) {
  auto flight = std::ranges::find_if(
      fresh, [&](const Flight& open) { return !open.empty() && open.Suits(version, lookup, now); });
  const Status status = UnlessOutOfMemory([&] {
    if (flight == fresh.end())
      flight = fresh.emplace(fresh.end(), context_, paths_.RankingOf(version), lookup);
    const Flight::Rider& rider = flight->Board(lookup);
    if (rider.refusal.ok() && !rider.lookup.skips_routers) host_.Sample(rider.lookup, version, now);
    return Status();
  });
  if (status.ok()) return;
  if (lookup.done) return answered_.push_back({std::move(lookup), FailedAnswer(status)});
  for (PendingLookup& each : flight->TakeLookups())
    answered_.push_back({std::move(each), FailedAnswer(status)});
}

template <class Work>
void Dispatcher::FailIfOutOfMemory(Flight& flight, const Work& work) {
  if (RunsWithinMemory(work)) return;
  for (PendingLookup& lookup : flight.TakeLookups())
    answered_.push_back({std::move(lookup), FailedAnswer({Code::kNoSpace, "out of memory"})});
}

void Dispatcher::ReviewFlights(Time now, Time seen_until) {
  context_.has_news = false;
  flights_act_at_ = kNever;
  for (auto flight = flights_.begin(); flight != flights_.end();) {
    if (flight->has_news() || seen_until >= flight->act_at()) {
      Answers outcomes;
      FailIfOutOfMemory(*flight, [&] { flight->Advance(std::max(seen_until, flight->started()), outcomes); });
      for (Answered& outcome : outcomes) {
        if (const std::optional<std::string> line = slow_log_.Note(*flight, outcome, now)) LogWarning(*line);
        waits_.Explain(*flight, outcome, now);
        admission_.Release(outcome.lookup.Waive());
        if (const Status& status = outcome.answer->status();
            IsOverLimit(status) && flight->calls().size() > 1 && !outcome.lookup.fills_cache) {
          over_limit_ = FailedAnswer(status);
          over_limit_until_ = now + tuning::kPauseOverLimit;
        }
      }
      answered_.splice(answered_.end(), outcomes);
    }
    if (flight->empty()) {
      flight = flights_.erase(flight);
    } else {
      flights_act_at_ = std::min(flights_act_at_, flight++->act_at());
    }
  }
}

void Dispatcher::NoteSent(Time now) {
  admission_.NoteSent(now);
  for (auto flight = flights_.rbegin(); flight != flights_.rend() && flight->timings().sent_at == Time();
       ++flight)
    flight->NoteSent(now);
}

void Dispatcher::HandOver(Time now) {
  admission_.NoteSent(now);
  for (Answered& answered : std::exchange(answered_, {})) {
    waits_.Record(answered, now);
    PendingLookup& lookup = answered.lookup;
    AnswerPtr& answer = answered.answer;
    if (lookup.meter != nullptr && answer->status().ok()) lookup.meter->CountLatency(now - lookup.arrived);
    if (lookup.admitted_bytes > 0) admission_.Release(lookup.Waive());
    lookup.done(std::move(answer));
  }
}

std::span<const PeerId> Dispatcher::LastAwaited() {
  awaited_.clear();
  if (flights_.size() > 2 * tuning::kQuietFlights) return {};
  for (const Flight& flight : flights_) {
    const std::optional<PeerId> last = flight.LastAwaited();
    if (!last) return {};
    awaited_.push_back(*last);
  }
  return awaited_;
}

Time Dispatcher::next_tick() const {
  if (context_.has_news || !answered_.empty() || !again_.empty()) return {};
  return std::min({flights_act_at_, admission_.next_tick(), dialling_.next_tick(), paths_.next_tick(),
                   parked_.review_at()});
}

bool Dispatcher::IsAnyOpen() const {
  for (PeerId peer = 0; peer < contacts_.size(); ++peer) {
    if (contacts_[peer].is_open) return true;
  }
  return false;
}

std::vector<PeerMetrics> Dispatcher::TakePeerStates(Time now) {
  std::vector<PeerMetrics> states;
  for (PeerId peer = 0; peer < contacts_.size(); ++peer) {
    if (!dialling_.IsOfUse(peer)) continue;
    auto [state, text] = ConditionOf(context_, peer, now);
    const Peer& server = dialling_.PeerAt(peer);
    states.push_back({.name = server.info.name,
                      .address = server.info.address,
                      .is_router = server.kind == PeerKind::kRouter,
                      .state = state,
                      .detail = state == PeerState::kServing ? "" : std::move(text)});
    contacts_.Consider(peer, now);
  }
  return states;
}

}  // namespace sheaf
