// What a seal does to its tables once they are built: it replays later changes, and leaves erased rows out.
#include <algorithm>

#include "store/difference.h"
#include "store/local_store.h"
#include "store/sort_ids.h"

namespace sheaf {
namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr const char* kWriter = "filter";

// Adds those of `ids` that have a row.
Status AddHeld(const TableView& view, std::span<const uint64_t> ids, std::vector<uint64_t>& held) {
  Status damaged(Code::kCorrupt, "the table is damaged in memory");
  if (!view.HasSoundDirectory()) return damaged;
  for (size_t i = 0; i < ids.size(); ++i) {
    view.LookAhead(ids, i);
    const Bucket::Entry entry = view.Locate(ids[i], IndexKey(ids[i], view.seed));
    if (entry.damaged) return damaged;
    if (entry.bucket != nullptr) held.push_back(ids[i]);
  }
  return {};
}

Result<std::vector<uint64_t>> UpsertedIds(SegmentShelf& shelf, const Layer& layer, uint32_t row_bytes) {
  SHEAF_ASSIGN(const SegmentShelf::OpenLayer opened, shelf.Open(layer, row_bytes));
  std::vector<uint64_t> ids;
  for (const Chunk& chunk : opened.part->chunks) {
    const size_t before = ids.size();
    ids.resize(before + chunk.ids());
    SHEAF_TRY(opened.reader->ReadIds(chunk, ids.data() + before));
    ids.resize(before + chunk.upserts);
  }
  SortIds(ids);
  return ids;
}

// The erased IDs that have a row. It goes through the list, or through a delta if that is less work.
Result<std::vector<uint64_t>> FindErased(const SealTable& table, const Snapshot& content, const Draft* draft,
                                         SegmentShelf& shelf) {
  uint64_t listed = 0;
  for (const ErasedPageHandle& page : table.erased) listed += page->ids.size();
  std::vector<uint64_t> found;
  const uint64_t written = draft != nullptr ? draft->UpsertsFor(table.name).rows : 0;
  if (!table.base_is_clean || written > listed) {
    for (const ErasedPageHandle& page : table.erased) SHEAF_TRY(AddHeld(content.view(), page->ids, found));
  } else if (const std::optional<Layer> layer = written > 0 ? draft->LayerFor(table.name) : std::nullopt) {
    SHEAF_ASSIGN(const std::vector<uint64_t> ids, UpsertedIds(shelf, *layer, table.row_bytes));
    for (const ErasedPageHandle& page : table.erased)
      ForEachCommon(ids, page->ids, [&](size_t i) { found.push_back(ids[i]); });
  }
  return found;
}

using Write = std::function<Status(const RecordBatch&)>;

Status WriteDeletes(std::span<const uint64_t> ids, const Write& write) {
  while (!ids.empty()) {
    const std::span<const uint64_t> some = ids.first(std::min(kChunkBytes / sizeof(uint64_t), ids.size()));
    SHEAF_TRY(write({.deleted = Bytes::Copy(std::as_bytes(some))}));
    ids = ids.subspan(some.size());
  }
  return {};
}

Status WriteChanges(const Snapshot* from, const Snapshot* to, const Write& write) {
  if (from == nullptr || to == nullptr) return Error(Code::kNotFound, "the node lacks a version to replay");
  SHEAF_ASSIGN(const std::vector<uint64_t> changed, DifferingIds(*to, from));
  for (std::span<const uint64_t> ids = changed; !ids.empty();) {
    RecordBatch batch{.row_bytes = to->row_bytes()};
    SHEAF_ASSIGN(const size_t count, ReadRecords(*to, ids, kChunkBytes, batch));
    SHEAF_TRY(write(batch));
    ids = ids.subspan(count);
  }
  return {};
}

}  // namespace

