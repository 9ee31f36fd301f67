// Walks a node's files and memory in small steps, looking for rot.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "store/copy_list.h"
#include "store/snapshot.h"

namespace sheaf {

// One pass over what the node held when the pass began. It keeps nothing alive: a segment that has gone since
// is skipped, and a table that has gone gives its turn to its successor.
class Scrubber {
 public:
  struct Findings {
    std::vector<std::string> lines;
    std::set<uint64_t> damaged_segments;
    bool damaged_memory = false;
    uint64_t checked_bytes = 0;
  };

  Scrubber(Env& env, const HeldCopies& copies);

  // Checks about `max_bytes` more. `copies` is what the node holds now.
  Findings Step(uint64_t max_bytes, const HeldCopies& copies);

  bool done() const { return segments_.empty() && snapshots_.empty(); }

 private:
  struct NamedSnapshot {
    std::string table;
    std::weak_ptr<const Snapshot> snapshot;
  };

  // Each returns whether the last item of its list is finished.
  Result<bool> CheckSegment(uint64_t max_bytes, Findings& findings);
  bool CheckSnapshot(uint64_t max_bytes, Findings& findings);

  Env& env_;
  std::vector<SegmentRef> segments_;
  std::vector<NamedSnapshot> snapshots_;

  // Progress in the last segment or, once there are none, in the last snapshot.
  uint64_t position_ = 0;
  Digest digest_;
};

}  // namespace sheaf
