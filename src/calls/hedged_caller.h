// Gets one good reply from any of several peers, shard nodes or routers. It owns no socket, thread or clock.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/cpu.h"
#include "base/metrics.h"
#include "calls/hedge_budget.h"
#include "calls/peer_health.h"
#include "calls/peer_queue.h"
#include "calls/throttle.h"
#include "flight/latency_estimate.h"
#include "flight/remark.h"
#include "model/peers.h"
#include "net/frame.h"

namespace sheaf {

// 1. A call goes to its first candidate that is connected and trusted, or else to the least bad. One that was
//    left for its queue (see PeerQueue) comes after the other trusted ones.
// 2. A straggler, a call that is late for its size while its siblings have been answered, also goes to the
//    next, within a budget for each kind of peer. So does a call that was refused for overload. Queues at
//    either peer put the hedge off, since it would lengthen them. The late peer is no longer trusted, unless
//    it proves to be only busy. A quiet caller earns few hedges, so it gets back those that win.
// 3. Leaving a broken peer is free: one that hangs up, refuses, says that it is broken, or leaves a call
//    unanswered for kSilence with no sign that it is only busy.
// 4. While replies keep coming too late, only a share of lookups should be made (see Throttle).
// 5. A reply that lacks rows may come from the one router that cannot reach a shard, so the others are asked
//    too, for as long as the call would wait for a connection. Once none has done better, such replies are
//    believed for kSilence, lest a dead shard multiply the routers' load.
class HedgedCaller {
 public:
  static constexpr size_t kMaxCandidates = 64;
  static constexpr Duration kSilence = PeerHealth::kSilence;

  // No method may call back into the HedgedCaller.
  class Transport {
   public:
    // An empty payload is a probe, which any reply answers.
    virtual void Send(PeerId peer, uint64_t attempt, const Payload& payload) = 0;
    // The connection has been silent for long: replace it.
    virtual void Reconnect(PeerId peer) = 0;
    // If it is waiting to be dialled again, that should be now.
    virtual void Hurry(PeerId /*peer*/) {}
    // Of a connected peer: whether its machine has stopped acknowledging what is sent.
    virtual bool LosesPackets(PeerId /*peer*/) const { return false; }
    // Likewise: whether it has acknowledged all of that.
    virtual bool HasReceivedAll(PeerId /*peer*/) const { return false; }
    // Of one that is not: whether it has not failed, and only waits for its turn to be dialled or greeted.
    virtual bool IsOnItsWay(PeerId /*peer*/) const { return false; }
    // For messages: what to call a peer, and why it is not connected, if it has been tried.
    virtual std::string NameOf(PeerId peer) const;
    virtual Status FailureOf(PeerId /*peer*/) const { return {}; }

   protected:
    ~Transport() = default;
  };

  // Calls that were made together, and so should be answered together.
  struct Siblings {
    size_t calls = 0;
    size_t answered = 0;
    bool reported = false;  // the throttle hears of them only once
  };

  // Owned by the user, who must keep it in place until it has ended or been cancelled.
  class Call {
   public:
    // Takes a reply, or rejects it, which counts as a refusal. No method may call the HedgedCaller.
    virtual Status Accept(Frame reply, PeerId peer) = 0;
    virtual void OnRefused(const Status& /*refusal*/, Health /*health*/, PeerId /*peer*/) {}
    virtual void OnEnd(const Status& outcome) = 0;

    std::span<const PeerId> candidates;  // best first
    // So many at the end are used only if the others are out of reach, stalled, or lack the rows.
    size_t last_resorts = 0;
    Payload payload;
    size_t reply_bytes = 0;  // by which its lateness is judged
    Time wanted_by;          // hedges leave early enough for this
    Time deadline;
    Siblings* siblings = nullptr;  // optional
    // It ends once every candidate has been silent or unreachable for as long as it would wait for a
    // connection, which may have been before it began. This may be set later too.
    bool gives_way = false;
    // While a candidate's first dial is under way, it neither gives way nor gives up before its deadline: a
    // peer that is slow to greet has not failed. A router's dial counts too. This may be changed later too.
    bool awaits_first_dials = false;
    bool ends_at_a_refusal = false;
    // For Accept() to set: the best reply that it has taken lacks rows. The call will end well in any case.
    bool has_only_part = false;

    std::span<const PeerId> usual_candidates() const {
      return candidates.first(candidates.size() - last_resorts);
    }

   protected:
    ~Call() = default;

