// Reclaims disk space, by copying from some segments only the records that a copy still needs.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "store/compaction.h"
#include "store/id_set.h"
#include "store/table_states.h"

namespace sheaf {

struct SweepGoal {
  uint64_t purge_through = 0;  // Segments up to this number may keep no dead record.
  uint64_t most_bytes = std::numeric_limits<uint64_t>::max();  // That the disk has room for.
};

// A record is dead if every chain with its layer has a newer record of the ID, and a delete also if no older
// layer has a row for it to hide. A sweep first surveys the
// layers' IDs to find the live ones, then chooses the segments with the largest dead share, and copies their
// live records. So it costs in proportion to what deltas have changed, and the disk holds little more than
// twice what is live. It reads only files, so damaged memory cannot reach the disk.
class Sweep final : public Compaction {
 public:
  struct Plan {
    // The layers of `chain` from `first` on are surveyed.
    struct Walk {
      Chain chain;
      size_t first = 0;
    };
    std::vector<Walk> walks;  // Parents come first. None means that there is nothing to do.
    bool merges_all = false;  // The aim is fewer layers, not space.
    SweepGoal goal;
  };

  // Cheap, and reads no file.
  static Plan MakePlan(const HeldCopies& copies, const SweepGoal& goal);

  // `seed` is unknown to whoever chooses IDs.
  Sweep(Env& env, uint64_t segment_number, Plan plan, uint64_t seed);
  ~Sweep() override;

  Result<bool> Step() override;

  // The segment that made a step fail, by being damaged or unreadable.
  std::optional<uint64_t> damaged_source() const { return damaged_source_; }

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

  Status NoteRead(Status outcome);
  Result<const SegmentPart*> Open(const Layer& layer);
  Result<std::span<const uint64_t>> ReadIds(const Chunk& chunk);
  bool Advance(const SegmentPart& part, size_t layers);

  bool HasGone(std::span<const Layer> layers) const;
  void SkipGroup();
  void CloseReaders();

  Status SurveyChunk();
  void FindLive(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids);
  void FindIdleDeletes(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids);
  std::set<SegmentRef> ChooseSegments() const;
  void MakeRuns();
  Status CopyChunk();
  Status Flush(size_t part, uint32_t row_bytes);
  void ReplaceChains();

  Plan plan_;
  uint64_t seed_;
  std::map<Layer, Survey> surveys_;
  std::optional<std::vector<Run>> runs_;  // Once the survey is complete.
  Cursor at_;

  std::set<SegmentRef> gone_;
  size_t work_ = 0;  // In this step, counted in bytes.

  std::map<SegmentRef, SegmentReader> readers_;  // A segment may have layers of thousands of tables.
  SegmentReader* reader_ = nullptr;              // Of `source_`.
  uint64_t source_ = 0;
  std::optional<uint64_t> damaged_source_;
  uint64_t cached_bytes_ = 0;
  std::vector<uint64_t> ids_;
  std::unique_ptr<IdSet> seen_;  // In the current walk, since it began or turned.
  uint64_t delete_bytes_ = 0;    // Of the live deletes that it has met.

  // The next chunk.
  std::vector<uint64_t> upserts_;
  std::vector<uint64_t> deletes_;
  Buffer rows_;
};

}  // namespace sheaf
