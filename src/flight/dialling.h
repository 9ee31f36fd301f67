// Which of one thread's links are open. It owns no socket, thread or clock.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "flight/contacts.h"
#include "flight/descriptor_counts.h"

namespace sheaf {

// A reader keeps links to a few routers, and to the nodes that it is likely to call. It dials any other
// server only for a call that has nowhere to go, and never because a server is slow. Such a link closes once
// it has long been unused.
//
// A fleet that starts together is paced by its own handshakes. One replica of each shard that a reader calls
// comes first, a few at a time. The other links are spares, which take only a small share of its time. While
// servers are slow to greet, it waits for them longer, and calls with nowhere to go take turns too.
class Dialling {
 public:
  // Of all the process's readers together. The rest of its descriptors are left to the host.
  struct Room {
    size_t usual = SIZE_MAX;  // for links that are only cheaper than routers
    size_t most = SIZE_MAX;   // with their threads' other descriptors
    size_t other_files = 0;   // this thread's
  };

  struct Wish {
    PeerId node;
    std::optional<PeerId> backs;  // The shard's replica that comes before it.
    bool is_standby = false;      // Routers call that shard for the reader, so one link to it will do.
  };

  Dialling(Transport& transport, Contacts& contacts, Room room, uint64_t seed)
      : transport_(transport), contacts_(contacts), room_(room), random_(seed) {
    counts_.other_files += room_.other_files;
  }
  Dialling(const Dialling&) = delete;
  Dialling& operator=(const Dialling&) = delete;
  ~Dialling();

  // Closes the links of those that have moved.
  void SetPeers(std::shared_ptr<const std::vector<Peer>> peers, Time now);
  // Both are in order of use, and a node may be listed more than once. It dials routers until `enough` of
  // them are usable.
  void Want(std::vector<PeerId> routers, size_t enough, std::vector<Wish> nodes);
  // Dials the first of them that can be, unless one has only just been.
  // That may close an idle or silent link.
  void NeedOneOf(std::span<const PeerId> peers, Time now);
  // As Advance() does in time. Returns whether one is usable, or may soon be.
  bool DialRouters(Time now);

  void OnOpen(PeerId peer, Time now);
  void OnClosed(PeerId peer, const Status& why, Time now);
  // At the end of each turn.
  void WatchTheLate(Time now) {
    if (contacts_.TakeConcern()) TickBy(now + tuning::kSilence);
  }
  void Advance(Time now);
  Time next_tick() const { return next_tick_; }

  // Whether it is in a crowd, with no router yet. One router then costs less than the shards behind it.
  bool AwaitsARouter(Time now) const;
  // Whether it is not open, and has not failed.
  bool MayOpenSoon(PeerId peer) const { return links_[peer].failure.ok() && !contacts_[peer].is_open; }
  // When it was dialled, if it is opening and has not failed before. Otherwise kNever.
  Time FirstDialledAt(PeerId peer) const {
    return links_[peer].is_opening && links_[peer].failure.ok() ? links_[peer].dialled_at : kNever;
  }
  // Since when it has been closed or silent, for a cause of its own; or kNever.
  Time LostSince(PeerId peer, Time now) const;
  // Why it is not open, or ok if there is still hope of its first dial.
  Status FailureOf(PeerId peer, Time now) const;
  // Whether it was first dialled too lately to count as silent, or is about to be, and has neither failed nor
  // replied.
  bool IsNew(PeerId peer, Time now) const {
    const Link& link = links_[peer];
    if (!IsLinked(peer)) return MayOpenSoon(peer) && link.is_wanted && (has_undialled_ || next_tick_ <= now);
    return now < link.new_until && (link.is_opening || contacts_[peer].heard_at == link.opened_at);
  }
  bool IsWanted(PeerId peer) const { return links_[peer].is_wanted; }
  bool IsOfUse(PeerId peer) const { return IsLinked(peer) || (links_[peer].is_wanted && HasTried(peer)); }
  bool HasTried(PeerId peer) const { return IsLinked(peer) || !links_[peer].failure.ok(); }
  const Peer& PeerAt(PeerId peer) const { return (*peers_)[peer]; }
  std::string NameOf(PeerId peer) const;
  // Whether every link that it wants, and has room for, has had its first try.
  bool settled() const;
  const Status& last_failure() const { return last_failure_; }

 private:
  struct Link {
    bool is_opening = false;
    bool is_wanted = false;
    bool is_next = false;  // all the replicas that it backs are down
    Time dialled_at;
    Time overdue_at;  // for its greeting
    Time opened_at;
    Time new_until;
    Time failed_at;  // the first time since it was open
    Time retry_at;
    Backoff backoff;
    Status failure;  // the last since it was open
  };

  bool IsLinked(PeerId peer) const { return links_[peer].is_opening || contacts_[peer].is_open; }
  void Dial(PeerId peer, Time now);
  void Close(PeerId peer, const Status& why, bool was_silent, Time now);
  void Fail(PeerId peer, const Status& why, bool was_silent, Time now);
  size_t MostLinks(Time now) const {
    return counts_.MostLinks(room_.most - std::min(counts_.other_files.load(), room_.most / 2), now);
  }
  bool MakeRoom(Time now);
  void Sweep(PeerId peer, bool is_short_of_room, Time now);
  void DialNodes(size_t room, Time now);
  // Whether its first dial may still be greeted.
  bool IsUnderWay(PeerId peer, Time now) const;
  // Whether it has more than a few links, and servers are slow to greet.
  bool IsInACrowd(Time now) const;
  size_t DialsUnderWay(Time now) const;
  // A reader with no routers has nobody to serve it meanwhile.
  size_t DialsAtOnce() const { return routers_.empty() ? SIZE_MAX : tuning::kDialsAtOnce; }
  void NoteGreeting(Duration took, Time now);
  void TickBy(Time when) { next_tick_ = std::min(next_tick_, when); }

  Transport& transport_;
  Contacts& contacts_;
  const Room room_;
  DescriptorCounts& counts_ = DescriptorCounts::OfProcess();
  std::shared_ptr<const std::vector<Peer>> peers_ = std::make_shared<std::vector<Peer>>();
  std::vector<Link> links_;  // by PeerId
  std::vector<PeerId> routers_;
  size_t enough_routers_ = 0;
  std::vector<Wish> nodes_;
  size_t linked_ = 0;
  bool has_undialled_ = false;
  Duration greeting_{};            // how long that has lately taken; it rises faster than it falls
  Time ungreeted_since_ = kNever;  // the first dial since one ended
  Time spares_from_;
  Time next_tick_ = kNever;
  Status last_failure_;
  Random random_;
};

}  // namespace sheaf