// The layer is in a segment of its own, so nothing else in the store knows of filters. Returns what each
// table's digest has lost.
Result<std::vector<Digest>> LocalStore::AddLayer(const SealSpec& spec, std::span<SealedTable> tables,
                                                 SegmentShelf& shelf, const LayerWriter& fill) {
  std::optional<SegmentWriter> segment;
  SegmentIndex index{.writers = {kWriter}};
  for (size_t i = 0; i < tables.size(); ++i) {
    SHEAF_TRY(fill(i, [&](const RecordBatch& batch) -> Status {
      if (!segment) {
        SHEAF_ASSIGN(segment, SegmentWriter::Create(env_, NewSegmentNumber(), /*read_soon=*/true));
      }
      SHEAF_ASSIGN(const std::vector<Chunk> chunks, segment->Append(std::span(&batch, 1)));
      SegmentPart& part = index.parts[spec.tables[i].name];
      part.row_bytes = spec.tables[i].row_bytes;
      part.chunks.push_back(chunks.front());
      return {};
    }));
  }
  std::vector<Digest> lost(tables.size());
  if (!segment) return lost;
  SHEAF_ASSIGN(const SegmentRef ref, segment->Finish(index));
  SHEAF_TRY(segment->Sync());

  TableBuilder builder(shelf, *heap_);
  for (size_t i = 0; i < tables.size(); ++i) {
    const SealTable& table = spec.tables[i];
    const auto part = index.parts.find(table.name);
    if (part == index.parts.end()) continue;
    const Layer layer{ref, table.name, part->second.bytes()};
    const Snapshot::Handle whole = tables[i].snapshot;
    const Snapshot* const base = tables[i].chain.empty() ? nullptr : whole.get();
    if (spec.draft && table.action == TableAction::kReplace &&
        drafts_.at(*spec.draft).records.LayerFor(table.name))
      drafts_.at(*spec.draft).unfiltered.try_emplace(table.name, whole);
    SHEAF_ASSIGN(tables[i].snapshot, builder.Build(table.row_bytes, base, std::span(&layer, 1)));
    tables[i].chain.push_back(layer);
    const Digest& kept = tables[i].snapshot->digest();
    lost[i] = {whole->digest().rows - kept.rows, whole->digest().checksum - kept.checksum};
  }
  return lost;
}

Result<std::vector<LeftOutRows>> LocalStore::Filter(const SealSpec& spec, std::span<SealedTable> tables,
                                                    SegmentShelf& shelf) {
  std::vector<LeftOutRows> left_out;
  const auto has_filter = [](const SealTable& table) { return !table.erased.empty() || table.replays_from; };
  if (std::ranges::none_of(spec.tables, has_filter)) return left_out;
  const auto replay = [&](size_t i, const Write& write) {
    const SealTable& table = spec.tables[i];
    const auto find = [&](const CopyKey& key) {
      const auto held = copies_.find(key);
      return held != copies_.end() ? held->second.copy->FindSnapshot(table.name, table.row_bytes) : nullptr;
    };
    return table.replays_from
               ? WriteChanges(find(*table.replays_from), find(spec.base.value_or(CopyKey())), write)
               : Status();
  };
  const auto erase = [&](size_t i, const Write& write) -> Status {
    if (spec.tables[i].erased.empty()) return {};
    const Draft* const draft = spec.draft ? &drafts_.at(*spec.draft).records : nullptr;
    SHEAF_ASSIGN(const std::vector<uint64_t> ids,
                 FindErased(spec.tables[i], *tables[i].snapshot, draft, shelf));
    return WriteDeletes(ids, write);
  };
  SHEAF_ASSIGN(const std::vector<Digest> replayed, AddLayer(spec, tables, shelf, replay));
  SHEAF_ASSIGN(const std::vector<Digest> erased, AddLayer(spec, tables, shelf, erase));
  for (size_t i = 0; i < tables.size(); ++i)
    left_out.emplace_back(LeftOutRows{erased[i], erased[i].rows}).all += replayed[i];
  return left_out;
}

}  // namespace sheaf
