// How a leader comes to know that its catalog is the newest, and keeps it so, whatever has happened to etcd.
// It is Paxos on the whole catalog, with some shard nodes, the witnesses, as acceptors.
//
//   ballot to etcd ──► promises ──► save what was found ──► save edits, one at a time
//         ▲                │                 │                        │
//         └────────────────┴─────────────────┴────────────────────────┘  on meeting a higher ballot
//
// A save goes to a majority of its witnesses and then to etcd. Only then is it in force. So a majority that
// has promised, and knows of nothing newer, proves that nothing newer is in force or ever will be.
//
// A witness on an old disk has forgotten saves. Restoring a disk takes a restart, so a witness is trusted to
// remember only once it has caught up: taken a proven leader's catalog since it started. Without a majority
// of those, the election is a cold start. Proof then also needs a report from the node of every witness, as
// it does if etcd is seen to be behind. All of them may have gone back, so the first save of a cold start
// moves the numbers on (numbering.h).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/catalog_store.h"
#include "control/outsiders.h"
#include "control/term.h"
#include "control/witnesses.h"

namespace sheaf {

// It keeps term.ballot, term.saved and term.in_force.
class Proof {
 public:
  struct Events {
    std::function<void()> saved;         // term.saved has changed
    std::function<void()> started_over;  // term.saved is null again, and edits of term.catalog are lost
  };

  Proof(Term& term, const EtcdRecord& found, Events events);

  // Takes any catalogs out of the heartbeat. Fails with kOtherCluster or kOtherHistory if the node must stay
  // out of the fleet; `reply` may then still ask for its catalog.
  Status Admit(Heartbeat& heartbeat, HeartbeatReply& reply);
  // What a node of the fleet must do, given its newest report. Returns whether it must do anything.
  bool Instruct(const Heartbeat& report, HeartbeatReply& reply) const;

  void Tick();

  // Whether term.catalog may be edited: term.saved is proven, and its witnesses are answering.
  bool held() const { return held_; }
  // How long it has not been.
  Duration LackedFor() const { return held_ ? Duration() : term_.now() - lacked_since_; }
  // Whether it may give leases: it is held, by reports so recent that no other leader can have outwaited
  // them.
  bool SpeaksForWitnesses() const { return held_ && term_.now() < witnesses_heard_at_ + kProofLasts; }
  // Whether a node is about to send a catalog that is newer than the leader's.
  bool AwaitsCatalog() const;
  // Whether that catalog waits for witnesses whose absence outlasts an election.
  bool HasPutOffCatalog() const {
    return !term_.fleet.InElectionGrace() && !AwaitedMovers().empty() && AwaitsCatalog();
  }
  // Whether etcd or the witnesses stand behind term.in_force, which otherwise has only some node's word.
  bool Vouches() const { return term_.saved || (newest_ && newest_->stamp.cluster == own_cluster_); }
  // Whether the newest catalog may be a copy's, so that it must not spread yet.
  bool IsDisputed() const;
  // The founding of the cluster, once no node's word can change it.
  Uid SettledFounding() const;
  // That of a restore which has yet to end.
  Uid AwaitedFounding() const { return in_etcd_ ? in_etcd_->awaited_founding : Uid(); }

  // Begins to save term.catalog, unless it is as saved. Only while held() and not saving(). Returns false,
  // for the moment, if it founds the cluster and the first witnesses are not ready.
  bool Save();
  bool saving() const { return pending_ != nullptr; }
  const std::shared_ptr<const Catalog>& pending() const { return pending_; }

  // As in Leader.
  std::optional<EtcdRecord> TakeWrite();
  void OnWritten();

  // term.in_force, encoded.
  const Bytes& in_force_bytes() const { return in_force_bytes_; }

  // Goes on from the newest catalog that live nodes have. kNotLeader and kUnavailable mean to ask again, and
  // the second that the loss is being accepted.
  Status AcceptLoss(const std::vector<std::string>& lost, const std::vector<std::string>& seeds);
  // After a restore, goes on at that number without the reports of absent witnesses, if most have promised.
  // kUnavailable if it is doing so.
  Status GoOnAfterRestore(uint64_t next_version);
  bool IsAcceptingLoss() const { return !held_ && term_.now() < loss_settles_by_; }
  // Starts over if term.saved asks for a higher epoch.
  void ReachLeastEpoch();

