// One thread's connections to its peers, kept open ahead of need, under a HedgedCaller.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/random.h"
#include "calls/dial_pace.h"
#include "calls/hedged_caller.h"
#include "net/backoff.h"
#include "net/connection.h"
#include "sheaf/metrics.h"

namespace sheaf {

// A link counts as connected only once the peer has said hello, since the kernel accepts connections for a
// paused process too. Used on its loop only.
//
// A client that has routers dials nodes in turn, at a DialPace. Those that calls wait for go
// first.
class Links final : private HedgedCaller::Transport {
 public:
  static constexpr size_t kFewPeers = 32;  // a cluster of no more is dialled at once

  class Owner {
   public:
    // The caller has been told something, so calls may have ended and its next tick moved.
    virtual void OnCallerNews() = 0;

   protected:
    ~Owner() = default;
  };

  // Whom to be connected to.
  struct Wanted {
    std::vector<PeerId> all;
    std::vector<PeerId> some;  // in order, until `enough` of them are usable
    size_t enough = 0;
    std::vector<PeerId> fallbacks;  // sorted; those of `all` that get no turn while one of `some` is usable
    // If set, `all` are too many. Each is dialled only for a call, while the process's links are fewer than
    // this.
    std::optional<size_t> ration;
  };

  Links(EventLoop& loop, Owner& owner, Security security, bool defences, HedgedCaller::Counters& counters);
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;
  ~Links();

  // Drops the others.
  void Keep(const std::vector<Peer>& peers, Wanted wanted);
  // Looks for more of Wanted::some, in place of those that have turned out to be broken.
  void DialAsNeeded();
  // Dials a node if its turn has come. Call it whenever the caller has started calls or had news.
  void DialNext();

  HedgedCaller& caller() { return caller_; }

  // Of the nodes that owe a reply, only `last` are worth waking the loop for, or all if there are none. The
  // others are muted, and stay so between lookups, so that the usual lookup changes nothing.
  void WakeOnlyFor(std::span<const PeerId> last);
  // Takes the replies of the muted. Call it whenever the loop has woken for the caller.
  void ReadMuted();
  // Fetches what calling the last lookup's peers will touch, so that those cache misses overlap.
  void Prefetch() const;

  bool any_connected() const;
  // Whether every link has had its first try.
  bool settled() const;
  const Status& last_error() const { return last_error_; }
  // Of the peers that it has dialled.
  std::vector<PeerMetrics> States(Time now) const;

 private:
  struct Link {
    Peer peer;  // with no address if it is not wanted
    std::shared_ptr<Connection> connection;
    bool ready = false;
    bool slow = false;        // it has been dialling for so long that another should be tried too
    bool waiting = false;     // to dial again
    bool queued = false;      // for its turn
    bool was_silent = false;  // which is why it last failed
    bool muted = false;
    uint32_t replies_owed = 0;
    Time dialled_at;
    Time still_since;  // under a ration: when it was last heard, or began to owe a reply or a greeting
    Backoff backoff;
    EventLoop::Timer timer;
    Status failure;  // the last since it was open; the first is in the log

    bool is_greeting() const { return connection && !ready && connection->is_taken(); }
  };

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override;
  void Reconnect(PeerId peer) override;
  void Hurry(PeerId peer) override;
  bool LosesPackets(PeerId peer) const override { return links_[peer].connection->LosesPackets(); }
  bool HasReceivedAll(PeerId peer) const override { return links_[peer].connection->Delivered(); }
  bool IsOnItsWay(PeerId peer) const override;
  std::string NameOf(PeerId peer) const override;
  Status FailureOf(PeerId peer) const override;

  void Prefetch(PeerId peer) const;
  void DialInTurn(PeerId peer);
  std::optional<PeerId> NextInTurn();
  std::optional<PeerId> MostNeeded() const;
  bool AwaitsARouter() const;
  bool MakeRoom(bool in_need);
  void NoteReply(Link& link, Time now);
  void Dial(PeerId peer);
  void AwaitGreeting(PeerId peer, Time latest);
  void OnOpen(PeerId peer);
  void OnFailure(PeerId peer, const Status& why);
  void DialLater(PeerId peer, const Status& why);
  void DialAfter(PeerId peer, Duration delay);
  void HurryOthers();
  void Hang(Link& link);

  EventLoop& loop_;
  Owner& owner_;
  const Security security_;
  HedgedCaller caller_;
  std::vector<Link> links_;      // by PeerId
  std::vector<PeerId> owing_;    // whose replies_owed is not 0
  std::vector<PeerId> to_read_;  // kept for its memory
  std::vector<PeerId> last_called_;
  Wanted wanted_;
  std::deque<PeerId> queue_;       // fallbacks last
  std::vector<PeerId> ungreeted_;  // dialled in turn since a node last greeted
  DialPace pace_;
  EventLoop::Timer turn_timer_;
  Status last_error_;
  Time hurried_at_;
  Time heard_at_;          // under a ration: from any peer
  Duration round_trip_{};  // likewise: the longest lately
  Random random_{RandomSeed()};
};

}  // namespace sheaf