   private:
    friend class CallExplainer;
    friend class HedgedCaller;
    static constexpr size_t kIdle = ~size_t{0};

    size_t position_ = kIdle;  // in active_
    uint64_t waiting_on_ = 0;  // a bit for each candidate
    uint64_t refused_by_ = 0;  // in this round
    uint64_t ever_refused_by_ = 0;
    uint64_t asked_ = 0;
    uint64_t paid_for_ = 0;  // hedges that are refunded if they win
    size_t kind_ = 0;        // the PeerKind of the first that was asked
    bool has_earned_ = false;
    bool is_rare_ = false;        // no other call had started lately
    bool awaits_redial_ = false;  // its connection was replaced under it
    Time started_;
    Time lonely_until_;  // before this, it is hedged only if its siblings have been answered
    Time act_at_;
    Time give_up_at_;  // if it has nowhere to go
    Status last_refusal_;
  };

  struct Counters {
    Counter calls;
    Counter hedges;     // every duplicate of a call that is still unanswered, and each retry after overload
    Counter throttled;  // lookups that were not admitted
  };

  // Without `defences`, a call moves on only after a refusal or a lost connection.
  HedgedCaller(Transport& transport, bool defences, Counters& counters)
      : transport_(transport), defences_(defences), counters_(counters) {}

  // The call never ends inside Start().
  void Start(Call& call, Time now);
  // Does nothing if the call is not active. Its siblings must still exist.
  void Cancel(Call& call);

  // A peer that has not failed is being dialled. It has been out of reach only from now.
  void OnFirstDial(PeerId peer, Time now) {
    PeerAt(peer) = {.in_first_dial = true, .new_until = now + kSilence, .lost_at = now};
  }
  void OnConnected(PeerId peer, PeerKind kind, Time now);
  void OnDisconnected(PeerId peer, const Status& why, Time now);
  void OnReply(PeerId peer, Frame frame, Time now);
  // Call at next_tick(), after passing on every reply that arrived before `now`.
  void Tick(Time now);
  Time next_tick() const { return std::min(sweep_at_, active_.empty() ? kNever : next_tick_); }

  // Otherwise a peer that last said it was broken is asked again only when a call has need of it.
  void AskBrokenPeersAgain(Time now);

  // A thread that has slept finds none of this in the processor's caches.
  [[gnu::always_inline]] void Prefetch(PeerId peer) const {
    PrefetchBytes(&peers_[peer], sizeof(Peer) + kCacheLineBytes);
    PrefetchBytes(peers_[peer].attempts.data(), sizeof(Attempt) + kCacheLineBytes);
  }
  [[gnu::always_inline]] void PrefetchCalls() const {
    for (const Call* call : active_) PrefetchBytes(call, sizeof(Call) + (2 * kCacheLineBytes));
  }

  // The peer that the call waits for, if there is exactly one.
  static std::optional<PeerId> OnlyPeerOf(const Call& call);

  // Whether none of its candidates is connected, but for last resorts.
  bool IsOutOfReach(const Call& call) const;
  // Whether it is out of reach only because a connection is on its way.
  bool IsEarly(const Call& call) const;
  // Whether some are connected, and each of those is late and has said nothing since, for `least` or more. A
  // peer that is only busy keeps answering something.
  bool AreSilent(std::span<const PeerId> peers, Duration least, Time now) const;
  bool IsAnyInFirstDial(std::span<const PeerId> peers) const;

  // Among the candidates of calls that were refused or trust none, the best placed that is `undialled`. Those
  // that have failed it hold no place. With `one_at_a_time`, a call that has hope of another needs none.
  std::optional<PeerId> MostNeeded(const std::function<bool(PeerId)>& undialled,
                                   bool one_at_a_time = false) const;

  // Whether each that is connected has refused it or sent only a part, again but for last resorts.
  bool AllHaveRefused(const Call& call);

  // Whether to make the calls of one more lookup. See Throttle.
  bool Admits(Duration allowed, Time now);
  bool SeesOverload(Time now) const { return throttle_.SeesOverload(now); }
  // Whether the peer is connected and not broken. If it is broken, this also keeps it under watch.
  bool IsUsable(PeerId peer, Time now);
  // Whether it is connected and not silent, whatever it says of itself.
  bool Answers(PeerId peer, Time now) { return StandingOf(peer, now) <= Standing::kSaysBroken; }
  // Whether it says that it is serving, and is not late.
  bool IsTrusted(PeerId peer, Time now) { return StandingOf(peer, now) == Standing::kTrusted; }
  // Whether it was first dialled too lately to count as silent, and has neither failed nor replied.
  bool IsNew(PeerId peer, Time now) { return now < PeerAt(peer).new_until; }
  // Valid until the next call.
  const PeerHealth& HealthOf(PeerId peer) { return PeerAt(peer).health; }
  // Whether it is not connected, and no dial has failed or been slow yet.
  bool MayConnectSoon(PeerId peer) { return !PeerAt(peer).connected && transport_.FailureOf(peer).ok(); }

