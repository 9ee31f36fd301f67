// Gets one good reply from any of several peers: steering, hedging and failing over. It serves both hops, to
// shard replicas and to routers, and owns no socket, thread or clock.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/metrics.h"
#include "net/frame.h"
#include "routing/latency_estimate.h"

namespace sheaf {

using PeerId = uint32_t;

// A call goes to the first candidate that is connected and not under suspicion. If no reply has come after a
// delay learned from recent calls, that peer falls under suspicion and, budget permitting, the call also goes
// to the next. A refusal or a lost connection moves the call on at once, outside the budget. So does a long
// silence, if a probe shows that it is this peer's alone.
//
// A suspect is sent only probes, or calls that have nowhere better to go, until it answers promptly. Probes
// wait longer after each relapse, since a peer may answer them and still fail its calls.
//
// A peer that is only slower than the others, call after call, can be given a short rest.
//
// When calls take so much of their time that a hedge would come too late, a probe can escort them. A peer
// answers that at once, so one that has stopped is noticed within a round trip, and all its calls are hedged.
class HedgedCaller {
 public:
  static constexpr size_t kMaxCandidates = 64;

  // Neither method may call back into the HedgedCaller.
  class Transport {
   public:
    // An empty payload is a probe, which any reply answers.
    virtual void Send(PeerId peer, uint64_t attempt, const Payload& payload) = 0;
    // The connection has been silent for long: replace it.
    virtual void Reconnect(PeerId peer) = 0;

   protected:
    ~Transport() = default;
  };

  // Owned by the user, who must keep it in place until it has ended or been cancelled.
  class Call {
   public:
    // Takes a reply, or rejects it, which counts as a refusal.
    virtual Status Accept(Bytes reply, PeerId peer) = 0;
    // The call is over, and may be destroyed in here.
    virtual void OnEnd(const Status& outcome, Time now) = 0;

    std::span<const PeerId> candidates;  // best first
    Payload payload;
    Time wanted_by;  // hedges leave early enough for this
    Time deadline;
    std::optional<Code> final_if_unanimous;  // a refusal that is not worth a second round

   protected:
    ~Call() = default;

   private:
    friend class HedgedCaller;
    static constexpr size_t kIdle = ~size_t{0};

    size_t position_ = kIdle;  // in active_
    uint64_t waiting_on_ = 0;  // a bit for each candidate
    uint64_t refused_by_ = 0;  // in this round
    uint64_t ever_refused_by_ = 0;
    int hedges_ = 0;  // paid for
    Time last_sent_;
    Time late_at_;     // before this, a hedge may not draw on the budget's reserve
    Time overdue_at_;  // by now a router that is only busy would have refused it
    Time act_at_;
    Time give_up_at_;  // if it has nowhere to go
    Status last_refusal_;
  };

  struct Counters {
    Counter calls;
    Counter hedges;
  };

  enum class Defences : uint8_t {
    kNone,
    kHedges,   // and steering
    kRests,    // with hedges; for peers that are equally near
    kEscorts,  // with hedges; for routers, which have many callers and take much longer than a round trip
  };

  HedgedCaller(Transport& transport, Defences defences, Counters& counters)
      : transport_(transport),
        defences_(defences != Defences::kNone),
        rests_(defences == Defences::kRests),
        escorts_(defences == Defences::kEscorts),
        counters_(counters) {}

  // The call never ends inside Start().
  void Start(Call& call, Time now);
  // Does nothing if the call is not active.
  void Cancel(Call& call);

  void OnConnected(PeerId peer, Time now);
  void OnDisconnected(PeerId peer, const Status& why, Time now);
  void OnReply(PeerId peer, Frame frame, Time now);
  // Call at next_tick(), after passing on every reply that arrived before `now`.
  void Tick(Time now);
  Time next_tick() const;

 private:
  struct Attempt {
    uint64_t id;
    Call* call;  // null for a probe, or once the call is over
    uint32_t candidate;
    Time sent;
    bool probe = false;
    bool outrun = false;  // by a hedge that was paid for
  };
  struct Peer {
    bool connected = false;
    bool suspect = false;
    int relapses = 0;  // suspicions since it last served a call promptly
    Time suspected_at;
    Time probe_at;
    size_t abandoned = 0;  // attempts with no call
    Time last_heard;
    Time answered_up_to;  // when the newest attempt that it has answered left
    Time last_escort;
    Duration lag{};  // how much longer than recent_latency_ its last few calls took
    Time rests_until;
    std::deque<Attempt> attempts;  // oldest first
  };
  struct Escort {
    PeerId peer;
    Time late_at;
  };

  Peer& PeerAt(PeerId peer);
  Duration LearnedDelay() const;
  Duration OutlierDelay() const;
  Duration ProbeDelay() const;
  int Choose(const Call& call, Time now);
  void RestIfLagging(Peer& peer, Duration latency, Time now);
  void Suspect(PeerId id, Time now);
  void LookAfter(PeerId id, Time now);
  void Probe(PeerId id, Time now);
  Time ProbeOnce(PeerId id, Time now);
  void SendEscort(PeerId id, Time now);
  void ForgetEscort(PeerId id);
  void HedgeAllAt(PeerId id, Time now);
  bool AllHaveRefused(const Call& call);
  bool SendToNext(Call& call, Time now);
  void Advance(Call& call, Time now);
  void Hedge(Call& call, Time now);
  bool IsStranded(const Call& call, PeerId other, Time now);
  void OnRefusal(Call& call, uint32_t candidate, const Status& why, Time now);
  void Schedule(Call& call, Time when);
  void End(Call& call, const Status& outcome, Time now);
  void EarnBudget(Time now);
  void Credit(double hedges);
  bool SpendBudget(Call& call, Time now);
  void MarkOutrun(Call& call);
  void Refund(const Attempt& failed);

  static constexpr double kMostBudgetDepth = 64;
  static constexpr double kSpareHedges = 3;

  Transport& transport_;
  const bool defences_;
  const bool rests_;
  const bool escorts_;
  Counters& counters_;
  std::vector<Peer> peers_;
  std::vector<Call*> active_;
  Time next_tick_ = kNever;
  uint64_t attempts_made_ = 0;
  std::vector<Escort> escorts_out_;  // to peers that have said nothing since
  LatencyEstimate calls_;
  LatencyEstimate probes_;
  Duration recent_latency_ = calls_.mean();  // of about the last batch
  Time last_call_;
  double recent_calls_ = 0;
  double budget_depth_ = kMostBudgetDepth;
  double budget_ = budget_depth_;
  double spare_ = escorts_ ? kSpareHedges : 0;  // for overdue calls, so that mere jitter cannot leave none
};

}  // namespace sheaf
