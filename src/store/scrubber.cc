#include "store/scrubber.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {

Scrubber::Scrubber(Env& env, const HeldCopies& copies) : env_(env) {
  std::set<const Snapshot*> seen;
  for (const auto& [key, held] : copies) {
    for (size_t i = 0; i < held.record.tables.size(); ++i) {
      const Snapshot::Handle& snapshot = held.copy->snapshots()[i];
      if (seen.insert(snapshot.get()).second) snapshots_.push_back({held.record.tables[i].name, snapshot});
    }
  }
  const std::set<SegmentRef> segments = SegmentsOf(copies);
  segments_.assign(segments.begin(), segments.end());
}

Scrubber::Findings Scrubber::Step(uint64_t max_bytes, const HeldCopies& copies) {
  const std::set<SegmentRef> live_segments = SegmentsOf(copies);
  max_bytes = std::max<uint64_t>(max_bytes, 1);
  Findings findings;
  while (!segments_.empty() && findings.checked_bytes < max_bytes) {
    const uint64_t number = segments_.back().number;
    const Result<bool> finished =
        live_segments.contains(segments_.back()) ? CheckSegment(max_bytes, findings) : true;
    if (finished.ok() && !*finished) break;
    if (!finished.ok()) findings.lines.push_back(finished.status().message());
    if (finished.status().code() == Code::kCorrupt) findings.damaged_segments.insert(number);
    segments_.pop_back();
    position_ = 0;
  }
  while (segments_.empty() && !snapshots_.empty() && findings.checked_bytes < max_bytes) {
    // Repacking replaces a snapshot, and carries any damage over to the new one.
    NamedSnapshot& next = snapshots_.back();
    if (position_ == 0 && next.snapshot.expired()) next.snapshot = NewestSnapshot(copies, next.table);
    if (!CheckSnapshot(max_bytes, findings)) break;
    snapshots_.pop_back();
    position_ = 0;
    digest_ = {};
  }
  return findings;
}

Result<bool> Scrubber::CheckSegment(uint64_t max_bytes, Findings& findings) {
  // Opened anew for each step, since an open file would keep its disk space after it is removed.
  SHEAF_ASSIGN(SegmentReader reader, SegmentReader::Open(env_, segments_.back()));
  std::vector<std::pair<const Chunk*, uint32_t>> chunks;
  for (const auto& [name, part] : reader.index().parts) {
    for (const Chunk& chunk : part.chunks) {
      if (chunk.offset >= position_) chunks.emplace_back(&chunk, part.row_bytes);
    }
  }
  std::ranges::sort(chunks, {}, [](const auto& entry) { return entry.first->offset; });

  reader.file().DropCache();
  std::vector<uint64_t> ids;
  auto next = chunks.begin();
  for (; next != chunks.end() && findings.checked_bytes < max_bytes; ++next) {
    const auto [chunk, row_bytes] = *next;
    ids.resize(chunk->ids());
    SHEAF_TRY(reader.ReadIds(*chunk, ids.data()));
    SHEAF_TRY(reader.ReadRows(*chunk, row_bytes));
    findings.checked_bytes += chunk->bytes(row_bytes);
    position_ = chunk->offset + chunk->bytes(row_bytes);
  }
  reader.file().DropCache();
  return next == chunks.end();
}

bool Scrubber::CheckSnapshot(uint64_t max_bytes, Findings& findings) {
  const Snapshot::Handle snapshot = snapshots_.back().snapshot.lock();
  if (snapshot == nullptr) return true;
  const TableView& view = snapshot->view();
  std::vector<SlotNumber> slots;
  for (; position_ < snapshot->end(); slots.clear()) {
    if (findings.checked_bytes >= max_bytes) return false;
    position_ = snapshot->ListSlots(position_, {}, slots);
    for (size_t i = 0; i < slots.size(); ++i) {
      if (i + TableView::kLookAhead < slots.size())
        PrefetchSlot(view.Slot(slots[i + TableView::kLookAhead]), snapshot->row_bytes());
      // Rows are found as a lookup finds them, so this tests the directory and the tags too.
      const uint64_t id = IdIn(view.Slot(slots[i]));
      if (const std::byte* row = snapshot->Find(id)) digest_.Add(id, row, snapshot->row_bytes());
    }
    findings.checked_bytes += slots.size() * snapshot->arena().stride();
  }
  if (digest_ != snapshot->digest()) {
    findings.lines.push_back(Cat("table '", snapshots_.back().table, "' is damaged in memory"));
    findings.damaged_memory = true;
  }
  return true;
}

}  // namespace sheaf
