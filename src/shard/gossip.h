// Spreads the catalog among shard nodes while they have no controller.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/leader_notice.h"
#include "shard/catalog_keeper.h"
#include "shard/controller_link.h"
#include "shard/peer_leases.h"
#include "shard/peer_messages.h"

namespace sheaf {

// A node that has no leader to vouch for its catalog compares catalogs each second with the catalog's
// witnesses and its neighbours, the other holders of its shards. Less and less often it also asks a few
// strangers: other members, and the seeds. Whichever side is behind takes the other's catalog.
//
// All nodes miss a leader at the same moment, and must not all dial then. So while a node has a leader, it
// keeps its connections to the witnesses and its neighbours open with pings. And while it still has a lease,
// its first strangers wait for a random time, which outlasts an election.
//
// A node that has no cluster yet takes a peer's for its own only if no seed is of another, and a
// caller's only if that has a seed, or the node itself, for a witness.
//
// It keeps to the same strangers for a while. Each new one costs both sides a TLS handshake, and on busy
// machines that many handshakes starve the controllers, so that no leader returns to end the gossip.
class Gossip {
 public:
  Gossip(NodeContext& context, CatalogKeeper& catalogs, const Witness& witness, const ControllerLink& link);

  void Start();

  // A caller may be of a restored copy of the cluster, which knows the original's addresses, and one address
  // would lead us to the rest. So we learn of moves only from those whom we ask. A caller's word that most of
  // our witnesses were replaced only ends our vouching, until a leader or a newer catalog settles it.

  // Returns whether to try that leader.
  bool OnNotice(const LeaderNotice& notice);
  // Answers kCompareCatalogs.
  CatalogNews OnAsked(CatalogNews news);

  // Whether the catalog has this node at another address, or on another machine.
  bool IsListedElsewhere() const;

  // As in ControllerLink.
  void OnOtherCluster(const std::string& address, bool is_heir);
  // As in Heartbeat.
  bool HasMetHeir() const { return heir_among_seeds_ || link_.refused_by_heir(); }
  // Whether a cluster that was restored from its own has both a seed and the leader.
  bool heir_has_taken_over() const { return heir_among_seeds_ && link_.refused_by_heir(); }

  // Whether, since it started, the node has compared its catalog with a proven leader's or a peer's, or has
  // tried and found nobody. Until then it may be on an old disk, and must not tell readers what is current.
  // Nor while a peer's history has gone on without its own.
  bool has_compared() const { return (compared_ && !left_behind()) || link_.vouched(); }

  // Whether a leader that has had proof, or most of the catalog's witnesses, have lately had the chance to
  // correct its catalog. Other peers may have missed the same versions.
  bool up_to_date() const;
  // By LeaseNow(): until when no publish or removal can return that the node has not heard of. That is
  // kAnswerLasts after it asked, and most witnesses' own disks had stored nothing that it lacks. A leader
  // with proof may speak for them. A witness that has restarted may have forgotten a publish, so until it has
  // had a lease its word counts only if all the others answer too, from their own disks.
  Time LeaseEnd() const;
  // Whether it has had no lease since it started or was frozen. Its loss may have been accepted meanwhile.
  bool MayHaveBeenLost() const { return IsCatchingUp() && context_.host.LeaseNow() >= LeaseEnd(); }
  // For the leader, whose publishes must outwait the peers that this node has kept from saying so.
  LeasedVersions leased() const { return leases_.Outstanding(context_.host.Now()); }
  // Whether one of the seeds, which the configuration names, has lately shown itself to be of its cluster,
  // and its heir has not taken over.
  bool seed_agrees() const { return context_.host.Now() < seed_agrees_until_ && !heir_has_taken_over(); }

 private:
  static constexpr uint32_t kMostLonelyRounds = 3;

  struct Round {
    size_t pending = 0;
    bool anyone_answered = false;
    bool stranger_answered = false;
    bool asked_strangers = false;
  };

  // Each time is that of the question, by LeaseNow().
  struct Answers {
    Uid disk;
    Time last = Time::min();       // that had nothing newer than our catalog
    Time vouching = Time::min();   // and did not abstain
    Time caught_up = Time::min();  // and was not catching up

    void Add(const Uid& from_disk, Time asked_at, bool abstains, bool catching_up);
  };

  CatalogNews Compare(const CatalogNews& news);
  void BeginRound();
  void PingNext();
  void Ask(const std::string& address, bool stranger, const std::shared_ptr<Round>& round);
  void EndRound(const Round& round);
  void NoteAnswer(const std::string& address, const CatalogNews& theirs, Time asked_at);
  bool HasPeers() const;
  bool left_behind() const;
  bool IsGivenUp() const;
  bool IsBorneOut() const;
  bool IsInDoubt() const;
  bool Abstains() const;
  bool IsCatchingUp() const;
  // Returns whether its catalog may be taken.
  bool HearCaller(const Catalog& offered);
  bool IsOfSeeds(const Catalog& offered) const;
  void NoteSuccessors(const DiskAddresses& witnesses);
  bool HasMetLeaderOf(const CatalogStamp& stamp) const;
  bool HasSeenElsewhere(const DiskAddresses& disks) const;
  bool WitnessesBearOut() const;
  Time WhenMostAnswered(Time Answers::* kind) const;
  Time WhenAllAnswered(Time Answers::* kind, bool from_own_disks) const;
  Answers AnswersOf(const std::string& name) const;
  std::set<std::string> ChooseWitnesses() const;
  void Learn(const CatalogNews& news);
  bool MayJoin(const CatalogNews& news);
  std::set<std::string> ListNeighbours() const;
  std::set<std::string> ChooseStrangers();
  std::set<std::string> KeepSome(std::set<std::string> addresses, size_t count);
  std::set<std::string> Sample(const std::set<std::string>& addresses, size_t count);

  NodeContext& context_;
  CatalogKeeper& catalogs_;
  const Witness& witness_;
  const ControllerLink& link_;

  bool compared_ = false;
  bool catching_up_ = true;
  Time round_began_;  // by LeaseNow()
  uint32_t rounds_ = 0;
  uint32_t lonely_rounds_ = kMostLonelyRounds;  // in a row, in which no peer of its cluster answered
  Time vouched_until_;                          // by LeaseNow()
  CatalogStamp outnumbered_by_;
  std::optional<CatalogStamp> disputed_;    // our own, when a caller last named other witnesses
  std::map<std::string, Answers> answers_;  // the recent ones, by address
  PeerLeases leases_;
  Time seed_agrees_until_;
  bool heir_among_seeds_ = false;  // since a leader last vouched for the node
  std::string pinged_;             // the last address
  Time strangers_wait_until_;      // if it has a lease
  Time strangers_at_;
  Duration strangers_interval_{};
  std::map<std::string, uint32_t> strangers_;  // those in use, and their timeouts in a row
  Time new_strangers_at_;

  std::vector<std::string> seeds_;  // that the configuration stands for
  bool asked_seeds_ = false;
  bool warned_of_seeds_ = false;
  std::map<std::string, Uid> seeds_clusters_;  // by each seed's last answer; empty if it has none
  std::map<Uid, CatalogNews> early_news_;  // of other clusters than its own, until the seeds have answered
};

}  // namespace sheaf
