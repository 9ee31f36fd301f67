// Rewrites from memory the tables that use damaged segments.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "store/compaction.h"
#include "store/table_states.h"

namespace sheaf {

// A content is written whole, or as its difference from a relative. Step fails with kCorrupt if the rows in
// memory do not match their digests.
class Restoration final : public Compaction {
 public:
  struct Rewrite {
    Chain chain;
    Snapshot::Handle content;
    // The table's parent, or an earlier rewrite that is nearer. Empty and null if it is written whole.
    Chain base_chain;
    Snapshot::Handle base;
    size_t kept_layers = 0;  // The new chain may need this many of the first layers of `chain`, and no other.
  };

  // One for each state that has a layer of its own in one of the segments.
  static std::vector<Rewrite> Plan(const HeldCopies& copies, const std::set<uint64_t>& damaged);

  Restoration(Env& env, uint64_t segment_number, std::vector<Rewrite> plan)
      : Compaction(env, segment_number), plan_(std::move(plan)) {}

  Result<bool> Step() override;

 private:
  Status WriteChunk();
  void AddToDigest(const RecordBatch& batch, const Snapshot* base);

  std::vector<Rewrite> plan_;

  // How far it has come: the state, its IDs, the position in them, and the digest of the base with the
  // changes so far.
  size_t next_ = 0;
  ScanOrders ids_;
  size_t position_ = 0;
  Digest digest_;
};

}  // namespace sheaf
