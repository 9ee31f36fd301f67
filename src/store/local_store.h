// The one ShardStore. Its methods are in a file for each job: local_store_*.cc, and local_store.cc for the
// list of copies and the accounts that they all keep.
//
// What reaches the disk, in which order:
// - A segment's content is synced before the list of copies names it. One sync of the folder then covers the
//   segment's name and the list's. Only after that does Seal succeed.
// - A compaction also syncs the folder before it writes the list, since old copies will depend on the new
//   name.
// - When writing the list fails, the disk may hold the old list or the new. So a segment that a kept copy
//   needs under either is not removed until a later write has succeeded.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "base/status.h"
#include "store/copy_directory.h"
#include "store/draft.h"
#include "store/list_file.h"
#include "store/loader.h"
#include "store/restoration.h"
#include "store/scrubber.h"
#include "store/set_aside.h"
#include "store/store.h"
#include "store/sweep.h"
#include "store/table_builder.h"

namespace sheaf {

// One table of a copy that is being sealed.
struct SealedTable {
  Chain chain;
  Snapshot::Handle snapshot;
};

struct ReservedDraft {
  Draft records;
  uint64_t reserved_bytes = 0;    // Its staged tables have taken their part of this from the heap.
  uint64_t index_copy_bytes = 0;  // The part that is for pages which a delta copies.
  uint64_t guessed_bytes = 0;     // The same for patches of unknown size, for as long as it fits.
  std::map<std::string, ExpectedTable> tables;  // Announced or seen.
  // Set once the heap alone is too small: what the free slots of those tables can take.
  uint64_t reused_bytes = 0;
  // The replaced tables that have been filtered, as they were before, for the next seal.
  std::map<std::string, Snapshot::Handle> unfiltered;
};

class LocalStore final : public ShardStore {
 public:
  LocalStore(Env& env, const StoreOptions& options) : env_(env), options_(options) {}

  Status Recover(std::span<const CopyKey> first);
  Damage LoadRest() override;
  void ShowRest() override { Publish(); }

  CopyHandle Find(const CopyKey& key) const override { return directory_.Find(key); }
  StoreUsage usage() const override {
    return {memory_bytes_, reserved_bytes_, disk_bytes_, upkeep_bytes_,  damaged_,
            check_due_,    sweep_overdue_,  purging_,    awaits_readers_};
  }
  std::vector<CopyKey> List() const override { return KeysOf(copies_); }
  std::vector<DraftKey> ListDrafts() const override { return KeysOf(drafts_); }

  Status BeginDraft(const DraftKey& key, uint64_t memory_bytes,
                    std::span<const ExpectedTable> expected) override;
  Status Append(const DraftKey& key, const std::string& writer, uint64_t sequence,
                std::span<const RecordBatch> batches, std::optional<uint32_t> part) override;
  Result<CopyHandle> Seal(const SealSpec& spec, std::optional<Conflict>* conflict) override;
  Result<std::optional<std::vector<RecordBatch>>> ReadBack(const DraftKey& key, const std::string& writer,
                                                           uint64_t sequence) override {
    SHEAF_ASSIGN(ReservedDraft* const draft, FindDraft(key));
    return draft->records.ReadBack(writer, sequence);
  }
  std::optional<uint64_t> CountPatched(const DraftKey& key, const std::string& table) override {
    const Result<ReservedDraft*> draft = FindDraft(key);
    return draft.ok() ? (*draft)->records.DistinctUpserts(table) : std::nullopt;
  }
  std::vector<LeftOutRows> LeftOutOf(const CopyKey& key) const override {
    const auto held = copies_.find(key);
    return held != copies_.end() ? held->second.left_out : std::vector<LeftOutRows>();
  }
  void CloseDraft(const DraftKey& key) override;
  void Drop(const CopyKey& key) override;
  Unserved ListUnserved() const override;
  void Reject(const CopyKey& key) override;
  void Unload(const CopyKey& key) override;
  std::vector<CopyHandle> Reload(std::span<const CopyKey> keys) override;
  void DropUnlisted() override;
  Result<bool> Maintain() override;
  void Purge() override;
  ScrubProgress Scrub(uint64_t max_bytes) override;
  Damage CheckMemory(std::span<const CopyKey> keys) override;

 private:
  template <class Map>
  static std::vector<CopyKey> KeysOf(const Map& map) {
    std::vector<CopyKey> keys;
    keys.reserve(map.size());
    for (const auto& [key, value] : map) keys.push_back(key);
    return keys;
  }

