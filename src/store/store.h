// Everything that one shard node keeps, on disk and in memory. README.md describes the
// files.
//
//   BeginDraft -> Append ... -> Seal (again, for another base) -> CloseDraft       Seal -> Find ... -> Drop
//
// The store owns no clock, and no thread between calls. Find and usage may be called from any thread and
// never wait. All other methods may block on the disk, and must be called by one thread at a time, away from
// the serving threads.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "model/records.h"
#include "sheaf/status.h"
#include "store/copy.h"
#include "store/env.h"
#include "store/seal_spec.h"

namespace sheaf {

struct StoreOptions {
  uint64_t memory_limit_bytes = 0;     // On rows, indexes and what drafts have reserved. 0 means none.
  uint64_t index_seed = RandomSeed();  // Whoever chooses IDs must not know it.
  // Called before a draft is refused memory, to release any handles of dropped copies that can be spared.
  std::function<void()> make_room = [] {};
  // Whether every server is of level 5 or above. Until then the folder stays as the last release can open it.
  std::function<bool()> is_upgraded = [] { return true; };
  Duration scan_patience = 30s;  // Scrub frees the sorted IDs of a scan that has asked for nothing this long.
  size_t threads = 1;            // The most that one call may use for loading or indexing many rows.
  double dead_share = 0.25;      // Of the live bytes, at which a sweep begins. Well under a third.
};

struct StoreUsage {
  uint64_t memory_bytes = 0;    // Rows and indexes.
  uint64_t reserved_bytes = 0;  // Promised to drafts.
  uint64_t disk_bytes = 0;      // Segments, drafts' and lost lists' included.
  uint64_t upkeep_bytes = 0;    // The most that a compaction or a scrub needs for the segments' indexes.
  bool damaged = false;         // A file of a copy that is served has yet to be rewritten.
  bool check_due = false;       // A seal or upkeep has met damaged memory, so call CheckMemory.
  bool sweep_overdue = false;   // Dead rows will outgrow their room unless Maintain is called at full pace.
  bool purging = false;         // Maintain has yet to finish what Purge asked for.
  bool awaits_readers = false;  // They still hold a copy that was dropped or moved, and so its memory.
};

// What a load or a scrub found wrong.
struct Damage {
  std::vector<std::string> findings;  // One line each, for the log.
  std::vector<CopyKey> lost;          // Copies that are set aside as a result, to be fetched from peers.
};

// What the store keeps on disk but does not serve.
struct Unserved {
  struct Entry {
    std::vector<CopyTable> tables;
    bool rejected = false;  // Otherwise it could not be loaded.
  };
  std::map<CopyKey, Entry> copies;
  bool unlisted = false;  // A list of copies was lost, so there are segments of unknown use.
  bool unread = false;    // Such a list is not known to be damaged: the disk has failed to read it.

  bool empty() const { return copies.empty() && !unlisted; }
};

struct ScrubProgress {
  Damage damage;
  uint64_t checked_bytes = 0;
  uint64_t pass_bytes = 0;     // What the whole pass checks.
  bool pass_complete = false;  // The next step starts a new pass.
};

class ShardStore {
 public:
  // Loads and verifies every copy in `env`, which must outlive the store, and removes unsealed drafts. A copy
  // that is damaged or cannot be read is set aside and reported in `damage`. So is such a list of copies,
  // with every segment. Fails, deleting nothing, if the folder cannot be read or has a newer format. The
  // memory limit does not apply to what is already on disk.
  static Result<std::unique_ptr<ShardStore>> Open(Env& env, const StoreOptions& options, Damage* damage);

  // The same in steps, so that the copies `first` can be served sooner. Only Find and usage may be called
  // before LoadRest, which returns all the damage. Find gives no other copy until ShowRest, which does not
  // block.
  static Result<std::unique_ptr<ShardStore>> OpenFirst(Env& env, const StoreOptions& options,
                                                       std::span<const CopyKey> first);
  virtual Damage LoadRest() = 0;
  virtual void ShowRest() = 0;

  virtual ~ShardStore() = default;

  // The copy, or null if the node lacks it. Wait-free.
  virtual CopyHandle Find(const CopyKey& key) const = 0;

  virtual StoreUsage usage() const = 0;

  // Every copy's key, sorted.
  virtual std::vector<CopyKey> List() const = 0;

  // Starts a draft and reserves `memory_bytes` for it (a sum of MemoryForRows, or 0 if unknown), or fails
  // with the shortfall. For a draft that is already open it can only raise the reservation. A draft does not
  // survive a restart. The rows of `expected` tables that are replaced take their memory as they arrive,
  // which makes the seal much cheaper. For those that are patched, the store also reserves copies of index
  // pages.
  virtual Status BeginDraft(const DraftKey& draft, uint64_t memory_bytes,
                            std::span<const ExpectedTable> expected) = 0;
  Status BeginDraft(const DraftKey& draft, uint64_t memory_bytes) {
    return BeginDraft(draft, memory_bytes, {});
  }

