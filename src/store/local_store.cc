#include "store/local_store.h"

#include <algorithm>

namespace sheaf {

void LocalStore::Drop(const CopyKey& key) {
  if (copies_.erase(key) == 0 && !aside_.Remove(key)) return;
  sweep_goal_.most_bytes = SweepGoal().most_bytes;
  Publish();
  // If this fails the segments go all the same: on a full disk, that is what makes room for the list.
  std::ignore = WriteList(CurrentList());
  Tidy();
}

void LocalStore::NoteDamaged(uint64_t segment) {
  damaged_segments_.insert(segment);
  damaged_ = true;
  upkeep_due_ = true;
}

CopyList LocalStore::CurrentList() const {
  CopyList list;
  for (const auto& [key, record] : aside_.copies()) list.copies.push_back(record);
  for (const auto& [key, held] : copies_) list.copies.push_back(held.record);
  return list;
}

std::set<SegmentRef> LocalStore::ListedSegments() const {
  std::set<SegmentRef> segments = SegmentsOf(copies_);
  for (const auto& [key, record] : aside_.copies())
    segments.insert(record->segments.begin(), record->segments.end());
  segments.merge(list_file_.segments());
  return segments;
}

// After a late failure the disk may name `replacement` in place of a copy that is set aside, so the segments
// of both stay. An early one keeps nothing, since a full disk needs that room for the list.
Status LocalStore::WriteList(const CopyList& list, const CopyRecord* replacement) {
  list_stale_ = true;
  SHEAF_TRY(list_file_.Stage(list));
  if (replacement != nullptr) {
    for (const SegmentRef& ref : replacement->segments) doubtful_segments_.insert(ref.number);
  }
  SHEAF_TRY(list_file_.Commit());
  list_stale_ = false;
  doubtful_segments_.clear();
  return {};
}

// Only one try at a replacement is in doubt at a time, or their segments would pile up.
Status LocalStore::WriteListWith(const RecordHandle& record) {
  CopyList list = CurrentList();
  const bool replaces = aside_.copies().contains(record->key);
  if (replaces && !doubtful_segments_.empty()) {
    SHEAF_TRY(WriteList(list));
  }
  std::erase_if(list.copies, [&](const RecordHandle& aside) { return aside->key == record->key; });
  list.copies.push_back(record);
  return WriteList(list, replaces ? record.get() : nullptr);
}

uint64_t LocalStore::NewSegmentNumber() {
  segments_.insert(++last_segment_number_);
  return last_segment_number_;
}

void LocalStore::Publish() {
  std::vector<CopyHandle> handles;
  for (const auto& [key, held] : copies_) handles.push_back(held.copy);
  directory_.Publish(handles);
  if (scrubber_) scrubber_->LetGo(copies_);
  sweep_is_stale_ = upkeep_due_ = review_due_ = true;
}

// Frees the memory and the files that nothing refers to.
void LocalStore::Tidy() {
  directory_.Reclaim();
  std::set<uint64_t> needed = doubtful_segments_;
  for (const SegmentRef& ref : ListedSegments()) needed.insert(ref.number);
  if (compaction() != nullptr) needed.insert(compaction()->segment_number());
  for (const auto& [key, draft] : drafts_) {
    if (draft.records.failure().ok()) needed.insert(draft.records.segment_number());
  }
  // A file that cannot be removed is tried again next time.
  std::erase_if(segments_, [&](uint64_t number) {
    return !needed.contains(number) && number > aside_.last_unlisted_segment() &&
           env_.Remove(SegmentFileName(number)).ok();
  });
  std::erase_if(damaged_segments_, [&](uint64_t number) { return !needed.contains(number); });
  std::erase_if(unlisted_bytes_, [&](const auto& entry) { return !segments_.contains(entry.first); });
  UpdateUsage();
}

void LocalStore::UpdateUsage() {
  const auto is_damaged = [&](const SegmentRef& ref) { return damaged_segments_.contains(ref.number); };
  damaged_ = !damaged_segments_.empty() && std::ranges::any_of(SegmentsOf(copies_), is_damaged);
  std::map<uint64_t, uint64_t> file_bytes = unlisted_bytes_;
  for (const SegmentRef& ref : ListedSegments()) file_bytes[ref.number] = ref.file_bytes;
  if (compaction() != nullptr) file_bytes[compaction()->segment_number()] = compaction()->bytes();
  for (const auto& [key, draft] : drafts_) {
    if (draft.records.failure().ok()) file_bytes[draft.records.segment_number()] = draft.records.disk_bytes();
  }
  upkeep_bytes_ = Sweep::MemoryFor(SegmentsOf(copies_));
  uint64_t disk_bytes = 0;
  for (const auto& [number, bytes] : file_bytes) disk_bytes += bytes;
  disk_bytes_ = disk_bytes;
  CountMemory();
}

// Staged tables are shown as reserved, though to the heap they are in use.
void LocalStore::CountMemory() {
  uint64_t reserved_bytes = 0;
  uint64_t staged_bytes = 0;
  for (const auto& [key, draft] : drafts_) {
    if (!draft.records.failure().ok()) continue;
    const uint64_t staged = draft.records.staged_bytes();
    reserved_bytes += std::max(draft.reserved_bytes, staged);
    staged_bytes += staged;
  }
  heap_->set_reserved_bytes(reserved_bytes - staged_bytes);
  const uint64_t heap_bytes = heap_->used_bytes();
  if (reserved_bytes < reserved_bytes_ || heap_bytes < heap_bytes_) upkeep_due_ = review_due_ = true;
  heap_bytes_ = heap_bytes;
  memory_bytes_ = heap_bytes - staged_bytes;
  reserved_bytes_ = reserved_bytes;
  awaits_readers_ = directory_.awaits_readers();
}

}  // namespace sheaf
