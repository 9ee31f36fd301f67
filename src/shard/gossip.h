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

// A node that has a leader to vouch for its catalog sends nothing. One that has none compares catalogs each
// second with its neighbours, the other holders of its shards, and less and less often with a few strangers:
// other members, and the seeds. It also asks the catalog's witnesses, in each round. Whichever side is
// behind takes the other's catalog.
//
// A node that has no cluster yet takes a peer's for its own only if no seed is of another.
//
// It keeps to the same strangers for a while. Each new one costs both sides a TLS handshake, and on busy
// machines that many handshakes starve the controllers, so that no leader returns to end the gossip.
class Gossip {
 public:
  Gossip(NodeContext& context, CatalogKeeper& catalogs, const Witness& witness, const ControllerLink& link);

  void Start();

  // Whether a leader with these witnesses is of a restored copy of the cluster, which knows the original's
  // addresses: it has most of our witnesses' disks elsewhere, though a leader or they bear out our catalog,
  // or have yet to be asked. A recovery alone shows nothing: nodes whose loss was accepted bear each other
  // out. Nor does one move, after which a leader's notice may be our only way to it.
  bool IsOfCopy(const DiskAddresses& witnesses) const;

  // Answers kCompareCatalogs. A caller may be of such a copy, and one address would lead us to the rest. So
  // while our leader or witnesses can tell us, a catalog that keeps most of those must add no address.
  CatalogNews OnAsked(CatalogNews news);

  // Whether, since it started, the node has compared its catalog with a proven leader's or a peer's, or has
  // tried and found nobody. Until then it may be on an old disk, and must not tell readers what is current.
  // Nor while a peer's history has gone on without its own.
  bool has_compared() const { return (compared_ && !left_behind()) || link_.vouched(); }

  // Whether a leader with proof, or most of the catalog's witnesses, have lately had the chance to correct
  // its catalog. Other peers may have missed the same versions.
  bool up_to_date() const;
  // Whether versions may be published that it will not hear of. True within kNodeLease of the cut. No leader
  // publishes without most witnesses, or beside the one that answers this node. A witness that has restarted
  // may have forgotten a publish, so until it has had a lease its word counts only together with all the
  // others'.
  bool cut_off() const;
  // For the leader, whose publishes must outwait the peers that this node has kept from saying so.
  LeasedVersions leased() const { return leases_.Outstanding(context_.host.Now()); }
  // Whether one of the seeds, which the configuration names, has lately shown itself to be of its cluster.
  bool seed_agrees() const { return context_.host.Now() < seed_agrees_until_; }

 private:
  static constexpr uint32_t kMostLonelyRounds = 3;

  struct Round {
    size_t pending = 0;
    bool anyone_answered = false;
    bool stranger_answered = false;
    bool asked_strangers = false;
  };

  struct Answer {
    Uid disk;
    Time at;
    bool catching_up = false;
  };
  enum class Counting : uint8_t { kAny, kCaughtUp };

  CatalogNews Compare(const CatalogNews& news);
  void BeginRound();
  void Ask(const std::string& address, bool stranger, const std::shared_ptr<Round>& round);
  void EndRound(const Round& round);
  void NoteAnswer(const std::string& address, const CatalogNews& theirs);
  bool IsCorroborated() const;
  bool left_behind() const;
  bool IsGivenUp() const;
  bool IsBorneOut() const;
  bool HasBetterSources() const;
  bool IsInDoubt() const;
  bool HeardWitnessesWithin(Duration time, Counting counting) const;
  std::optional<Answer> HeardWithin(const std::string& name, Duration time) const;
  std::set<std::string> ChooseWitnesses() const;
  void Learn(const CatalogNews& news);
  bool MayJoin(const CatalogNews& news);
  std::set<std::string> ChooseNeighbours();
  std::set<std::string> ChooseStrangers();
  std::set<std::string> KeepSome(std::set<std::string> addresses, size_t count);
  std::set<std::string> Sample(const std::set<std::string>& addresses, size_t count);

  NodeContext& context_;
  CatalogKeeper& catalogs_;
  const Witness& witness_;
  const ControllerLink& link_;

  bool compared_ = false;
  bool catching_up_ = true;
  uint32_t rounds_ = 0;
  uint32_t lonely_rounds_ = kMostLonelyRounds;  // in a row, in which no peer of its cluster answered
  Time vouched_until_;
  CatalogStamp outnumbered_by_;
  std::map<std::string, Answer> answers_;  // the recent ones, by address
  PeerLeases leases_;
  Time seed_agrees_until_;
  Time strangers_at_;
  Duration strangers_interval_{};
  std::map<std::string, uint32_t> strangers_;  // those in use, and their timeouts in a row
  Time new_strangers_at_;

  std::vector<std::string> seeds_;  // that the configuration stands for
  bool asked_seeds_ = false;
  bool warned_of_seeds_ = false;
  std::map<std::string, Uid> seeds_clusters_;  // by each seed's last answer, if it has one
  std::map<Uid, CatalogNews> early_news_;  // of other clusters than its own, until the seeds have answered
};

}  // namespace sheaf
