// Giving back memory and disk, and rewriting damaged segments.
#include "store/local_store.h"
#include "store/repack.h"

namespace sheaf {
namespace {

// A sweep's work is about three times the live bytes, so it ends before a tenth of them more are written.
constexpr uint64_t kSweptPerWrittenByte = 32;
// A merge visits each chunk three times, and should end before half as many more are written.
constexpr uint64_t kSweptPerWrittenChunk = 8 * Sweep::kLeastBytesPerChunk;
// Uploads and seals wait for a step.
constexpr uint64_t kMostOwedBytes = uint64_t{256} << 20;

}  // namespace

Result<bool> LocalStore::Maintain() {
  directory_.Reclaim();
  // A reader has let go of a version.
  if (heap_->used_bytes() < heap_bytes_) upkeep_due_ = review_due_ = true;
  if (!upkeep_due_ && !list_stale_) return false;
  // Looking over all tables of all copies may cost more than a step of a sweep.
  const bool reviews = std::exchange(review_due_, false) || !sweep_;
  Result<bool> worked = MaintainStep(reviews);
  Tidy();
  upkeep_due_ = !worked.ok() || *worked;
  if (reviews || !sweep_) sweep_overdue_ = upkeep_due_ && Sweep::IsOverdue(copies_);
  purging_ = upkeep_due_ && sweep_goal_.purge_through > 0;
  return worked;
}

Result<bool> LocalStore::MaintainStep(bool repacks) {
  if (const Result<bool> moved = repacks ? RepackOneTable(*heap_, copies_) : false; !moved.ok()) {
    SuspectMemory();
  } else if (*moved) {
    Publish();
    return true;
  }
  heap_->Trim();
  if (list_stale_) {
    SHEAF_TRY(WriteList(CurrentList()));
    return true;
  }
  SHEAF_ASSIGN(const bool restored, RestoreStep());
  return restored ? true : SweepStep();
}

Result<bool> LocalStore::RestoreStep() {
  if (!restoration_) {
    if (damaged_segments_.empty()) return false;
    std::vector<Restoration::Rewrite> plan = Restoration::Plan(copies_, damaged_segments_);
    if (plan.empty()) return false;
    sweep_.reset();
    restoration_.emplace(env_, NewSegmentNumber(), std::move(plan));
  }
  const Result<bool> complete = restoration_->Step();
  if (complete.ok() && !*complete) return true;
  if (complete.status().code() == Code::kCorrupt) SuspectMemory();
  const Status status = complete.ok() ? CommitCompaction(*restoration_) : complete.status();
  restoration_.reset();
  SHEAF_TRY(status);
  return true;
}

void LocalStore::Purge() {
  sweep_goal_.purge_through = last_segment_number_;
  purging_ = true;
  sweep_is_stale_ = true;
  upkeep_due_ = true;
}

// Writers and the sweep share a thread, so turns alone would let writers outrun it when that is slow.
void LocalStore::OweSweep(uint64_t written_bytes, size_t chunks) {
  if (!sweep_ || !sweep_overdue_) return;
  const uint64_t owed = (written_bytes * kSweptPerWrittenByte) + (chunks * kSweptPerWrittenChunk);
  sweep_owed_bytes_ = std::min(sweep_owed_bytes_ + owed, kMostOwedBytes);
}

Result<bool> LocalStore::SweepStep() {
  uint64_t owed_steps = std::exchange(sweep_owed_bytes_, 0) / Compaction::kStepBytes;
  if (sweep_) sweep_->KeepTo(SegmentsOf(copies_));
  if (!sweep_) {
    Sweep::Plan plan = Sweep::MakePlan(copies_, sweep_goal_);
    if (plan.walks.empty()) return false;
    sweep_.emplace(env_, NewSegmentNumber(), std::move(plan), heap_->scratch_bytes(), options_.index_seed);
    sweep_is_stale_ = false;
  }
  Result<bool> complete = sweep_->Step();
  for (; owed_steps > 0 && complete.ok() && !*complete; --owed_steps) complete = sweep_->Step();
  if (complete.ok() && !*complete) return true;
  const bool found_work = !complete.ok() || sweep_->changes_any_chain();
  const Status status = complete.ok() && found_work ? CommitCompaction(*sweep_) : complete.status();
  for (const uint64_t source : sweep_->damaged_sources()) NoteDamaged(source);
  if (sweep_->failed_check()) {
    unreported_.findings.push_back(status.message());
    check_due_ = true;
  }
  // Smaller segments may still fit, and make room for the larger ones.
  if (status.code() == Code::kNoSpace) sweep_goal_.most_bytes = sweep_->RoomFound();
  if (status.ok() && (found_work || sweep_goal_.purge_through > 0))
    sweep_goal_.most_bytes = SweepGoal().most_bytes;
  if (!found_work && !sweep_is_stale_) sweep_goal_.purge_through = 0;
  sweep_.reset();
  SHEAF_TRY(status);
  return found_work || sweep_is_stale_;
}

Status LocalStore::CommitCompaction(const Compaction& compaction) {
  SHEAF_TRY(env_.SyncFolder());
  CopyList list = CurrentList();
  ChainPool chains;
  Compaction::Translated known;  // Of chains that `copies_` and `aside_` keep meanwhile.
  for (RecordHandle& record : list.copies) {
    CopyRecord translated = *record;
    for (Chain& chain : translated.chains) chain = chains.Share(compaction.Translate(chain, known));
    if (translated.chains != record->chains) record = Freeze(std::move(translated));
  }
  doubtful_segments_.insert(compaction.segment_number());
  SHEAF_TRY(WriteList(list));
  for (RecordHandle& record : list.copies) {
    if (const auto held = copies_.find(record->key); held != copies_.end()) {
      held->second.record = std::move(record);
    } else {
      aside_.Add(record);
    }
  }
  return {};
}

}  // namespace sheaf