  Result<ReservedDraft*> FindDraft(const DraftKey& key);
  Status Reserve(ReservedDraft& draft, uint64_t bytes, bool is_guess);
  bool SqueezeFor(ReservedDraft& draft);
  Status ReserveWithIndex(ReservedDraft& draft, uint64_t row_bytes);
  uint64_t ReusableBytes(const ReservedDraft& draft) const;
  void Stage(ReservedDraft& draft, std::span<const ExpectedTable> expected);

  Result<CopyHandle> SealNew(const SealSpec& spec, Draft* draft, std::optional<Conflict>* conflict);
  Result<SealedTable> SealOne(const SealTable& table, const HeldCopy* base, Draft* draft, bool reuses_slots,
                              TableBuilder& builder) const;
  Result<std::vector<LeftOutRows>> Filter(const SealSpec& spec, std::span<SealedTable> tables,
                                          SegmentShelf& shelf);
  // Writes one table's chunks of a new layer, if it needs any.
  using LayerWriter =
      std::function<Status(size_t table, const std::function<Status(const RecordBatch&)>& write)>;
  Result<std::vector<Digest>> AddLayer(const SealSpec& spec, std::span<SealedTable> tables,
                                       SegmentShelf& shelf, const LayerWriter& fill);
  Status EnsureDurable(const CopyKey& key);

  Result<bool> MaintainStep(bool repacks);
  Result<bool> RestoreStep();
  Result<bool> SweepStep();
  void OweSweep(uint64_t written_bytes, size_t chunks);
  const Compaction* compaction() const {
    return restoration_ ? static_cast<const Compaction*>(&*restoration_) : sweep_ ? &*sweep_ : nullptr;
  }
  Status CommitCompaction(const Compaction& compaction);
  void NoteDamaged(uint64_t segment);
  void Load(const CopyList& list, Damage& damage, LoadedTables spared = {});
  void RecoverLostLists();
  bool MendMemory(std::span<const CopyKey> keys);
  void SuspectMemory() { memory_suspect_ = check_due_ = true; }
  void ReloadFromDisk(const Scrubber::Findings& findings);
  bool LoadBeside(const CopyList& list, LoadedTables spared);

  CopyList CurrentList() const;
  std::set<SegmentRef> ListedSegments() const;
  Status WriteList(const CopyList& list, const CopyRecord* replacement = nullptr);
  Status WriteListWith(const RecordHandle& record);
  uint64_t NewSegmentNumber();
  void Publish();
  void Tidy();
  void UpdateUsage();
  void CountMemory();

  Env& env_;
  StoreOptions options_;
  std::shared_ptr<PageHeap> heap_ =
      std::make_shared<PageHeap>(options_.memory_limit_bytes, options_.index_seed);
  ListFile list_file_{env_, options_.is_upgraded, [this] { return NewSegmentNumber(); }};
  HeldCopies copies_;
  CopyDirectory directory_;  // The handles of `copies_`, for other threads.
  SetAside aside_{env_};     // No key is both here and in `copies_`.
  CopyList unloaded_;        // These two are for LoadRest.
  LoadedTables loaded_early_;
  std::map<DraftKey, ReservedDraft> drafts_;
  std::optional<Restoration> restoration_;  // At most one of these two runs.
  std::optional<Sweep> sweep_;
  SweepGoal sweep_goal_{.dead_share = options_.dead_share};
  bool sweep_is_stale_ = false;    // The goal or the copies have changed since it was planned.
  uint64_t sweep_owed_bytes_ = 0;  // Of work that its next step does besides its own.
  std::optional<Scrubber> scrubber_;

  uint64_t last_segment_number_ = 0;
  std::set<uint64_t> segments_;                  // Every one that may have a file.
  std::set<uint64_t> doubtful_segments_;         // A list on the disk may name them, whatever `copies_` says.
  std::set<uint64_t> damaged_segments_;          // To be rewritten from memory.
  std::map<uint64_t, uint64_t> unlisted_bytes_;  // Of each segment that a lost list may name.
  bool list_stale_ = false;                      // The durable list may differ from `copies_`.
  bool upkeep_due_ = true;  // Something has changed since Maintain last found nothing to do.
  bool review_due_ = true;  // The copies or the free memory have, since its last step.
  bool memory_suspect_ = false;
  Damage unreported_;
  uint64_t heap_bytes_ = 0;  // In use when memory was last counted.

  std::atomic<uint64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::atomic<uint64_t> upkeep_bytes_ = 0;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> check_due_ = false;
  std::atomic<bool> sweep_overdue_ = false;
  std::atomic<bool> purging_ = false;
  std::atomic<bool> awaits_readers_ = false;
};

}  // namespace sheaf
