// What one thread knows of each server, and the calls that each owes it. It owns no socket, thread or clock.
#pragma once

#include <vector>

#include "base/cpu.h"
#include "base/random.h"
#include "flight/hedging.h"
#include "flight/pacing.h"
#include "flight/remark.h"
#include "net/backoff.h"
#include "wire/transport.h"

namespace sheaf {

// From best to worst.
enum class Standing : uint8_t {
  kTrusted,
  kLate,       // with a call, now or lately; or it says that it is overloaded
  kLacking,    // it lately could not give rows that it should have
  kUnhealthy,  // it says that it is behind or cut off
  kSilent,
  kClosed,
};

// Whoever awaits a reply. `slot` is its own name for the attempt. Neither method may send.
class Asker {
 public:
  virtual void OnReply(uint32_t slot, PeerId peer, Frame reply, Time now) = 0;
  virtual void OnLost(uint32_t slot, const Status& why, bool was_silent) = 0;

 protected:
  ~Asker() = default;
};

// A server that was late, or says that it is unhealthy, is avoided, and probed with empty calls until it
// answers one well. Probes grow rarer until a real call succeeds, since it may answer them and still fail.
class Contacts {
 public:
  struct Attempt {
    Asker* asker = nullptr;  // null for a probe, and once it is abandoned
    uint32_t slot = 0;
    bool is_owed_rows = false;  // its version is not on its way out, so lacking it is the server's fault
    bool is_probe = false;
    bool is_outrun = false;  // another server's reply has done instead
    size_t bytes = 0;        // as in Hedging::Wait
    uint32_t shard = 0;
    // Its flight's, if a lookup waits for it.
    Time started;
    Duration time{};
    // Set by Send().
    uint64_t number = 0;
    Time sent;
    Time late_at;
  };

  struct Contact {
    bool is_open = false;
    bool has_lapsed = false;
    PeerKind kind = PeerKind::kNode;
    Health said = Health::kServing;
    uint32_t abandoned = 0;
    std::vector<Attempt> attempts;  // oldest first
    bool is_crowded = false;        // or was until lately
    Time crowded_until;
    Time lacks_until;
    Time lacked_at;
    Duration lacked_with{};    // the time of that flight
    Time lags_since = kNever;  // a router has refused every call since, for want of its version
    Time heard_at;             // or when it was opened; of a closed one, when it last was of use
    Time busy_until;
    Duration usual{};  // for its calls of the usual size; it rises faster than it falls
    Duration queue{};  // as it last said
    Time probe_at;
    Backoff probes;
    double straggles = 0;  // calls that were late while their siblings were not; later calls wear them away
    Time straggled_at;

    // So does time, since one that is passed over gets no calls.
    double Straggles(Time now) const {
      return straggles / (1 + (Seconds(now - straggled_at) / Seconds(tuning::kStragglesHalveIn)));
    }
    // Only a call that had about as much time shows that, since a router gives up sooner on a hasty one.
    bool HasJustLacked(Duration time, Time now) const {
      const Duration heeded = std::min<Duration>(time, 2 * tuning::kLongestWaitForAServer);
      return now < lacked_at + tuning::kSilence &&
             lacked_with >= heeded - (heeded / tuning::kTimePerHandOver);
    }
    bool says_unhealthy() const { return said != Health::kServing && said != Health::kOverloaded; }
    // For how long it has owed a reply, and given none.
    Duration Silence(Time now) const {
      return attempts.empty() ? 0ns : now - std::max(heard_at, attempts.front().sent);
    }
    // Not if its last calls show that the wait is a queue: leaving would only lengthen the others'.
    bool IsSilentAfter(Duration wait, Time now) const {
      return wait >= tuning::kSilence && now >= busy_until;
    }
    // It is late, and has said nothing since. One that is only busy keeps answering something.
    bool IsStalled(Time now) const {
      return !attempts.empty() && Silence(now) >= attempts.front().late_at - attempts.front().sent;
    }
  };