  // For a restore: forgets a cluster that only nodes which have stopped had reported. Otherwise fails with
  // kConflict, and names a node that has it.
  Status ForgetAbsentCluster();
  // Whether most witnesses keep reporting, and yet the save under way has long not reached them.
  bool SaveIsUndelivered() const;

  // The nodes whose absence keeps it from being held.
  std::vector<std::string> Awaited() const;
  RecoveryStatus Describe() const;
  Outsiders& outsiders() { return outsiders_; }

 private:
  using CatalogHandle = std::shared_ptr<const Catalog>;

  void StartOver(uint64_t above_epoch);
  // `known` is the stamp of the catalog that the offering node acts on.
  void Offer(Catalog catalog, bool in_force, const CatalogStamp& known);
  bool PutsOff(const Catalog& offered, const CatalogStamp& known);
  std::vector<std::string> AwaitedMovers() const;
  void PutInForce(CatalogHandle catalog, Bytes encoded);
  void PutNoteInForce(Catalog noted);
  bool IsAhead(const CatalogStamp& stamp) const;
  bool IsAheadInForce(const CatalogStamp& known) const;
  bool IsRival(const Catalog& offered) const;
  bool IsOfCopy(const Catalog& offered) const;
  bool Disputes(const WitnessId& witness) const;
  void DropCopysOffer();
  bool IsEtcdBehind() const;
  bool HasNews(const CatalogStamp& known) const;
  bool Descends(const Uid& heir, const Uid& ancestor) const;
  bool IsOnlyTried() const;
  bool Outranks(const CatalogStamp& other) const;
  Status Judge(const Heartbeat& heartbeat) const;

  bool HasPromised(const WitnessId& witness) const;
  bool HasStored(const WitnessId& witness) const;
  bool IsPendingStored() const;
  bool HaveLiveNodesPromised() const;
  bool HaveAllWitnessesReported() const;
  bool HasCaughtUpMajority(const WitnessFilter& passes) const;
  bool IsColdStart() const;
  bool NeedsEveryWitness() const { return IsEtcdBehind() || IsColdStart(); }
  bool HasEnoughPromises() const;
  Status CheckSeeds(const std::vector<std::string>& lost, const std::vector<std::string>& seeds) const;
  void ReviewRestoredOffer();
  void ForgetOffers();
  Time WhenNewestWasReported() const;
  bool MayHaveBeenRestored() const;
  bool MayEndRestore();
  void SeekProof();
  void GoOnAfterColdStart(Catalog& catalog);
  void GoOnAfterLoss(Catalog& catalog, const CatalogStamp& found);
  void Upgrade(Catalog& catalog, const CatalogStamp& found);
  void AdvanceSequence(Catalog& catalog) const;
  void Send(Catalog catalog);
  void UpdateHeld();
  void NoteRepairs();

  Term& term_;
  const Events events_;
  Outsiders outsiders_;

  // The newest catalog found or made, in force or not. Null if there is none.
  CatalogHandle newest_;
  Uid own_cluster_;                     // the one that etcd names, or that has been proven
  CatalogHandle in_etcd_;               // null if it has none
  std::map<Uid, ClusterId> foundings_;  // of the restored clusters that nodes have reported
  std::set<Ballot> rivals_;             // of catalogs that are newer by their stamps, but of another history
  std::vector<std::string> moved_witnesses_;  // by the last catalog that was put off

  uint64_t epoch_in_etcd_ = 0;
  Time ballot_at_;
  bool has_restored_epoch_ = false;
  Uid restored_origin_;  // of most stamped disks, once they have disagreed
  std::optional<Time> restore_proven_at_;
  Time restore_ends_at_;
  std::optional<std::vector<std::string>> accepted_loss_;  // until the next save
  std::optional<uint64_t> restored_next_;                  // likewise
  std::string accepted_by_;
  Time loss_settles_by_;

  CatalogHandle pending_;  // on its way to the witnesses, or to etcd
  Bytes pending_bytes_;
  Time pending_since_;
  std::optional<EtcdRecord> writing_;  // taken, and not yet written
  Bytes saved_bytes_;
  Bytes in_force_bytes_;

  bool held_ = false;
  Time lacked_since_;
  Time witnesses_heard_at_;  // most of them
  Time next_note_at_;
  uint64_t noted_sequence_ = 0;  // of the last repair note
};

// In words, for refusals and warnings.
std::string DescribeAwaited(const std::vector<std::string>& awaited);

}  // namespace sheaf