  // Whether another peer would say the same.
  static bool IsFinal(Code code);
  // kOk if no peer has refused it.
  static Code LastRefusalOf(const Call& call) {
    return call.ever_refused_by_ != 0 ? call.last_refusal_.code() : Code::kOk;
  }

 private:
  friend class CallExplainer;

  // From best to worst.
  enum class Standing : uint8_t { kTrusted, kDoubted, kSaysBroken, kSilent, kRefused, kOutOfReach };

  struct Attempt {
    uint64_t id;
    Call* call;  // null for a probe, or once the call is over
    uint32_t candidate;
    bool probe;
    Time sent;
    size_t bytes = 0;  // of its reply, and of its siblings' that are ahead of it at the peer
    Duration late_after{};
    Time due = kNever;  // if its call got no answer: the throttle hears of a reply after this
  };
  struct Peer {
    bool connected = false;
    bool in_first_dial = false;
    bool has_hurried_others = false;  // since it last replied
    PeerKind kind = PeerKind::kNode;
    PeerHealth health;
    PeerQueue queue;
    Time new_until;                 // from a first dial, unless it fails or the peer replies
    Time lost_at;                   // if it is not connected: when it last was, and not silent
    Time doubt_again_at;            // a connection that is kept although it is silent
    size_t abandoned = 0;           // attempts with no call
    std::vector<Attempt> attempts;  // oldest first
  };

  Peer& PeerAt(PeerId peer);
  LatencyEstimate& LatencyOf(const Peer& peer) { return latencies_[static_cast<size_t>(peer.kind)]; }
  Duration LateAfter(const Peer& peer, size_t bytes);
  Standing StandingOf(PeerId id, Time now);
  int Choose(const Call& call, Time now);
  void LookAfter(PeerId id, Time now);
  void Replace(PeerId id, Time now);
  void ReplaceThoseCutOff(Time now);
  void Abandon(Peer& peer, Time sent);
  void Probe(PeerId id, Time now);
  static Duration SilenceOf(const Peer& peer, Time now);
  bool IsLongLost(PeerId id, const Call& call, Time now);
  bool IsHopeless(const Call& call, Time now);
  bool AwaitsAFirstDial(const Call& call);
  Time StopsWaitingForAPeerAt(const Call& call);
  bool AnyMayDoBetter(const Call& call, Time now);
  bool EndIfPartMustDo(Call& call, Time now);
  void SeekWhole(Call& call, uint32_t passed, Time now);
  void NoteQueue(Peer& peer, const Attempt& attempt, const Frame& reply, Time now);
  void EarnHedges(Call& call, PeerKind kind);
  void ScheduleHedge(Call& call, const Peer& peer, Time now);
  void SendTo(Call& call, int candidate, Time now);
  void Advance(Call& call, Time now);
  void Hedge(Call& call, Time now);
  void OnRefusal(Call& call, uint32_t candidate, const Status& why, Time now);
  void Schedule(Call& call, Time when);
  void Release(Call& call, bool watch);
  static bool TakeReport(Call& call);
  // Of its time, `excused` is due to its size, and it was `queued` in servers.
  void End(Call& call, const Status& outcome, Time now, Duration excused = 0ns, Duration queued = 0ns);
  Status WhyUnanswered(const Call& call);

  Transport& transport_;
  const bool defences_;
  Counters& counters_;
  std::vector<Peer> peers_;
  std::vector<Call*> active_;
  Time next_tick_ = kNever;
  Time sweep_at_ = kNever;  // while some peer owes a reply that no call awaits
  Time last_start_;
  Time believes_parts_until_;
  uint64_t attempts_made_ = 0;
  std::array<LatencyEstimate, 2> latencies_;  // by PeerKind
  std::array<HedgeBudget, 2> budgets_;        // likewise
  std::array<size_t, 2> calls_out_{};         // likewise
  Throttle throttle_;
  std::vector<Remark> remarks_;  // by PeerId
};

}  // namespace sheaf