  // Writes the batches to the draft's segment. `writer` names one attempt at one part, and appears in error
  // messages. A (writer, sequence) pair that was already appended is ignored, so retries are safe; sequence
  // numbers may come in any order. An invalid batch changes nothing. A disk error, or outgrowing the memory
  // limit, frees the draft's file and reservation, and its later Appends and Seals return the same error.
  // Fails with kNotFound if the draft is not open. Of the writers of one `part` only one will be sealed, so
  // only the largest counts against the limit.
  virtual Status Append(const DraftKey& draft, const std::string& writer, uint64_t sequence,
                        std::span<const RecordBatch> batches, std::optional<uint32_t> part) = 0;
  Status Append(const DraftKey& draft, const std::string& writer, uint64_t sequence,
                std::span<const RecordBatch> batches) {
    return Append(draft, writer, sequence, batches, std::nullopt);
  }

  // The records of one Append to an open draft, for a peer that missed it. Nothing if there was none.
  virtual Result<std::optional<std::vector<RecordBatch>>> ReadBack(const DraftKey& draft,
                                                                   const std::string& writer,
                                                                   uint64_t sequence) = 0;

  // Makes the copy `spec.key`. On success it is durable, inherited tables included, and Find returns it. Its
  // tables() hold the digests. If the copy exists already, it is only compared with `spec.tables`.
  //
  // A failure harms no other copy:
  //   kNotFound         the base or the draft is absent
  //   kCorrupt          what arrived differs from a writer's tally, or a table from its expected digest
  //   kInvalidArgument  the spec does not fit the base or the records, or one ID has two different rows or an
  //                     upsert and a delete; that is also described in `conflict`, unless it is null
  //   kNoSpace, kIoError
  // Identical duplicates are accepted. A base that turns out to be damaged in memory is first reloaded.
  //
  // Once the tallies have matched, the draft takes no more records. It stays open whatever the outcome, and
  // may be sealed again with the same writers, under another key and on another base.
  virtual Result<CopyHandle> Seal(const SealSpec& spec, std::optional<Conflict>* conflict) = 0;
  Result<CopyHandle> Seal(const SealSpec& spec) { return Seal(spec, nullptr); }

  // How many different IDs an open draft upserts in a table that it patches. Nothing before it is sealed.
  virtual std::optional<uint64_t> CountPatched(const DraftKey& draft, const std::string& table) = 0;

  // The rows that `erased` and `replays_from` took out of each table, if this process sealed it with any
  // such.
  virtual std::vector<LeftOutRows> LeftOutOf(const CopyKey& key) const = 0;

  // Forgets a draft, sealed or not, and frees whatever no copy needs. An unknown draft is fine.
  virtual void CloseDraft(const DraftKey& draft) = 0;

  // Every open draft's key, sorted.
  virtual std::vector<DraftKey> ListDrafts() const = 0;

  // Stops serving a copy and frees what nothing else refers to, even on a full disk. An unknown key is fine.
  // If the disk fails, Maintain retries, and a restart before then may bring the copy back or report it lost.
  virtual void Drop(const CopyKey& key) = 0;

  // A copy that is set aside keeps its files until a Seal replaces it or it is dropped.
  virtual Unserved ListUnserved() const = 0;

  // Sets aside a copy whose content is not what it should be. Only Reload brings it back.
  virtual void Reject(const CopyKey& key) = 0;

  // Frees a copy's memory and sets it aside, without writing to the disk.
  virtual void Unload(const CopyKey& key) = 0;

  // Tries again to load those of `keys` that are set aside, and returns the copies that now serve. It also
  // tries to read lost lists, whose copies are then set aside.
  virtual std::vector<CopyHandle> Reload(std::span<const CopyKey> keys) = 0;

  // Deletes lost lists and their segments. For when the node cannot need them.
  virtual void DropUnlisted() = 0;

  // Does one bounded step of upkeep: frees memory that readers have released, moves a table that has lost
  // most of its rows, or writes a few megabytes of a compaction. Never changes a copy's content. Returns
  // whether there is more to do at once: if so, call again after a pause. Otherwise call it after each Seal,
  // CloseDraft, Drop and Scrub, and every second or so: it is cheap when idle. After an error, wait some
  // seconds.
  virtual Result<bool> Maintain() = 0;

  // Has Maintain remove from the disk every row that no copy has now, however little space that frees. The
  // store does so by itself when a draft has found the disk full.
  virtual void Purge() = 0;

  // Verifies the next `max_bytes` or so of the disk and of memory. A damaged file is rewritten from memory by
  // Maintain, and damaged memory is reloaded from disk at once. A copy that cannot be reloaded is set aside.
  virtual ScrubProgress Scrub(uint64_t max_bytes) = 0;

  // Verifies the memory of these copies at once, with the same outcome. Unknown keys are fine. Like Scrub, it
  // also does and reports whatever has made a check due.
  virtual Damage CheckMemory(std::span<const CopyKey> keys) = 0;
};

}  // namespace sheaf
