#include "control/proof.h"

#include <algorithm>
#include <utility>

#include "control/history.h"
#include "control/levels.h"
#include "control/membership.h"
#include "control/numbering.h"
#include "control/publication.h"
#include "control/recovery.h"
#include "control/repair_note.h"
#include "control/restore.h"
#include "protocol/catalog_changes.h"

namespace sheaf {
namespace {

// How long a live witness gets to sync, before it counts as awaited.
constexpr Duration kSyncGrace = 2s;
// How long the new witnesses get to store an accepted loss, before another is accepted or refused.
constexpr Duration kLossGrace = 20s;
// Proof usually comes sooner, and makes a repair note needless.
constexpr Duration kFirstNoteDelay = 1s;
constexpr Duration kNoteInterval = 200ms;
// Two restores whose clocks went back alike should still end at different moments, and so at different
// numbers.
constexpr uint32_t kLongestRestoreWaitMs = 2000;
// For a node to connect anew, and be sent a save a second time.
constexpr Duration kDeliveryPatience = 3 * kHeartbeatTimeout;

bool SameBytes(const Bytes& a, const Bytes& b) { return AsText(a) == AsText(b); }

// The stamp that says which cluster the node's disk belongs to.
const CatalogStamp& Allegiance(const Heartbeat& heartbeat) {
  const CatalogStamp& witnessed = heartbeat.witness.synced.stored;
  return Supersedes(witnessed, heartbeat.known) ? witnessed : heartbeat.known;
}

// If so, the node's disk is merely behind, and says nothing against the catalog by being somewhere else.
bool LedStraightTo(const Heartbeat& heartbeat, const Catalog& catalog) {
  return catalog.lineage.IsUnbrokenSince(catalog.stamp, Allegiance(heartbeat));
}

Ballot HighestBallot(const Heartbeat& heartbeat) {
  return std::max(
      {heartbeat.witness.taken.promised, heartbeat.known.ballot(), Ballot{heartbeat.known.noted.epoch, 0}});
}

// Of two histories that a restore has parted, ballots only say which had more elections. A cold start moves
// the sequence to the clock, so that says which went on later. It counts only if it forfeits no later
// version. Within one history, no catalog that was in force outlasts a newer one.
bool Outlasts(const CatalogStamp& in_force, const CatalogStamp& other) {
  if (in_force.cluster.empty() || in_force.cluster != other.cluster || in_force.unwitnessed) return false;
  return in_force.published >= other.published && in_force.revision.sequence > other.revision.sequence;
}

bool WasChosenOver(const Catalog& one, const Catalog& other) {
  return one.lineage.HasBranchBeyond(other.lineage) && !other.lineage.HasBranchBeyond(one.lineage);
}

// A rehearsal is its own origin.
Status CheckOrigin(const Heartbeat& heartbeat, const Uid& origin) {
  if (origin.empty() || heartbeat.origin.empty() || heartbeat.origin == origin) return {};
  const std::string& name = heartbeat.node.info.name;
  if (heartbeat.known.cluster == origin)
    return Error(kOtherCluster, name,
                 " was stamped without --rehearsal, and the others with it: stamp it again");
  if (heartbeat.ancestors.empty()) {
    return Error(kOtherCluster, name, " was stamped with --rehearsal, or not at all, unlike the others: ",
                 "put its snapshot back and stamp it like them, or give it an empty disk");
  }
  return Error(kOtherCluster, name, " has a snapshot of cluster ", heartbeat.origin,
               ", and the others of cluster ", origin, ": give it one of those, or an empty disk");
}

// Whether the node has lost a witness's disk, and the next that is wiped could cost a majority that may yet
// return.
bool IsMissedAsWitness(const Term& term, const std::string& name) {
  const auto is_wiped = [&](const WitnessId& witness) {
    const Heartbeat* report = term.fleet.LiveReport(witness.name);
    return report != nullptr && report->witness.taken.disk != witness.disk;
  };
  return Lists(NameWitnesses(*term.saved, is_wiped), name) && HasMajority(*term.saved, std::not_fn(is_wiped));
}

// That calls for an election, which is a cold start.
bool RestsOnMovedWitness(const Term& term) {
  const auto is_live = [&](const WitnessId& witness) { return IsLiveWitness(term, *term.saved, witness); };
  const auto is_original = [&](const WitnessId& id) { return IsOriginalWitness(term, *term.saved, id); };
  return HasMajority(*term.saved, is_live) && !HasMajority(*term.saved, is_original);
}

std::vector<std::string> FindMovedWitnesses(const Catalog& offered, const Catalog& known) {
  return NameWitnesses(offered, [&](const WitnessId& witness) {
    const auto before = known.members.find(witness.name);
    const auto after = offered.members.find(witness.name);
    return before != known.members.end() && after != offered.members.end() &&
           before->second.node.info.address != after->second.node.info.address;
  });
}

std::vector<std::string> SeatedNodes(const Catalog& catalog) {
  std::vector<std::string> names;
  for (const auto& seats : catalog.replicas) names.insert(names.end(), seats.begin(), seats.end());
  std::erase(names, "");
  std::ranges::sort(names);
  return names;
}

}  // namespace

Proof::Proof(Term& term, const EtcdRecord& found, Events events)
    : term_(term),
      events_(std::move(events)),
      newest_(found.catalog),
      in_etcd_(found.catalog),
      lacked_since_(term.now()) {
  if (newest_) {
    own_cluster_ = newest_->stamp.cluster;
    PutInForce(newest_, Encode(*newest_));
  }
  StartOver(std::max(found.epoch, newest_ ? newest_->stamp.revision.epoch : 0));
}

void Proof::StartOver(uint64_t above_epoch) {
  term_.ballot = {std::max(above_epoch, term_.ballot.epoch) + 1, term_.random.Next()};
  ballot_at_ = term_.now();
  pending_ = nullptr;
  restore_proven_at_.reset();
  const bool had_saved = std::exchange(term_.saved, nullptr) != nullptr;
  UpdateHeld();
  if (had_saved) events_.started_over();
}

void Proof::ReachLeastEpoch() {
  if (term_.saved && term_.ballot.epoch < term_.saved->least_epoch) StartOver(term_.saved->least_epoch);
}

bool Proof::Descends(const Uid& heir, const Uid& ancestor) const {
  const auto found = foundings_.find(heir);
  return found != foundings_.end() && found->second.DescendsFrom(ancestor);
}

// Whether neither etcd nor an administrator has named the cluster of the newest catalog.
bool Proof::IsOnlyTried() const {
  return newest_ && newest_->stamp.cluster != own_cluster_ && AwaitedFounding().empty();
}

// With etcd lost, the nodes' disks may be of several clusters. Until one is proven, the leader tries the one
// that was restored from the other, or else the one that most nodes have.
bool Proof::Outranks(const CatalogStamp& other) const {
  if (other.cluster.empty()) return false;
  if (!AwaitedFounding().empty()) return other.cluster == AwaitedFounding();
  if (!newest_ || newest_->stamp.cluster.empty()) return true;
  if (!SettledFounding().empty()) return false;
  if (Descends(other.cluster, newest_->stamp.cluster)) return true;
  if (Descends(newest_->stamp.cluster, other.cluster)) return false;
  const auto count_nodes = [&](const Uid& cluster) {
    const auto is_member = [&](const auto& node) {
      return term_.fleet.IsUp(node.first) && Allegiance(*node.second.report).cluster == cluster;
    };
    const auto is_outside = [&](const auto& node) {
      return node.second.may_be_right && node.second.stamp.cluster == cluster;
    };
    return std::ranges::count_if(term_.fleet.nodes(), is_member) +
           std::ranges::count_if(outsiders_.nodes(), is_outside);
  };
  return count_nodes(other.cluster) > count_nodes(newest_->stamp.cluster);
}

Uid Proof::SettledFounding() const {
  if (!AwaitedFounding().empty()) return AwaitedFounding();
  const CatalogHandle& shown = term_.in_force;
  return shown && shown->stamp.cluster == own_cluster_ ? own_cluster_ : Uid();
}

bool Proof::IsAhead(const CatalogStamp& stamp) const {
  if (stamp.cluster.empty() || rivals_.contains(stamp.ballot())) return false;
  return newest_ && stamp.cluster == newest_->stamp.cluster ? IsNewer(stamp, newest_->stamp)
                                                            : Outranks(stamp);
}

bool Proof::IsAheadInForce(const CatalogStamp& known) const {
  if (IsAhead(known)) return true;
  const bool has_only_a_nodes_word = newest_ != in_etcd_ && !pending_;
  return has_only_a_nodes_word && !rivals_.contains(known.ballot()) && Outlasts(known, newest_->stamp);
}

// A history that lacks etcd's catalog displaces it only if an administrator has chosen that one alone. After
// a restore, the ballots of the abandoned history say nothing.
bool Proof::IsRival(const Catalog& offered) const {
  const auto stands = [&](const CatalogHandle& own) {
    return own && !own->stamp.unwitnessed && offered.stamp.cluster == own->stamp.cluster &&
           !offered.Follows(own->stamp) && !WasChosenOver(offered, *own);
  };
  return stands(in_etcd_) || (stands(term_.in_force) && Outlasts(term_.in_force->stamp, offered.stamp)) ||
         (!IsAhead(offered.stamp) && newest_->lineage.HasBranchBeyond(offered.lineage));
}

// Disks that are said to have witnessed it report from other addresses, and know nothing of it. So those were
// copies. One disk shows that of a recovery if it cannot have forgotten, and otherwise it takes most. held()
// cannot tell, since the offer's ballot has made the leader start over.
bool Proof::IsOfCopy(const Catalog& offered) const {
  const auto is_original = [&](const WitnessId& witness) {
    const auto member = offered.members.find(witness.name);
    if (member == offered.members.end() || !IsLiveWitness(term_, offered, witness)) return false;
    const Heartbeat& report = *term_.fleet.LiveReport(witness.name);
    return !IsAhead(report.witness.synced.stored) && !LedStraightTo(report, offered) &&
           report.node.info.address != member->second.node.info.address;
  };
  const auto has_stayed = [&](const WitnessId& witness) {
    if (!is_original(witness)) return false;
    const Heartbeat& report = *term_.fleet.LiveReport(witness.name);
    const auto listed = in_etcd_->members.find(witness.name);
    return !report.catching_up && listed != in_etcd_->members.end() &&
           listed->second.node.info.address == report.node.info.address;
  };
  if (!in_etcd_ || offered.stamp.cluster != newest_->stamp.cluster) return false;
  return (!offered.witnesses.empty() && HasMajority(offered, is_original)) ||
         (offered.lineage.HasBranchBeyond(newest_->lineage) &&
          std::ranges::any_of(offered.witnesses, has_stayed));
}

// With etcd lost, only the witnesses can say where they have been. This one has stayed where its own catalog
// lists it, and never knew the leader whose catalog has its disk elsewhere.
bool Proof::Disputes(const WitnessId& witness) const {
  if (!IsLiveWitness(term_, *newest_, witness)) return false;
  const Heartbeat& report = *term_.fleet.LiveReport(witness.name);
  const auto listed = newest_->members.find(witness.name);
  return report.is_listed_here && listed != newest_->members.end() &&
         listed->second.node.info.address != report.node.info.address && !LedStraightTo(report, *newest_) &&
         std::max(report.known.ballot(), report.witness.synced.stored.ballot()) < newest_->stamp.ballot();
}

bool Proof::IsDisputed() const {
  return IsOnlyTried() && !pending_ &&
         !NameWitnesses(*newest_, std::bind_front(&Proof::Disputes, this)).empty();
}

void Proof::DropCopysOffer() {
  if (!IsDisputed() || !HasMajority(*newest_, std::bind_front(&Proof::Disputes, this))) return;
  term_.Log("the catalog at version ", newest_->stamp.published, " was witnessed by copies of the disks");
  std::set<Ballot> rivals = rivals_;
  rivals.insert(newest_->stamp.ballot());
  ForgetOffers();
  rivals_ = std::move(rivals);
}

bool Proof::IsEtcdBehind() const {
  if (!newest_ || newest_->stamp.cluster.empty()) return false;
  return !in_etcd_ || !newest_->Follows(in_etcd_->stamp) ||
         (term_.in_force && IsNewer(term_.in_force->stamp, in_etcd_->stamp));
}

// Whether a node's catalog in force is a better one to hand out, while the leader has made none.
bool Proof::HasNews(const CatalogStamp& known) const {
  if (term_.saved || !newest_ || known.cluster.empty() || !newest_->Follows(known)) return false;
  return !term_.in_force || Supersedes(known, term_.in_force->stamp);
}

bool Proof::AwaitsCatalog() const {
  return std::ranges::any_of(term_.fleet.nodes(), [&](const auto& node) {
    const Heartbeat* report = term_.fleet.LiveReport(node.first);
    return report != nullptr && (IsAheadInForce(report->known) || IsAhead(report->witness.synced.stored));
  });
}

// Only a witness that is said to have moved can show whether it was copied. The node sends its catalog again.
// If that was in force, etcd is behind, and proof would await every witness anyway.
bool Proof::PutsOff(const Catalog& offered, const CatalogStamp& known) {
  if (!in_etcd_ || (!term_.fleet.InElectionGrace() && !IsAheadInForce(known))) return false;
  moved_witnesses_ = FindMovedWitnesses(offered, *in_etcd_);
  return !AwaitedMovers().empty();
}

std::vector<std::string> Proof::AwaitedMovers() const {
  std::vector<std::string> names = moved_witnesses_;
  std::erase_if(names, [&](const std::string& name) {
    return term_.fleet.IsUp(name) || outsiders_.nodes().contains(name) ||
           (accepted_loss_ && Lists(*accepted_loss_, name));
  });
  return names;
}

void Proof::Offer(Catalog catalog, bool in_force, const CatalogStamp& known) {
  const auto offered = std::make_shared<const Catalog>(std::move(catalog));
  const CatalogStamp& stamp = offered->stamp;
  const Uid origin = offered->cluster().origin();
  if (!restored_origin_.empty() && origin != restored_origin_) return;
  if (newest_ && stamp.cluster == newest_->stamp.cluster && origin != newest_->cluster().origin()) return;
  const bool is_ahead = in_force ? IsAheadInForce(stamp) : IsAhead(stamp);
  if (is_ahead && (IsRival(*offered) || IsOfCopy(*offered))) {
    rivals_.insert(stamp.ballot());
    if (stamp.ballot() >= term_.ballot) StartOver(stamp.revision.epoch);
  } else if (is_ahead) {
    if (PutsOff(*offered, known)) return;
    moved_witnesses_.clear();
    term_.Log("a shard node has a newer catalog, at version ", stamp.published);
    // Promises to this ballot still hold, unless it has been used for a save.
    if (term_.saved || pending_ || stamp.ballot() >= term_.ballot) StartOver(stamp.revision.epoch);
    newest_ = offered;
    for (const auto& [name, node] : term_.fleet.nodes()) {
      if (node.report) term_.fleet.CompareWithListing(node.report->node, *newest_);
    }
    if (term_.in_force && !newest_->Follows(term_.in_force->stamp)) PutInForce(nullptr, {});
    term_.fleet.ForgetIf([this](const Heartbeat& report) { return !Judge(report).ok(); });
  }
  if (in_force && HasNews(stamp)) PutInForce(offered, Encode(*offered));
}

void Proof::PutInForce(CatalogHandle catalog, Bytes encoded) {
  term_.in_force = std::move(catalog);
  in_force_bytes_ = std::move(encoded);
}

Status Proof::Judge(const Heartbeat& heartbeat) const {
  if (!newest_) return {};
  const std::string& name = heartbeat.node.info.name;
  if (heartbeat.level < newest_->level) {
    return Error(kOtherCluster, name, " runs an older release, at level ", heartbeat.level,
                 ", and the catalog needs level ", newest_->level, ": upgrade it");
  }
  SHEAF_TRY(CheckOrigin(heartbeat, restored_origin_));
  // Under another ballot the history may be another, so the node is shown the catalog again.
  if (!heartbeat.ruled_out.cluster.empty() && heartbeat.ruled_out.ballot() == newest_->stamp.ballot()) {
    return Error(kOtherCluster, name,
                 " has no sound catalog, and its disk's other records are another cluster's: ",
                 "give it its own disk or an empty one");
  }
  const CatalogStamp& theirs = Allegiance(heartbeat);
  if (theirs.cluster != newest_->stamp.cluster) {
    // A witness may have stored a founding that never came into force.
    const bool is_free = heartbeat.known.cluster.empty() && theirs.published == 0;
    if (is_free || Outranks(theirs)) return {};
    const Uid own = AwaitedFounding().empty() ? newest_->stamp.cluster : AwaitedFounding();
    return Error(kOtherCluster, name, " has the disk of cluster ",
                 ClusterId{heartbeat.cluster_name, theirs.cluster}.ToString(), ", and this is ",
                 ClusterId{newest_->cluster_name, own}.ToString());
  }
  SHEAF_TRY(CheckOrigin(heartbeat, newest_->cluster().origin()));
  if (IsAhead(theirs) || IsAheadInForce(heartbeat.known) || !IsOtherHistory(*newest_, heartbeat.known, name))
    return {};
  return Error(kOtherHistory, name, " is at version ", heartbeat.known.published, " of another history, ",
               HistoryId(heartbeat.known.ballot()));
}

Status Proof::Admit(Heartbeat& heartbeat, HeartbeatReply& reply) {
  const std::string& name = heartbeat.node.info.name;
  const ClusterId theirs{heartbeat.cluster_name, Allegiance(heartbeat).cluster};
  const ClusterId configured{term_.options.cluster_name, {}};
  const bool may_be_right = !theirs.Contradicts(configured);
  Status refusal;
  if (may_be_right) {
    if (!heartbeat.ancestors.empty())
      foundings_.try_emplace(heartbeat.known.cluster, ClusterId{.ancestors = heartbeat.ancestors});
    for (const auto& [catalog, in_force] :
         {std::pair(&heartbeat.witnessed, false), std::pair(&heartbeat.catalog, true)}) {
      if (!catalog->has_value()) continue;
      SHEAF_TRY((*catalog)->Validate());
      Offer(**catalog, in_force, heartbeat.known);
      catalog->reset();
    }
    refusal = Judge(heartbeat);
  } else {
    refusal = Error(kOtherCluster, name, " has the disk of cluster ", theirs.ToString(), ", and this is ",
                    configured.ToString());
  }
  if (refusal.ok()) {
    outsiders_.Remove(name);
    if (newest_) term_.fleet.CompareWithListing(heartbeat.node, *newest_);
    if (HighestBallot(heartbeat) > term_.ballot) StartOver(HighestBallot(heartbeat).epoch);
    return {};
  }
  const auto is_same_process = [&](const Heartbeat& report) {
    return report.incarnation == heartbeat.incarnation;
  };
  term_.fleet.ForgetIf(is_same_process);
  const CatalogStamp& stamp = refusal.code() == kOtherHistory ? heartbeat.known : Allegiance(heartbeat);
  Outsiders::Node outsider{stamp, refusal, may_be_right, term_.now(), heartbeat.node.info.address};
  outsider.origin = heartbeat.origin;
  for (const CopyReport& copy : heartbeat.copies)
    outsider.highest_serial = std::max(outsider.highest_serial, SerialOf(copy.identity));
  if (outsiders_.Note(name, std::move(outsider))) term_.Log(refusal.message());
  // While the leader is only trying a cluster, its word should not take a node out of service.
  if (!may_be_right || refusal.code() == kOtherHistory || !SettledFounding().empty()) reply.refusal = refusal;
  return refusal;
}

bool Proof::Instruct(const Heartbeat& report, HeartbeatReply& reply) const {
  const WitnessReport& witness = report.witness;
  reply.send_catalog = IsAheadInForce(report.known) || HasNews(report.known);
  reply.send_witnessed = IsAhead(witness.synced.stored);
  // etcd's word is not enough, since it may have been restored.
  reply.vouches = SpeaksForWitnesses() && !IsAhead(report.known);
  reply.was_proven =
      term_.saved && !IsAhead(report.known) && !IsMissedAsWitness(term_, report.node.info.name);
  if (epoch_in_etcd_ == term_.ballot.epoch && witness.taken.promised < term_.ballot)
    reply.promise = term_.ballot;
  if (pending_ && witness.taken.stored != pending_->stamp &&
      pending_->HasWitness({report.node.info.name, witness.taken.disk})) {
    reply.to_witness = pending_bytes_;
  }
  return reply.send_catalog || reply.send_witnessed || reply.promise || !reply.to_witness.empty();
}

bool Proof::HasPromised(const WitnessId& witness) const {
  if (!IsLiveWitness(term_, *newest_, witness)) return false;
  const Heartbeat& report = *term_.fleet.LiveReport(witness.name);
  if (report.has_met_heir && IsOnlyTried()) return false;
  return report.witness.synced.promised == term_.ballot && Judge(report).ok();
}

bool Proof::HasStored(const WitnessId& witness) const {
  if (!term_.fleet.WasHeard(witness.name)) return false;
  const WitnessState& record = term_.fleet.nodes().at(witness.name).report->witness.synced;
  return record.disk == witness.disk && record.stored == pending_->stamp;
}

bool Proof::IsPendingStored() const {
  const auto by_original = [&](const WitnessId& witness) {
    return HasStored(witness) &&
           !(term_.saved && MayBeCopy(*term_.fleet.nodes().at(witness.name).report, *term_.saved));
  };
  return HasMajority(*pending_, std::bind_front(&Proof::HasStored, this)) &&
         (!term_.saved || term_.saved->witnesses.empty() || IsMajority(pending_->witnesses, by_original));
}

bool Proof::HaveLiveNodesPromised() const {
  return std::ranges::all_of(term_.fleet.nodes(), [&](const auto& node) {
    const Heartbeat* report = term_.fleet.LiveReport(node.first);
    return report == nullptr || report->witness.failing || report->witness.synced.promised == term_.ballot;
  });
}

// A node with an empty disk or another cluster's has no vote, but it hides nothing. One that cannot read its
// record may, and so may one that was refused before it could send its catalog.
bool Proof::HaveAllWitnessesReported() const {
  const auto may_know_better = [&](const WitnessId& witness) {
    if (const Heartbeat* report = term_.fleet.LiveReport(witness.name))
      return report->witness.taken.disk.empty();
    const auto outsider = outsiders_.nodes().find(witness.name);
    if (outsider == outsiders_.nodes().end()) return true;
    const CatalogStamp& stamp = outsider->second.stamp;
    const Uid& origin = outsider->second.origin;
    return stamp.cluster == newest_->stamp.cluster && IsAheadInForce(stamp) &&
           (origin.empty() || origin == newest_->cluster().origin());
  };
  return NameWitnesses(*newest_, may_know_better).empty();
}

// Only live witnesses may pass.
bool Proof::HasCaughtUpMajority(const WitnessFilter& passes) const {
  return HasMajority(*newest_, [&](const WitnessId& witness) {
    return passes(witness) && !term_.fleet.LiveReport(witness.name)->catching_up;
  });
}

bool Proof::IsColdStart() const {
  return newest_ && !HasCaughtUpMajority(std::bind_front(&Proof::HasPromised, this));
}

bool Proof::HasEnoughPromises() const {
  if (!HasMajority(*newest_, std::bind_front(&Proof::HasPromised, this))) return false;
  // That a restarted witness was quicker to promise than the others makes no cold start.
  const auto is_live = [&](const WitnessId& witness) { return IsLiveWitness(term_, *newest_, witness); };
  if (IsColdStart() && HasCaughtUpMajority(is_live) && term_.now() - ballot_at_ < kSyncGrace) return false;
  return !NeedsEveryWitness() || HaveAllWitnessesReported();
}

std::vector<std::string> Proof::Awaited() const {
  if (held_ || !newest_) return {};
  if (newest_->stamp.unwitnessed && !newest_->stamp.cluster.empty()) {
    std::vector<std::string> names = SeatedNodes(*newest_);
    std::erase_if(names, [&](const std::string& name) {
      const WitnessState* record = LiveWitness(term_, *newest_, name);
      return record != nullptr && HasPromised({name, record->disk});
    });
    return names;
  }
  if (HasPutOffCatalog()) return AwaitedMovers();
  return NameWitnesses(*newest_, [&](const WitnessId& witness) {
    return pending_ ? !HasStored(witness) : !HasPromised(witness);
  });
}

void Proof::Tick() {
  outsiders_.Advance(term_.now());
  if (term_.saved && RestsOnMovedWitness(term_)) StartOver(term_.ballot.epoch);
  if (!term_.saved && !pending_) {
    if (newest_ && newest_->just_restored) ReviewRestoredOffer();
    DropCopysOffer();
    SeekProof();
  }
  UpdateHeld();
  if (LackedFor() >= kFirstNoteDelay && term_.now() >= next_note_at_) NoteRepairs();
}

void Proof::UpdateHeld() {
  const auto is_live = [&](const WitnessId& witness) { return IsLiveWitness(term_, *term_.saved, witness); };
  const bool is_stuck = pending_ && term_.now() - pending_since_ > kSyncGrace && !IsPendingStored();
  const bool held = term_.saved && !is_stuck && HasMajority(*term_.saved, is_live);
  if (std::exchange(held_, held) && !held) lacked_since_ = term_.now();
  if (held) witnesses_heard_at_ = WhenMostReported(term_, *term_.saved);
}

// Until a restore has ended, the operator may still exchange snapshots, and a stray one may have come first.
void Proof::ReviewRestoredOffer() {
  std::map<Uid, int> disks;
  for (const auto& [name, node] : term_.fleet.nodes()) {
    if (term_.fleet.IsUp(name) && node.report->known.cluster == newest_->stamp.cluster)
      ++disks[newest_->cluster().origin()];
  }
  for (const auto& [name, node] : outsiders_.nodes()) {
    if (node.stamp.cluster != newest_->stamp.cluster || node.origin.empty()) continue;
    const int alike = ++disks[node.origin];
    if (alike <= disks[newest_->cluster().origin()]) continue;
    restored_origin_ = node.origin;
    return ForgetOffers();
  }
  if (WhenNewestWasReported() >= term_.now() - kElectionGrace) return;
  restored_origin_ = {};
  ForgetOffers();
}

// It then knows as much as a new leader would.
void Proof::ForgetOffers() {
  newest_ = in_etcd_;
  PutInForce(in_etcd_, in_etcd_ ? Encode(*in_etcd_) : Bytes());
  rivals_.clear();
  term_.fleet.ForgetIf([this](const Heartbeat& report) {
    return !term_.fleet.IsUp(report.node.info.name) || !Judge(report).ok();
  });
  StartOver(term_.ballot.epoch);
}

Time Proof::WhenNewestWasReported() const {
  Time last = Time::min();
  for (const auto& [name, node] : term_.fleet.nodes()) {
    if (!node.report) continue;
    const CatalogStamp& theirs = Allegiance(*node.report);
    if (theirs.cluster == newest_->stamp.cluster && !IsNewer(newest_->stamp, theirs))
      last = std::max(last, node.reported);
  }
  return last;
}

Status Proof::ForgetAbsentCluster() {
  if (!IsOnlyTried() || pending_) return {};
  for (const auto& [name, node] : term_.fleet.nodes()) {
    if (!term_.fleet.IsUp(name) || Allegiance(*node.report).cluster.empty()) continue;
    return Error(Code::kConflict, "the cluster ", newest_->cluster().ToString(), " already exists on ", name,
                 ", which is running: stop it first");
  }
  ForgetOffers();
  return {};
}

// A power cut leaves etcd in step with the witnesses. A founding that never came into force has nothing to
// lose.
bool Proof::MayHaveBeenRestored() const {
  const auto lacks_etcds_save = [&](const WitnessId& witness) {
    return IsLiveWitness(term_, *in_etcd_, witness) &&
           IsNewer(in_etcd_->stamp, term_.fleet.LiveReport(witness.name)->witness.synced.stored);
  };
  const bool is_etcd_ahead = in_etcd_ && !HasMajority(*in_etcd_, std::not_fn(lacks_etcds_save));
  return IsColdStart() && (IsEtcdBehind() || is_etcd_ahead) &&
         (newest_->next_number > 1 || (term_.in_force && !term_.in_force->stamp.cluster.empty()));
}

bool Proof::MayEndRestore() {
  if (!restore_proven_at_) {
    restore_proven_at_ = term_.now();
    restore_ends_at_ = term_.now() + (term_.random.Below(kLongestRestoreWaitMs) * 1ms);
  }
  return term_.now() >= restore_ends_at_ && WhenNewestWasReported() > *restore_proven_at_;
}

bool Proof::SaveIsUndelivered() const {
  if (!pending_ || term_.now() - pending_since_ < kDeliveryPatience) return false;
  const auto reports = [&](const WitnessId& witness) {
    if (!term_.fleet.WasHeard(witness.name)) return false;
    const Fleet::Node& node = term_.fleet.nodes().at(witness.name);
    return node.reported > pending_since_ + kHeartbeatTimeout &&
           term_.now() - node.reported < kDeliveryPatience && !node.report->witness.failing &&
           node.report->witness.synced.disk == witness.disk;
  };
  const auto has_taken = [&](const WitnessId& witness) {
    return reports(witness) &&
           term_.fleet.nodes().at(witness.name).report->witness.taken.stored == pending_->stamp;
  };
  return HasMajority(*pending_, reports) && !HasMajority(*pending_, has_taken);
}

void Proof::SeekProof() {
  if (epoch_in_etcd_ != term_.ballot.epoch || AwaitsCatalog()) return;
  // The choice of a cluster is final, so the nodes of any other get time to speak. Witnesses that have
  // caught up know whether theirs has an heir.
  if (IsOnlyTried() && IsColdStart() && term_.fleet.InElectionGrace()) return;
  // Or a later snapshot, whose node has yet to start, would outrank the restored cluster once etcd is lost.
  if (newest_ && newest_->just_restored && !std::exchange(has_restored_epoch_, true))
    return StartOver(DrawRestoredEpoch(term_));
  const bool upgrades = newest_ && newest_->stamp.unwitnessed && !newest_->stamp.cluster.empty();
  const bool proven = upgrades ? Awaited().empty() : !newest_ || HasEnoughPromises();
  if (!proven) {
    const auto is_lost = [&](const std::string& name) { return Lists(*accepted_loss_, name); };
    if (!accepted_loss_ || !std::ranges::all_of(Awaited(), is_lost)) return;
    if (!HaveLiveNodesPromised() && term_.now() - ballot_at_ < kSyncGrace) return;
  }
  // The first save must list the witnesses where they are, and records no move while the old lease lasts.
  const auto may_be_listed = [&](const WitnessId& witness) {
    return HasPromised(witness) && !term_.fleet.HasLeasedToNamesake(witness.name);
  };
  if (proven && newest_ && !HasMajority(*newest_, may_be_listed)) return;
  if (newest_ && newest_->just_restored && !MayEndRestore()) return;

  // The found catalog may be a save that never came into force, so it is saved as it is before any edit. A
  // repair note on it only added addresses and holders, and stays.
  Catalog catalog = newest_ ? *newest_ : Catalog();
  if (term_.in_force) MergeRepairNote(*term_.in_force, catalog);
  UpgradeStored(catalog);
  const CatalogStamp found = catalog.stamp;
  catalog.lineage.Succeed(found);
  catalog.stamp.revision = {term_.ballot.epoch, found.revision.sequence};
  catalog.stamp.term = term_.ballot.term;
  catalog.stamp.noted = {};
  catalog.stamp.unwitnessed = false;
  if (catalog.cluster_name.empty()) catalog.cluster_name = term_.options.cluster_name;
  if (!proven) {
    GoOnAfterLoss(catalog, found);
    if (catalog.witnesses.empty()) return;
    loss_settles_by_ = term_.now() + kLossGrace;
  } else if (upgrades) {
    Upgrade(catalog, found);
  } else if (IsColdStart()) {
    GoOnAfterColdStart(catalog);
  }
  if (catalog.just_restored) FinishRestore(term_, *newest_, catalog);
  accepted_loss_.reset();
  restored_next_.reset();
  term_.Log("leading in epoch ", term_.ballot.epoch, ", at version ", catalog.stamp.published);
  if (catalog.stamp.cluster.empty()) DealAllSeats(term_, catalog);
  AdvanceSequence(catalog);
  Send(std::move(catalog));
}

void Proof::GoOnAfterColdStart(Catalog& catalog) {
  catalog.lineage.unbroken_leaders = 0;
  RegisterNodes(term_, catalog);  // A copy must not pass its witnesses off as the originals.
  if (MayHaveBeenRestored()) {
    SkipPastRestoredClocks(term_, catalog);
    catalog.resumed_at = catalog.next_number;
  } else if (catalog.next_number > 1) {
    SkipToFreshNumber(term_, catalog);
  } else {
    return;  // A local cluster's first version is 1, however often it has started.
  }
  // A lost history may have had this epoch too, and a router with its view must not meet this leader's terms.
  catalog.stamp.revision.sequence = std::max(catalog.stamp.revision.sequence, catalog.next_number);
  RecordEvent(term_, catalog,
              {.action = "cold-start", .detail = Cat("the next version is ", catalog.next_number)});
}

void Proof::GoOnAfterLoss(Catalog& catalog, const CatalogStamp& found) {
  RegisterNodes(term_, catalog);
  catalog.witnesses.clear();
  catalog.incoming.clear();
  if (ChooseWitnesses(term_, catalog).empty()) {
    // All that are left may be draining, and nobody can undrain them without proof.
    for (auto& [name, member] : catalog.members) member.draining = member.draining && !term_.fleet.IsUp(name);
  }
  catalog.witnesses = ChooseWitnesses(term_, catalog);
  if (catalog.witnesses.empty()) return;
  const Status doubt(
      Code::kUnknownOutcome,
      "an administrator accepted the loss of nodes that may have published this draft, and the "
      "cluster goes on without it");
  while (!catalog.drafts.empty()) AbortDraft(term_, catalog, catalog.drafts.front(), doubt);
  MayHaveBeenRestored() ? SkipPastRestoredClocks(term_, catalog) : SkipToFreshNumber(term_, catalog);
  BranchOff(catalog, found, term_.ballot, std::max(restored_next_.value_or(0), catalog.next_number));
  RecordEvent(term_, catalog,
              {.who = accepted_by_,
               .action = "recover",
               .detail = Cat("going on without ", JoinNames(Awaited()), "; the next version is ",
                             catalog.next_number)});
}

void Proof::Upgrade(Catalog& catalog, const CatalogStamp& found) {
  // All of them at first, so that two leaders that both upgrade cannot choose separate majorities.
  for (const std::string& name : SeatedNodes(catalog))
    catalog.witnesses.push_back({name, LiveWitness(term_, catalog, name)->disk});
  for (const DraftRecord& draft : std::vector(catalog.drafts)) {
    if (draft.proposed_in != 0) continue;
    AbortDraft(term_, catalog, draft,
               {Code::kCancelled, "the cluster was upgraded while the draft was open"});
  }
  catalog.lineage.branches.push_back({found, term_.ballot, catalog.next_serial, catalog.next_serial});
  term_.Log("converting the catalog to format ", kCatalogFormat);
  GoOnAfterColdStart(catalog);
}

// Past any repair note too, so that readers take the next view.
void Proof::AdvanceSequence(Catalog& catalog) const {
  uint64_t& sequence = catalog.stamp.revision.sequence;
  sequence =
      std::max({sequence, noted_sequence_, term_.in_force ? term_.in_force->stamp.noted.sequence : 0}) + 1;
}

bool Proof::Save() {
  Catalog& catalog = term_.catalog;
  if (!catalog.stamp.cluster.empty() && catalog.witnesses.empty()) {
    if (HaveLiveNodesPromised() || term_.now() - ballot_at_ > kSyncGrace)
      catalog.witnesses = ChooseWitnesses(term_, catalog);
    // Alone, a witness of a founding that was given up could later prove it, beside the next.
    if (catalog.witnesses.size() < Quorum(catalog)) catalog.witnesses.clear();
    if (catalog.witnesses.empty()) return false;
    catalog.lineage.branches = {{.parent = term_.saved->stamp, .ballot = term_.ballot}};
  }
  // Only a newer catalog takes a repair note's place.
  const bool is_noted = noted_sequence_ >= catalog.stamp.revision.sequence;
  if (!is_noted && SameBytes(Encode(catalog), saved_bytes_)) return true;
  if (is_noted || !SameBytes(Encode(NewsPart(catalog)), Encode(NewsPart(*term_.saved))))
    AdvanceSequence(catalog);
  Send(catalog);
  return true;
}

void Proof::Send(Catalog catalog) {
  SHEAF_CHECK(catalog.Validate().ok());
  newest_ = pending_ = std::make_shared<const Catalog>(std::move(catalog));
  pending_bytes_ = Encode(*pending_);
  pending_since_ = term_.now();
}

std::optional<EtcdRecord> Proof::TakeWrite() {
  if (writing_) return std::nullopt;
  if (epoch_in_etcd_ != term_.ballot.epoch) {
    writing_ = {term_.ballot.epoch, nullptr};
  } else if (pending_ && IsPendingStored()) {
    writing_ = {term_.ballot.epoch, pending_};
  }
  return writing_;
}

void Proof::OnWritten() {
  const EtcdRecord written = *std::exchange(writing_, std::nullopt);
  epoch_in_etcd_ = written.epoch;
  if (written.catalog == nullptr || written.catalog != pending_) return;
  if (!term_.saved) {
    term_.catalog = *pending_;
    if (!pending_->witnesses.empty()) term_.fleet.OnProven();
  }
  term_.saved = std::exchange(pending_, nullptr);
  saved_bytes_ = pending_bytes_;
  own_cluster_ = term_.saved->stamp.cluster;
  in_etcd_ = term_.saved;
  const CatalogHandle before = term_.in_force;
  PutInForce(term_.saved, saved_bytes_);
  // A note that was made while this save was on its way still holds.
  if (before && noted_sequence_ > term_.saved->stamp.revision.sequence) {
    Catalog noted = *term_.saved;
    MergeRepairNote(*before, noted);
    PutNoteInForce(std::move(noted));
  }
  UpdateHeld();
  events_.saved();
}

// The note leaves the catalog's place in history as it was, so a stale catalog cannot come to look newest.
void Proof::NoteRepairs() {
  next_note_at_ = term_.now() + kNoteInterval;
  if (!term_.in_force || term_.in_force->stamp.cluster.empty() || epoch_in_etcd_ != term_.ballot.epoch ||
      IsDisputed())
    return;
  Catalog noted = *term_.in_force;
  AddRepairs(term_, noted);
  if (!SameBytes(Encode(noted), in_force_bytes_)) PutNoteInForce(std::move(noted));
}

void Proof::PutNoteInForce(Catalog noted) {
  if (term_.saved) MergeRepairNote(noted, term_.catalog);
  noted_sequence_ =
      std::max({noted_sequence_, noted.stamp.noted.sequence, newest_->stamp.revision.sequence}) + 1;
  noted.stamp.noted = {term_.ballot.epoch, noted_sequence_};
  SHEAF_CHECK(noted.Validate().ok());
  Bytes encoded = Encode(noted);
  PutInForce(std::make_shared<const Catalog>(std::move(noted)), std::move(encoded));
}

// The newest catalog that live nodes or a backup of etcd have may be that of machines which were retired long
// ago.
Status Proof::CheckSeeds(const std::vector<std::string>& lost, const std::vector<std::string>& seeds) const {
  std::vector<std::string> unknown = seeds;
  for (const std::string& address : lost) std::erase(unknown, address);
  std::erase_if(unknown, [&](const std::string& name) { return term_.fleet.WasHeard(name); });
  for (const auto& [name, member] : newest_->members) std::erase(unknown, member.node.info.address);
  for (const auto& [name, node] : term_.fleet.nodes()) std::erase(unknown, node.address);
  if (unknown.empty()) return {};
  return Error(Code::kConflict, "the newest catalog that can be found is at version ",
               newest_->stamp.published, ", and the seeds ", JoinNames(unknown),
               " have not reported. They may know a later one: start them, or add them to --accept-loss");
}

Status Proof::AcceptLoss(const std::vector<std::string>& lost, const std::vector<std::string>& seeds) {
  if (held_) return {};
  const std::string asking = "the leader is asking the live shard nodes what they know";
  Status in_progress(Code::kNotLeader, asking);
  if (LackedFor() < kSyncGrace || term_.now() - ballot_at_ < kSyncGrace) return in_progress;
  if (pending_ && term_.now() < loss_settles_by_) return in_progress;
  std::vector<std::string> unnamed = Awaited();
  if (unnamed.empty()) return in_progress;
  std::erase_if(unnamed, [&](const std::string& name) { return Lists(lost, name); });
  if (!unnamed.empty()) {
    return Error(Code::kInvalidArgument, "the cluster also awaits ", JoinNames(unnamed),
                 ": name every node whose loss you accept");
  }
  SHEAF_TRY(CheckSeeds(lost, seeds));
  if (!accepted_loss_) StartOver(term_.ballot.epoch + kSkippedAtLoss);
  accepted_loss_ = lost;
  accepted_by_ = term_.caller;
  restored_next_.reset();
  loss_settles_by_ = term_.now() + kLossGrace;
  return {Code::kUnavailable, asking};
}

Status Proof::GoOnAfterRestore(uint64_t next_version) {
  const bool lacks_only_reports = !term_.saved && !pending_ && !AwaitsCatalog() && NeedsEveryWitness() &&
                                  !newest_->stamp.unwitnessed &&
                                  HasMajority(*newest_, std::bind_front(&Proof::HasPromised, this));
  if (!lacks_only_reports) return {};
  Status accepted = AcceptLoss(Awaited(), {});
  if (accepted.code() == Code::kUnavailable) restored_next_ = next_version;
  return accepted;
}

RecoveryStatus Proof::Describe() const {
  RecoveryStatus status{.awaited = Awaited(), .awaited_founding = AwaitedFounding()};
  if (newest_) {
    status.witnesses = NameWitnesses(*newest_, [](const WitnessId&) { return true; });
    status.next_version = newest_->next_number;
  }
  outsiders_.Describe(status);
  // It has been given a sound disk since, or is a namesake of a sound one.
  std::erase_if(status.foreign, [&](const ForeignNode& node) {
    return !outsiders_.nodes().contains(node.name) &&
           (term_.fleet.IsUp(node.name) || term_.fleet.IsRouterUp(node.name));
  });
  return status;
}

std::string DescribeAwaited(const std::vector<std::string>& awaited) {
  if (awaited.empty()) return "the leading controller is waiting to hear from the shard nodes";
  return Cat("nothing can change until more of these witnesses return with their disks: ", JoinNames(awaited),
             " (if they are gone for good, see sheaf recover)");
}

}  // namespace sheaf
