#include "store/copy.h"

#include <algorithm>
#include <numeric>

#include "base/text.h"
#include "store/difference.h"

namespace sheaf {
namespace {

std::vector<TableView> ViewsOf(std::span<const Snapshot::Handle> snapshots) {
  std::vector<TableView> views;
  for (const Snapshot::Handle& snapshot : snapshots) views.push_back(snapshot->view());
  return views;
}

}  // namespace

std::string CopyKey::ToString() const { return Cat("shard ", shard, " of ", version); }

Copy::Copy(CopyKey key, std::vector<CopyTable> tables, std::vector<std::shared_ptr<const Snapshot>> snapshots,
           Bytes note)
    : key_(key),
      tables_(std::move(tables)),
      snapshots_(std::move(snapshots)),
      by_name_(tables_.size()),
      gatherer_(ViewsOf(snapshots_)),
      note_(std::move(note)) {
  std::iota(by_name_.begin(), by_name_.end(), 0);
  std::ranges::sort(by_name_, {}, [&](uint32_t table) -> std::string_view { return tables_[table].name; });
}

bool Copy::HasSoundViews() const {
  for (size_t table = 0; table < tables_.size(); ++table) {
    if (!gatherer_.table(table).HasSoundDirectory()) return false;
  }
  return true;
}

const std::byte* Copy::Find(uint32_t table, uint64_t id) const { return gatherer_.table(table).Find(id); }

std::optional<uint32_t> Copy::FindTable(std::string_view name) const {
  const auto name_of = [&](uint32_t table) -> std::string_view { return tables_[table].name; };
  const auto found = std::ranges::lower_bound(by_name_, name, {}, name_of);
  return found != by_name_.end() && name_of(*found) == name ? std::optional(*found) : std::nullopt;
}

const Snapshot* Copy::FindSnapshot(std::string_view name, uint32_t row_bytes) const {
  const std::optional<uint32_t> table = FindTable(name);
  return table && tables_[*table].row_bytes == row_bytes ? snapshots_[*table].get() : nullptr;
}

bool Copy::HasTable(std::string_view name, uint32_t row_bytes) const {
  return FindSnapshot(name, row_bytes) != nullptr;
}

double Copy::ShareIn(const Copy& other, uint32_t table) const {
  constexpr size_t kSamples = 128;
  const CopyTable& entry = tables_[table];
  if (table < other.tables_.size() && other.tables_[table] == entry) return 1;
  const Snapshot* theirs = other.FindSnapshot(entry.name, entry.row_bytes);
  if (theirs == nullptr) return 0;
  // A page's rows are a random sample.
  const Snapshot& mine = *snapshots_[table];
  if (!mine.view().HasSoundDirectory()) return 0;
  std::vector<SlotNumber> slots;
  for (size_t position = 0; position < mine.end() && slots.size() < kSamples;) {
    if (!IndexPage(mine.view().directory[position]).IsSound()) return 0;
    position = mine.ListSlots(position, {}, slots);
  }
  double sampled = 0;
  double shared = 0;
  for (size_t i = 0; i < slots.size(); i += slots.size() / kSamples + 1) {
    const std::byte* slot = mine.view().Slot(slots[i]);
    const std::byte* row = theirs->Find(IdIn(slot));
    ++sampled;
    if (row != nullptr && std::equal(row, row + entry.row_bytes, RowIn(slot))) ++shared;
  }
  return shared / std::max(sampled, 1.0);
}

Copy Copy::Select(std::span<const std::string> names) const {
  std::vector<CopyTable> tables;
  std::vector<Snapshot::Handle> snapshots;
  for (size_t i = 0; i < tables_.size(); ++i) {
    if (std::ranges::find(names, tables_[i].name) == names.end()) continue;
    tables.push_back(tables_[i]);
    snapshots.push_back(snapshots_[i]);
  }
  return {key_, std::move(tables), std::move(snapshots)};
}

ScanChunk Copy::ScanPiece(const ScanCursor& cursor, size_t max_bytes, const Copy* base,
                          const ScanFilter& filter) const {
  if (cursor.table >= tables_.size()) return {.done = true};
  const CopyTable& table = tables_[cursor.table];
  const Snapshot& target = *snapshots_[cursor.table];
  const Snapshot* old = base != nullptr ? base->FindSnapshot(table.name, table.row_bytes) : nullptr;
  const uint64_t content =
      ScanCursor::ContentOf(table.digest, old != nullptr ? old->digest() : Digest()) + filter.name;
  // A damaged ID would shift every position, for whoever takes the scan over too.
  ScanOrders::Source source = DifferenceOf(target, old);
  if (filter.keeps) {
    source.list = [&, list_all = source.list](const std::function<void(uint64_t)>& visit) {
      return list_all([&](uint64_t id) {
        if (filter.keeps(cursor.table, id)) visit(id);
      });
    };
  }
  const std::optional<ScanOrders::Piece> piece =
      target.scan_orders().Read(content, source, cursor.content == content ? cursor.position : 0,
                                ScanCursor::StepFor(max_bytes, table.row_bytes));
  if (!piece || !target.view().HasSoundDirectory()) return {.done = true, .damaged = true};
  RecordBatch batch{.table = table.name};
  const Result<size_t> read = ReadRecords(target, piece->ids, max_bytes, batch);
  if (!read.ok()) return {.done = true, .damaged = true};
  const uint64_t next = piece->position + *read;
  ScanChunk chunk{.next = {cursor.table, content, next}, .done = next == piece->total};
  if (*read > 0) chunk.batches.push_back(std::move(batch));
  // A short difference may have taken long to find, and its caller may have given up and ask again.
  if (*read == piece->total && old == nullptr) EndScan(chunk.next);
  return chunk;
}

void Copy::EndScan(const ScanCursor& cursor) const {
  if (cursor.table < tables_.size()) snapshots_[cursor.table]->scan_orders().Forget(cursor.content);
}

ScanChunk Copy::Scan(const ScanCursor& cursor, size_t max_bytes, const Copy* base,
                     const ScanFilter& filter) const {
  ScanChunk chunk{.next = cursor};
  size_t bytes = 0;
  while (chunk.next.table < tables_.size()) {
    ScanChunk piece = ScanPiece(chunk.next, max_bytes - bytes, base, filter);
    if (piece.damaged) return piece;
    for (RecordBatch& batch : piece.batches) {
      bytes += batch.ids.size() + batch.rows.size() + batch.deleted.size();
      chunk.batches.push_back(std::move(batch));
    }
    chunk.next = piece.next;
    if (!piece.done) break;
    EndScan(piece.next);
    chunk.next = {.table = piece.next.table + 1};
    if (bytes >= max_bytes) break;
  }
  chunk.done = chunk.next.table >= tables_.size();
  return chunk;
}

}  // namespace sheaf