  // Without `defences`, every open server is trusted.
  Contacts(Transport& transport, Hedging& hedging, Pacing& pacing, bool defences, uint64_t seed)
      : transport_(transport), hedging_(hedging), pacing_(pacing), defences_(defences), random_(seed) {}

  void Resize(size_t peers);
  size_t size() const { return contacts_.size(); }
  const Contact& operator[](PeerId peer) const { return contacts_[peer]; }
  const Remark& LastRemark(PeerId peer) const { return remarks_[peer]; }

  bool Lacks(PeerId peer, Time now) const {
    const Contact& contact = contacts_[peer];
    return now < contact.lacks_until ||
           (replies_on_trial_ > 0 && contact.kind == PeerKind::kRouter && contact.lacks_until != Time());
  }
  // Whether its refusal is no reason to look beyond the other routers.
  bool IsOnlyLagging(PeerId peer, const Status& refusal, Time now) const {
    return refusal.code() == Code::kVersionUnavailable && contacts_[peer].kind == PeerKind::kRouter &&
           contacts_[peer].lags_since > now - tuning::kLongestRouterLag;
  }
  Standing StandingOf(PeerId peer, Time now) const;
  // The same, for a server that would be called if it were trusted. So it may be sent a probe.
  Standing Consider(PeerId peer, Time now);
  // One of the trusted, of which the first must be one. Those with shorter queues are likelier.
  size_t DrawTrusted(std::span<const PeerId> peers, uint64_t left_out, Time now);
  // Likewise, but a later one only if it has straggled clearly less.
  size_t FirstSteady(std::span<const PeerId> peers, uint64_t left_out, Time now);
  // Whether each owes a reply from before `by`, and that is for a queue.
  bool AreJammed(std::span<const PeerId> peers, Time by, Time now) const;
  // Whether routers have lately been slow by their own fault, and not by their shards'.
  bool AreRoutersSlow(Time now) const { return now < detour_until_; }
  // Unless it owes a recent one.
  void Probe(PeerId peer, Time now);

  // To an open server. The asker must stay in place until it is told the outcome, or abandons the attempt.
  void Send(PeerId peer, Attempt attempt, const Bytes& call, Time now);
  const Attempt& AttemptOf(PeerId peer, const Asker& asker) const;
  void Abandon(PeerId peer, const Asker& asker, bool is_outrun = false);
  // It is late with a call, or has failed one. It `straggles` if most of that flight's calls are answered.
  void NoteLapse(PeerId peer, Time now, bool straggles = false);

  void OnOpen(PeerId peer, PeerKind kind, Time now);
  void OnClosed(PeerId peer, const Status& why, bool was_silent, Time now);
  void OnReply(PeerId peer, Frame reply, Time now);

  // Whether some server has been late since this was last asked.
  bool TakeConcern() { return std::exchange(has_concern_, false); }

 private:
  void Learn(PeerId peer, const Attempt& attempt, const Frame& reply, const ShardReplyHeader& header,
             Time now);
  void LearnOfLoad(Contact& contact, const Attempt& attempt, const ShardReplyHeader& header, Time now);
  void JudgeRouters(const Attempt& attempt, const ShardReplyHeader& header, Time now);
  void NoteLack(Contact& contact, Duration time, Time now);

  Transport& transport_;
  Hedging& hedging_;
  Pacing& pacing_;
  const bool defences_;
  bool has_concern_ = false;
  int replies_on_trial_ = 0;
  uint64_t attempts_made_ = 0;
  Time router_slow_at_ = kNever;  // unless one has been prompt since
  Time leave_at_;                 // if none is by then
  Duration detour_{};
  Time detour_until_;
  std::vector<Contact> contacts_;  // by PeerId
  std::vector<Remark> remarks_;    // likewise
  Random random_;
};

}  // namespace sheaf
