// A node's copy of the catalog, in memory and on disk.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "model/read_messages.h"
#include "shard/catalog_files.h"
#include "shard/disk_traces.h"
#include "shard/node_context.h"
#include "shard/shown_view.h"
#include "store/copy.h"
#include "store/env.h"

namespace sheaf {

// Only catalogs that are in force come here, and each must follow the last. A catalog that a commit or a
// command may be waiting for is written at once, and any other after a while, so that a publish costs few
// syncs.
class CatalogKeeper {
 public:
  // `on_change` is called after known(), stored() or disk_full() has changed. No catalog is taken
  // that `is_left_behind`.
  CatalogKeeper(NodeContext& context, Env& env, std::function<void()> on_change,
                std::function<bool(const CatalogStamp&)> is_left_behind);

  // Reads the files, on the calling thread. If one is damaged, there is no catalog, and only one that fits
  // the disk's other records is taken. Fails if they come from a newer release.
  //
  // Files that cannot be read may hold the newest catalog of all. They are tried again and again, and
  // meanwhile nothing is stored.
  Status Load();
  // Why they cannot be read. Otherwise ok.
  const Status& unread() const { return unread_; }
  // A leader with proof has vouched for the known catalog, so such files may be replaced.
  void GiveUpUnread();
  // Fails if the disk has no sound catalog, and its other records are another cluster's.
  Status DiskFits() const;
  // Whether the known catalog is, or follows, one that was read from this disk.
  bool found_at_start() const { return found_at_start_; }

  // Takes an encoded catalog from a controller or a peer, if it is valid and may replace the known one.
  bool Offer(const Bytes& encoded);
  // The same for a patch, with the checksums that it leaves out.
  bool Offer(const BytePatch& patch, std::span<const CopyChecksum> checksums);
  // Does most of that one's work on Lane::kMemory, in case the patch is offered once `done` is called.
  void ReadAhead(const BytePatch& patch, std::function<void()> done);
  // The node has asked its peers. It takes the spare that Load found, if that is newer than all else.
  void OfferSpare();
  // A leader has vouched for the known catalog. Writes the spare, unless this process has and it is
  // still sound.
  void RenewSpare();
  // Takes those that the known catalog lacks.
  void Learn(std::span<const CopyChecksum> checksums);

  // What the leader's patches should apply to, or 0 after one has given the wrong bytes.
  uint64_t patch_base() const { return patch_base_; }
  // What a patch gives. Empty if it does not apply.
  Bytes Patched(const BytePatch& patch);
  // How many patches were offered that had not been read ahead.
  uint64_t read_in_place() const { return read_in_place_; }
  // Those of this node's duties.
  const std::vector<CopyChecksum>& checksums() const { return checksums_; }

  // Writes the known catalog without the usual delay.
  void StoreNow();

  // Reads the files back, and writes them again if one is damaged or gone.
  void Scrub();

  // Both are empty catalogs at first. References last until the next change.
  const Catalog& known() const { return *known_; }
  const Catalog& stored() const { return *stored_; }
  bool empty() const { return common_.empty(); }

  // Whether the stored catalog names another cluster than the configuration does. It is then never replaced.
  bool foreign() const { return IsForeign(*known_); }
  // Whether it has been offered a newer catalog of this cluster that does not follow its own.
  bool diverged() const { return diverged_; }
  // Of the last catalog with a version that the disk's other records have made it refuse.
  const CatalogStamp& ruled_out() const { return ruled_out_; }

  // Whether the last write failed for lack of space.
  bool disk_full() const { return last_write_.code() == Code::kNoSpace; }
  bool cannot_store() const { return !last_write_.ok(); }
  bool writing() const { return writing_; }

  // Whether a restart now might find a catalog that releases the node from this copy.
  bool MayFindReleased(const CopyKey& key) const { return released_at_.contains(key); }

  // What readers are told: the known catalog, except that a new version waits for an attempt to store it.
  // Otherwise a power cut and the loss of etcd could take back a version that a reader has seen.
  const Catalog& shown() const { return *shown_; }

  // The newest version that readers are sent to. It is shown()'s, unless the leader holds that back.
  uint64_t current() const { return view_->current(); }
  // See HeartbeatReply. Returns whether that is news.
  bool HoldAfter(uint64_t version);
  uint64_t hold_after() const { return hold_after_; }
  // As the leader has named them.
  CutOverPlan& cut_overs() { return cut_overs_; }
  const CutOverPlan& cut_overs() const { return cut_overs_; }

  // The view of shown(), or null while that lags.
  std::shared_ptr<const ShownView> view() const { return shown_ == known_ ? view_ : nullptr; }

  // Answers kGetView, once shown() has caught up.
  void ShowView(const GetViewRequest& request, const ReplyTask& reply);

 private:
  struct ReadPatch {
    uint64_t base = 0;  // both as in the patch
    uint64_t result = 0;
    Bytes common;
    Result<Catalog> catalog;
  };

  ReadPatch Read(const BytePatch& patch);
  Status TakeStored(Result<Catalog> catalog, bool synced, DiskTraces traces);
  void ReadAgain();
  bool MayAdopt(const Result<Catalog>& offered);
  void Adopt(Catalog catalog, Bytes common);
  void Announce();
  std::function<Status()> PrepareWrite();
  void Show(uint64_t newest_version);
  uint64_t ChooseCurrent() const;
  void StoreAfter(Duration delay);
  void Write();
  void WriteSpare();
  void OnWritten(std::shared_ptr<const Catalog> catalog, const Status& status);
  bool IsForeign(const Catalog& catalog) const {
    return catalog.cluster().Contradicts({context_.options.cluster_name, {}});
  }
  bool IsAwaited() const;
  bool IsDirty() const { return known_ != stored_ || damaged_; }
  void WarnOnce(const std::string& text);

  NodeContext& context_;
  Env& env_;
  std::function<void()> on_change_;
  std::function<bool(const CatalogStamp&)> is_left_behind_;

  std::shared_ptr<const Catalog> known_ = std::make_shared<Catalog>();
  std::shared_ptr<const Catalog> stored_ = known_;
  std::shared_ptr<const Catalog> shown_ = known_;
  Bytes common_;  // known_'s CommonPart, encoded
  uint64_t patch_base_ = 0;
  std::optional<ReadPatch> read_ahead_;
  std::shared_ptr<const Catalog> replaced_;  // the last known one, for the lane to free
  uint64_t read_in_place_ = 0;
  std::vector<CopyChecksum> checksums_;
  // What leads from the last snapshot to common_. Nothing if the next write must be a snapshot.
  std::optional<std::vector<BytePatch>> patches_;
  size_t logged_bytes_ = 0;  // by all writes since that snapshot
  std::shared_ptr<const ShownView> view_ = std::make_shared<ShownView>(shown_, 0);
  std::vector<std::pair<GetViewRequest, ReplyTask>> waiting_readers_;
  std::map<CopyKey, CatalogStamp> released_at_;  // the last catalog that said so, until a later one is stored

  std::optional<Catalog> spare_;
  CatalogStamp spared_;  // the last that was written
  bool spare_is_due_ = false;

  uint64_t hold_after_ = 0;
  CutOverPlan cut_overs_;
  Time write_at_ = kNever;
  Status unread_;
  DiskTraces traces_;  // while there is no catalog
  CatalogStamp ruled_out_;
  bool misfit_ = false;
  bool found_at_start_ = false;
  bool diverged_ = false;
  bool writing_ = false;
  bool damaged_ = false;  // a file
  bool hurried_ = false;  // StoreNow was called since the last write began
  Status last_write_;
  std::string last_warning_;
};

}  // namespace sheaf
