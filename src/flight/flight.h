// Lookups of one version on their way, from their calls to their answers. It owns no socket, thread or clock.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/metrics.h"
#include "flight/call.h"
#include "flight/confirmer.h"
#include "flight/latency_tally.h"
#include "flight/shared_budget.h"
#include "view/view_source.h"

namespace sheaf {

class Admission;

// Any thread may use them.
struct CallCounters {
  Counter calls;
  Counter hedges;   // every duplicate of a call that is still unanswered, and each retry after overload
  Counter refused;  // lookups
  LatencyTally latency;
};

// What one thread's flights share. It outlives them.
struct FlightContext {
  Contacts& contacts;
  Dialling& dialling;
  Paths& paths;
  Hedging& hedging;
  Pacing& pacing;
  Admission& admission;
  VainQuestions& vain_questions;
  ViewSource& views;
  CallCounters& counters;
  Lookups& again;  // to start at once, with no wait for room
  bool defences;
  bool in_router;
  bool has_news = false;  // some flight has
};

//   Board() each lookup -> Launch() -> Advance(), whenever has_news() and at act_at() -> empty()
//
// A quiet reader's flight has one lookup. A router's has all that came in one cycle, so that each shard gets
// one call. Replies and failures only leave notes, and all that follows from them is decided in Advance().
//
// Where each promise is kept:
//   One version       Every call names the flight's, and Hear() takes no other. Another means a new flight.
//   Explicit missing  Batch: an ID is unavailable until a whole reply or the cache says otherwise.
//   Never older       The client's VersionGate, which gives each lookup its min_version.
//   Marked doubt      Give(): unmarked only if a server under lease has answered one of this flight's calls.
//   Deadline          Decide(): every wait is one of its cases, and act_at() is never after a deadline.
class Flight {
 public:
  struct Rider {
    PendingLookup lookup;  // `done` is null once it has left
    size_t member = 0;     // of the batch
    Status refusal;        // why the version cannot answer it
  };
  // Where the time has gone.
  struct Timings {
    const Call* last_call = nullptr;  // to be answered; null if that was a question
    std::optional<PeerId> last_peer;
    ReplyDelays last_delays;
    Time last_arrival;
    Time sent_at;      // its first calls had all left
    Duration stall{};  // the latest that the thread has been for it
  };

  // For lookups like `first`.
  Flight(FlightContext& context, std::shared_ptr<const Ranking> ranking, const PendingLookup& first);
  Flight(const Flight&) = delete;
  Flight& operator=(const Flight&) = delete;
  // Abandons its calls. Its lookups must have left.
  ~Flight();

  // Whether it has room for the lookup, which would make the same calls and not suffer from the others.
  bool Suits(const VersionRoutes& version, const PendingLookup& lookup, Time now) const;
  // If memory runs out, it has the lookup or has left it whole.
  const Rider& Board(PendingLookup& lookup);
  // `patience` is what its calls offer servers, if their deadline allows.
  void Launch(Duration patience, Time now);
  // Moves lookups that have nothing more to wait for to `answered`, or to the context's `again`.
  void Advance(Time now, Answers& answered);
  // Gives up all its lookups.
  Lookups TakeLookups();

  void NoteSent(Time now) { timings_.sent_at = now; }
  void NoteNews() { has_news_ = context_.has_news = true; }
  bool has_news() const { return has_news_; }
  Time act_at() const { return act_at_; }
  bool empty() const { return aboard_ == 0; }
  // Whose reply is likely to come last, while nothing can be done before it comes.
  std::optional<PeerId> LastAwaited() const;

