// Makes the copies that a node holds match the catalog.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/node_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/controller_link.h"
#include "shard/copy_fetch.h"
#include "shard/deletion_gate.h"
#include "shard/draft_intake.h"
#include "shard/duty.h"
#include "shard/shard_progress.h"

namespace sheaf {

// For each of its duties, the node seals the copy from its own rows if it can, and otherwise fetches it. That
// one rule covers publishing, catching up, a wiped or damaged disk, parked copies and new replicas, with or
// without a controller.
//
// Invariants:
// - A copy is reported as held only while it is durable, matches the catalog's checksum if there is one, and
//   no catalog that may be on this disk lets the node delete it.
// - A copy is deleted only if the known and the stored catalog both say so, and the DeletionGate agrees. On a
//   disk too full to store the catalog, the known one's record of a retirement or an abort is enough, since
//   nothing else could ever make room. On one that fails otherwise, that record frees only the copy's memory.
// - A repair keeps its progress. While the node lacks the current version, a transfer goes on although its
//   version has retired, and the copy that it makes stays as a foothold for the next, which is much shorter.
// - A copy that cannot be read, or whose content is not what the catalog says, is set aside. The node tries
//   its own disk again while it asks its peers.
class CopyKeeper {
 public:
  struct Summary {
    uint32_t held = 0;  // duties for published versions
    uint32_t missing = 0;
    bool holds_current = true;
    uint64_t own_rows = 0;  // of the current version, not counting parked copies
  };

  // `keys` lists the store's copies. `on_change` must lead to a call of Reconcile.
  CopyKeeper(NodeContext& context, CatalogKeeper& catalogs, const ControllerLink& link, DraftIntake& intake,
             Census& census, ShardStore& store, const std::vector<CopyKey>& keys,
             std::function<void()> on_change);

  // Starts whatever seals, fetches and deletions are due.
  void Reconcile();

  // The store has set these copies aside.
  void Forget(const std::vector<CopyKey>& keys);

  // A candidate that is not held, not failed, and yet has an error waits for a long repair of its base.
  std::vector<CopyReport> Reports() const;
  // As of the last Reconcile, and the report on one of them.
  const std::vector<Duty>& duties() const { return duties_; }
  CopyReport ReportOn(const Duty& duty) const;
  // Why the disk did not take a copy that is still wanted. Otherwise ok.
  Status DiskRefusal() const;
  Summary Summarize() const;

  // What it has kept for a while although a record lets it go, in words. Empty if there is nothing.
  std::string DescribeKept() const;

  // The copy, if it is held in the sense above.
  CopyHandle FindHeld(const CopyKey& key) const;

  // The answer to a peer's DeletionGate.
  NodeCopies Confirm(std::span<const CopyKey> keys) const;

  // Whether the store serves any shard of the version.
  bool Holds(const Uid& version) const;

  // The manifests of the versions that the store serves and the catalog did not list when they were loaded.
  std::span<const Manifest> uncatalogued() const { return uncatalogued_; }

  // Whether the store still serves a copy that was found to differ from the catalog. Setting it aside may
  // have to wait for the store's lane.
  bool has_wrong_copy() const { return !wrong_copies_.empty(); }

  // Rises whenever a copy is added or deleted.
  uint64_t store_changes() const { return store_changes_; }

 private:
  using ModelShard = std::pair<std::string, uint32_t>;

  // Towards a duty whose copy is not held.
  struct Effort {
    ModelShard shard;
    std::optional<Uid> draft;  // while the version is its candidate
    bool is_older = false;     // published, and not current
    bool is_backfill = false;  // the node had the current version when its transfer began
    bool gave_way = false;     // since its last search in vain
    bool sealing = false;
    bool is_head_start = false;  // that seal is no progress, since the node may reach no peer for the rest
    bool seal_failed = false;
    bool twin_tried = false;  // since the last fetch
    std::shared_ptr<CopyFetch> fetch;
    Status failure;  // one that the controller should hear of
    Time retry_at;
    Duration retry_pause{};
  };

  void Hold(const Copy& copy);
  const Duty* SuccessorOf(const CopyKey& key, const Manifest& manifest) const;
  bool IsFoothold(const CopyKey& key) const;
  std::set<CopyKey> CopiesOnDisk() const;
  void DropUnwanted();
  void RejectMismatched();
  void TendUnserved();
  void DropUnlisted();
  std::vector<CopyKey> WorthReloading() const;
  bool MayDropUnlisted();
  void AbandonNeedlessEfforts();
  void ReviewProgress();
  void WatchProgress();
  void CountProgress();
  void Drop(const CopyKey& key);
  void Unload(const CopyKey& key);
  void ChangeStore(std::function<void()> change, std::function<void()> done);
  bool IsHeld(const CopyKey& key) const;
  bool HasSurvived(const CopyKey& key) const;
  bool AwaitsLongRepair(const Duty& duty) const;
  bool AwaitsErasedIds(const Duty& duty) const;

  void Pursue(const Duty& duty, Effort& effort, bool may_fetch);
  std::optional<SealSpec> PlanSeal(const Duty& duty) const;
  std::optional<SealSpec> PlanHeadStart(const Duty& duty);
  std::optional<SealSpec> PlanTwin(const Duty& duty) const;
  std::vector<Uid> SameDraftsCopies(const CopyKey& key) const;
  void Seal(const Duty& duty, const SealSpec& spec, Effort& effort);
  void OnSealed(const CopyKey& key, const Result<CopyHandle>& copy);

  bool HasTransferSlot(const Effort& wanted) const;
  bool GivesWay(Effort& effort);
  Effort* EffortForCurrent(const ModelShard& shard);
  void Fetch(const Duty& duty, Effort& effort);
  void OnFetched(const CopyKey& key, const Result<CopyHandle>& copy);
  void RetryLater(Effort& effort);

  NodeContext& context_;
  CatalogKeeper& catalogs_;
  const ControllerLink& link_;
  DraftIntake& intake_;
  ShardStore& store_;
  std::function<void()> on_change_;
  DeletionGate gate_;
  const Time loaded_at_;

  std::vector<Duty> duties_;                          // most urgent first; they point into the known catalog
  std::map<CopyKey, std::vector<Digest>> held_;       // with the digests of its tables
  std::map<CopyKey, std::vector<uint64_t>> written_;  // as in a CopyReport, for the candidates that it sealed
  std::map<CopyKey, std::vector<LeftOutRows>> left_out_;  // likewise
  std::map<CopyKey, Effort> efforts_;                     // one stays until its seal or fetch has ended
  std::map<CopyKey, Manifest> footholds_;  // fetched, and the best base for a current version that is missing
  std::map<ModelShard, ShardProgress> progress_;  // one for the shard of each effort
  bool watching_progress_ = false;
  std::vector<Manifest> uncatalogued_;
  std::set<CopyKey> wrong_copies_;
  std::set<CopyKey> dropping_;
  std::set<CopyKey> unloaded_;  // retired, and kept only on the disk
  Unserved unserved_;           // as the store last told it
  bool tending_ = false;        // a try at that is due or under way
  bool dropping_unlisted_ = false;
  Duration reload_pause_{};
  uint64_t store_changes_ = 0;
};

}  // namespace sheaf
