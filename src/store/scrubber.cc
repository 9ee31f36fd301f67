#include "store/scrubber.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr uint64_t kReadAheadBytes = uint64_t{4} << 20;

}  // namespace

Scrubber::Scrubber(Env& env, const HeldCopies& copies) : env_(env) {
  std::set<const Snapshot*> seen;
  for (const auto& [key, held] : copies) {
    for (size_t i = 0; i < held.record->tables.size(); ++i) {
      const Snapshot::Handle& snapshot = held.copy->snapshots()[i];
      if (!seen.insert(snapshot.get()).second) continue;
      snapshots_.push_back({held.record->tables[i].name, snapshot, &snapshot->arena()});
      pass_bytes_ += snapshot->digest().rows * snapshot->arena().stride();
    }
  }
  const std::set<SegmentRef> segments = SegmentsOf(copies);
  segments_.assign(segments.begin(), segments.end());
  for (const SegmentRef& segment : segments_) pass_bytes_ += segment.record_bytes();
}

Scrubber::Findings Scrubber::Step(uint64_t max_bytes, const HeldCopies& copies) {
  max_bytes = std::max<uint64_t>(max_bytes, 1);
  findings_.checked_bytes = 0;
  CheckSegments(max_bytes, copies);
  while (!snapshots_.empty() && findings_.checked_bytes < max_bytes) {
    checked_ == nullptr ? BeginSnapshot(copies) : CheckSnapshot(max_bytes);
  }
  return std::exchange(findings_, {});
}

void Scrubber::LetGo(const HeldCopies& copies) {
  const auto has_it = [&](const HeldCopies::value_type& entry) {
    return std::ranges::count(entry.second.copy->snapshots(), checked_) > 0;
  };
  if (checked_ != nullptr && std::ranges::none_of(copies, has_it))
    CheckSnapshot(std::numeric_limits<uint64_t>::max());
}

void Scrubber::CheckSegments(uint64_t max_bytes, const HeldCopies& copies) {
  const std::set<SegmentRef> live_segments = SegmentsOf(copies);
  while (!segments_.empty() && findings_.checked_bytes < max_bytes) {
    const Result<bool> finished = live_segments.contains(segments_.back()) ? CheckSegment(max_bytes) : true;
    if (finished.ok() && !*finished) return;
    if (!finished.ok()) {
      if (!NeedsRewriting(finished.status())) return;  // A shortage, so the next step tries again.
      findings_.lines.push_back(finished.status().message());
      findings_.damaged_segments.insert(segments_.back().number);
    }
    segments_.pop_back();
    offset_ = 0;
  }
}

Result<bool> Scrubber::CheckSegment(uint64_t max_bytes) {
  // Opened anew for each step, since an open file would keep its disk space after it is removed.
  SHEAF_ASSIGN(SegmentReader reader, SegmentReader::Open(env_, segments_.back()));
  std::vector<std::pair<const Chunk*, uint32_t>> chunks;
  for (const auto& [name, part] : reader.index().parts) {
    for (const Chunk& chunk : part.chunks) {
      if (chunk.offset >= offset_) chunks.emplace_back(&chunk, part.row_bytes);
    }
  }
  std::ranges::sort(chunks, {}, [](const auto& entry) { return entry.first->offset; });

  reader.file().DropCache();
  std::vector<uint64_t> ids;
  auto next = chunks.begin();
  auto preloaded = next;
  uint64_t planned_bytes = findings_.checked_bytes;
  for (; next != chunks.end() && findings_.checked_bytes < max_bytes; ++next) {
    // Left to guess, the system reads far beyond a short step, and all of that is dropped again.
    for (; preloaded != chunks.end() &&
           planned_bytes < std::min(max_bytes, findings_.checked_bytes + kReadAheadBytes);
         ++preloaded) {
      const uint64_t bytes = preloaded->first->bytes(preloaded->second);
      reader.file().Preload(preloaded->first->offset, bytes);
      planned_bytes += bytes;
    }
    const auto [chunk, row_bytes] = *next;
    ids.resize(chunk->ids());
    SHEAF_TRY(reader.ReadIds(*chunk, ids.data()));
    SHEAF_TRY(reader.ReadRows(*chunk, row_bytes));
    findings_.checked_bytes += chunk->bytes(row_bytes);
    offset_ = chunk->offset + chunk->bytes(row_bytes);
  }
  reader.file().DropCache();
  return next == chunks.end();
}

// Deltas share a table's rows, and repacking carries any damage over to a new arena.
void Scrubber::BeginSnapshot(const HeldCopies& copies) {
  const NamedSnapshot& next = snapshots_.back();
  const std::vector<Snapshot::Handle> held = SnapshotsNamed(copies, next.table);
  auto found = std::ranges::find(held, next.snapshot.lock());
  if (found == held.end()) {
    found =
        std::ranges::find(held, next.arena, [](const Snapshot::Handle& other) { return &other->arena(); });
  }
  if (held.empty()) return snapshots_.pop_back();
  checked_ = found != held.end() ? *found : held.front();
  position_ = 0;
  digest_ = {};
}

void Scrubber::CheckSnapshot(uint64_t max_bytes) {
  std::vector<SlotNumber> slots;
  bool sound = checked_->view().HasSoundDirectory();
  for (; sound && position_ < checked_->end(); slots.clear()) {
    if (findings_.checked_bytes >= max_bytes) return;
    sound = CheckPage(slots);
    findings_.checked_bytes += slots.size() * checked_->arena().stride();
  }
  if (!sound || digest_ != checked_->digest()) {
    findings_.lines.push_back(Cat("table '", snapshots_.back().table, "' is damaged in memory"));
    findings_.damaged_tables.insert(snapshots_.back().table);
    findings_.passes_checks |= sound;
  }
  checked_.reset();
  snapshots_.pop_back();
}

// Moves past the next page, whose slots it lists. Returns whether it and they are sound.
bool Scrubber::CheckPage(std::vector<SlotNumber>& slots) {
  const TableView& view = checked_->view();
  if (!IndexPage(view.directory[position_]).IsSoundIn(view)) return false;
  position_ = checked_->ListSlots(position_, {}, slots);
  for (const SlotNumber slot : slots) {
    // Rows are found as a lookup finds them, so this tests the directory and the tags too.
    const uint64_t id = IdIn(view.Slot(slot));
    if (const std::byte* row = view.Find(id)) digest_.Add(id, row, view.row_bytes);
  }
  return true;
}

}  // namespace sheaf