  // The rest is for its calls, and for accounts of it.
  FlightContext& context() const { return context_; }
  Batch& rows() const { return *batch_; }
  const Ranking& ranking() const { return *ranking_; }
  const VersionRoutes& version() const { return batch_->version(); }
  std::span<const Call> calls() const { return calls_; }
  const Confirmer* confirmer() const { return confirmer_.get(); }
  const Timings& timings() const { return timings_; }
  size_t members() const { return members_; }
  uint32_t lane() const { return lane_; }
  Need need() const { return need_; }
  Word word() const { return word_; }
  Time started() const { return started_; }
  // From then until its first deadline. None if no lookup waits for it.
  Duration time() const { return time_; }
  uint16_t share_sent() const { return share_sent_; }
  Time deadline() const { return latest_deadline_; }
  Time wanted_by(Time now) const { return earliest_deadline_ > now ? earliest_deadline_ : latest_deadline_; }
  Time half_answered_at() const { return half_answered_at_; }
  Time doubted_at() const { return doubted_at_; }
  bool skips_routers() const { return skips_routers_; }
  bool is_owed_rows() const { return is_owed_rows_; }
  bool allows_partial() const { return (flags_ & ShardCallHeader::kAllowPartial) != 0; }
  // Whether its calls end once their servers have long been lost, and not only at the deadline.
  bool gives_way() const { return allows_partial() || is_in_the_way_; }
  bool awaits_first_dials() const;
  // Whether a call that would go to that server should draw among its shard's replicas.
  bool ShouldSpreadFrom(PeerId peer) const;
  // For a call that has nowhere to go from `now`.
  Time GiveUpAt(Time now) const;
  Duration TimeFor(bool router, Time now) const;
  Duration PatienceFor(bool router) const;
  Duration QuestionInterval() const;
  // One of the member's calls that has no answer, or null. If some are open and some have failed, one of
  // those that decide its fate.
  const Call* LackedBy(size_t member) const;

  // Takes what a reply to `asked` says of the version. Returns its header, or the refusal.
  Result<ShardReplyHeader> Hear(PeerId peer, const Frame& reply, const ShardCallHeader& asked,
                                const Call* call, Time now);
  void OnCallEnded(uint32_t number, bool is_answered);
  // Has this thread answer a call that was made for a router.
  void RelayToSelf(const Bytes& message, Call& call, uint32_t slot, Time now);

 private:
  void HearNews(PeerId teller, const ShardReplyHeader& reply);
  void FetchViewOf(PeerId teller) const;
  void StartCalls(Time now);
  bool MustHoldBack(Time now) const;
  bool HasGoneWell() const;
  bool MustStartAgain(Time now);
  void StartAgain(Answers& answered);
  void SeekWord(Time now);
  // Null if the rider must wait.
  AnswerPtr Decide(const Rider& rider, Time now);
  Time DoubtEndsAt(Time deadline) const;
  void Give(Rider& rider, AnswerPtr answer, Time now, Answers& answered);
  void StepAsideIfStuck(Time now);
  void Schedule(Time now);

  FlightContext& context_;
  const std::shared_ptr<const Ranking> ranking_;
  const uint16_t flags_;
  const bool skips_routers_;
  bool is_owed_rows_ = true;
  bool has_news_ = false;
  bool is_held_up_ = false;  // its timer has fired
  bool is_in_the_way_ = false;
  bool calls_a_router_ = false;
  Need need_ = Need::kAnyReply;  // the most that a lookup has
  Word word_ = Word::kNone;
  const std::shared_ptr<Batch> batch_;
  std::pmr::vector<Rider> riders_{batch_->memory()};
  std::pmr::vector<Call> calls_{batch_->memory()};  // as numbered by the batch
  size_t members_ = 0;
  size_t aboard_ = 0;
  uint32_t lane_ = 0;
  size_t calls_started_ = 0;
  size_t calls_answered_ = 0;
  size_t bytes_awaited_ = 0;
  uint16_t share_sent_ = 0;
  Duration time_{};
  Duration patience_{};
  Time started_;
  Time earliest_deadline_ = kNever;
  Time latest_deadline_;
  Time half_answered_at_ = kNever;
  Time act_at_ = kNever;
  Timings timings_;

  // Only once something has gone wrong.
  uint64_t required_ = 0;  // a later version, which must be read instead
  Time doubted_at_ = kNever;
  Status removal_;  // a server has said that the version was removed
  std::unique_ptr<Confirmer> confirmer_;
  std::optional<SharedBudget::Aside> aside_;
  std::stop_source relays_{std::nostopstate};
};

}  // namespace sheaf
