// Reclaims disk space, by copying from some segments only the records that a copy still needs.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "store/chain_check.h"
#include "store/compaction.h"
#include "store/table_states.h"

namespace sheaf {

struct SweepGoal {
  uint64_t purge_through = 0;  // Segments up to this number may keep no dead record.
  uint64_t most_bytes = std::numeric_limits<uint64_t>::max();  // That the disk has room for.
  double dead_share = 0.25;  // As in StoreOptions. A sweep aims at half of it.
};

// A record is dead if every chain with its layer has a newer record of the ID, and a delete also if no older
// layer of any of them has a row for it to hide. A sweep first surveys the layers' IDs to find the live ones,
// then chooses the segments with the largest dead share, copies their live records, and checks each new
// chain. So the disk holds little more than twice what is live. It reads only files, so damaged memory cannot
// reach the disk.
class Sweep final : public Compaction {
 public:
  static constexpr size_t kLeastBytesPerChunk = 4096;  // As a step's work is counted.

  struct Plan {
    // The layers of `chain` from `first` on are surveyed.
    struct Walk {
      Chain chain;
      size_t first = 0;
      Digest digest;
    };
    std::vector<Walk> walks;  // Parents come first. None means that there is nothing to do.
    bool merges_all = false;  // The aim is fewer layers, not space.
    SweepGoal goal;
  };

  // Cheap, and reads no file.
  static Plan MakePlan(const HeldCopies& copies, const SweepGoal& goal);

  // Whether so much is dead, or chains are so long, that sweeps must not give way to other work. As cheap.
  static bool IsOverdue(const HeldCopies& copies);

  // About the most that a sweep of these takes, beside its scratch memory.
  static uint64_t MemoryFor(const std::set<SegmentRef>& segments);

  // `scratch_bytes` and `seed` are as for an IdShare.
  Sweep(Env& env, uint64_t segment_number, Plan plan, uint64_t scratch_bytes, uint64_t seed);

  Result<bool> Step() override;

  // What made a step fail, and must be rewritten from memory: a segment that is damaged or unreadable, or all
  // those of a chain whose replacement failed its check.
  std::set<uint64_t> damaged_sources() const;
  bool failed_check() const { return !wrong_chain_.empty(); }

  // Call it before each step, with the segments that copies use. It gives up the chains that need any other,
  // since no copy has them any more, and goes on with the rest.
  void KeepTo(const std::set<SegmentRef>& segments);

  // After it has found the disk full: a `most_bytes` for the next try.
  uint64_t RoomFound() const;

 private:
  struct Survey {
    std::vector<bool> live;  // For each record, in the order of the chunks.
    uint64_t live_bytes = 0;
    size_t walks = 0;
    // What lies below it. A copy that was set aside during a sweep returns with other layers there.
    Chain base;
    bool has_one_base = true;
  };

  // Neighbouring layers that become one part of the new segment. Its number is the run's.
  struct Run {
    std::vector<Layer> layers;
    bool starts_chain = false;  // Then deletes have nothing to hide.
  };

  // Where the survey or the copying stands.
  struct Cursor {
    size_t group = 0;  // A walk or a run.
    size_t layer = 0;
    size_t chunk = 0;
    size_t record = 0;
  };

  bool Advance(const SegmentPart& part, size_t layers);

  bool HasGone(std::span<const Layer> layers) const;
  bool HasGone(const Chain& chain) const { return !gone_.empty() && HasGone(chain.From(0)); }
  void SkipGroup();

  Status SurveyChunk();
  void FindLive(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids);
  void FindIdleDeletes(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids);
  std::set<SegmentRef> ChooseSegments() const;
  void MakeRuns();
  Status CopyChunk();
  Status Flush(size_t part, uint32_t row_bytes);
  void ReplaceChains();
  Result<bool> CheckChunk();

  Plan plan_;
  uint64_t scratch_bytes_;
  uint64_t seed_;
  std::map<Layer, Survey> surveys_;
  std::optional<std::vector<Run>> runs_;  // Once the survey is complete.
  Cursor at_;

  std::set<SegmentRef> sources_;  // Of the walks' chains.
  std::set<SegmentRef> gone_;

  LayerReader reader_;
  std::optional<IdShare> share_;  // The current walk is made once for each.
  std::optional<IdSet> seen_;     // Since it began or turned.
  uint64_t delete_bytes_ = 0;     // Of the live deletes that it has met, for all shares as for this one.

  // Once the segment is finished: the new chains that are yet to be checked, by the old.
  std::optional<std::map<Chain, ChainCheck::Claim>> claims_;
  std::optional<ChainCheck> check_;  // Of the first.
  Chain wrong_chain_;

  // The next chunk.
  std::vector<uint64_t> upserts_;
  std::vector<uint64_t> deletes_;
  Buffer rows_;
};

}  // namespace sheaf
