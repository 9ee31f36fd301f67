// Rewrites tables from memory into a new segment, so that old segments can go: those that hold mostly rows
// that no copy needs, and those that are damaged.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/copy_list.h"
#include "store/snapshot.h"

namespace sheaf {

// One table's content, to be written whole, or as its difference from a parent whose chain it extends.
struct Rewrite {
  Chain chain;
  Snapshot::Handle content;
  Chain parent_chain;
  Snapshot::Handle parent;
};

// Chooses what to rewrite, if that is worth its cost or needed to replace the `damaged` segments. Of a
// table's retained versions the oldest is written whole, and the deltas since then stay as they are. A pure
// function.
std::vector<Rewrite> PlanCompaction(const HeldCopies& copies, const std::set<uint64_t>& damaged);

// Carries out a plan in steps, between which copies may come and go. After a failure, destroy it.
class Compaction {
 public:
  Compaction(std::vector<Rewrite> plan, SegmentWriter segment)
      : plan_(std::move(plan)), segment_(std::move(segment)) {}

  // Writes a few megabytes. Returns true once the segment is complete and its content durable. Fails with
  // kCorrupt if the rows in memory do not match their digests.
  Result<bool> Step();

  // Once complete: a chain with the same content as `chain`, using the new segment where it can.
  Chain Translate(const Chain& chain) const;

  const SegmentWriter& segment() const { return segment_; }

 private:
  Status WriteChunk();
  void AddToDigest(const RecordBatch& batch, const Snapshot* parent);
  Status Finish();

  std::vector<Rewrite> plan_;
  SegmentWriter segment_;
  SegmentIndex index_{.writers = {"compaction"}};

  // How far it has come: the rewrite, its IDs, the position in them, and the digest of the parent with the
  // changes so far.
  size_t next_ = 0;
  std::vector<uint64_t> ids_;
  size_t position_ = 0;
  Digest digest_;

  std::map<Chain, Chain> translations_;
};

}  // namespace sheaf
