// Leaving erased rows out of a copy that is being sealed.
#include <algorithm>

#include "store/local_store.h"
#include "store/sort_ids.h"

namespace sheaf {
namespace {

constexpr size_t kDeletesPerChunk = 32'768;
constexpr const char* kWriter = "erasure";

// Adds those of `ids` that have a row.
Status AddHeld(const TableView& view, std::span<const uint64_t> ids, std::vector<uint64_t>& held) {
  const Status damaged(Code::kCorrupt, "the table is damaged in memory");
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
  if (!table.base_is_clean || written * table.erased.size() > listed) {
    for (const ErasedPageHandle& page : table.erased) SHEAF_TRY(AddHeld(content.view(), page->ids, found));
  } else if (const std::optional<Layer> layer = written > 0 ? draft->LayerFor(table.name) : std::nullopt) {
    SHEAF_ASSIGN(const std::vector<uint64_t> ids, UpsertedIds(shelf, *layer, table.row_bytes));
    for (const ErasedPageHandle& page : table.erased)
      ForEachCommon(ids, page->ids, [&](size_t i) { found.push_back(ids[i]); });
  }
  return found;
}

Result<SegmentPart> WriteDeletes(SegmentWriter& segment, std::span<const uint64_t> ids, uint32_t row_bytes) {
  std::vector<RecordBatch> batches;
  for (size_t first = 0; first < ids.size(); first += kDeletesPerChunk) {
    const std::span<const uint64_t> some = ids.subspan(first, std::min(kDeletesPerChunk, ids.size() - first));
    batches.push_back({.deleted = Bytes::Copy(std::as_bytes(some))});
  }
  SHEAF_ASSIGN(std::vector<Chunk> chunks, segment.Append(batches));
  return SegmentPart{row_bytes, std::move(chunks)};
}

}  // namespace

// The deletes are one more layer, in a segment of their own, so nothing else in the store knows of erasure.
Result<std::vector<Digest>> LocalStore::LeaveOutErased(const SealSpec& spec, std::span<SealedTable> tables,
                                                       SegmentShelf& shelf) {
  if (std::ranges::all_of(spec.tables, [](const SealTable& table) { return table.erased.empty(); }))
    return std::vector<Digest>();
  ReservedDraft* const draft = spec.draft ? &drafts_.at(*spec.draft) : nullptr;
  std::optional<SegmentWriter> segment;
  SegmentIndex index{.writers = {kWriter}};
  for (size_t i = 0; i < tables.size(); ++i) {
    const SealTable& table = spec.tables[i];
    if (table.erased.empty()) continue;
    SHEAF_ASSIGN(const std::vector<uint64_t> ids,
                 FindErased(table, *tables[i].snapshot, draft != nullptr ? &draft->records : nullptr, shelf));
    if (ids.empty()) continue;
    if (!segment) {
      SHEAF_ASSIGN(segment, SegmentWriter::Create(env_, NewSegmentNumber(), /*read_soon=*/true));
    }
    SHEAF_ASSIGN(index.parts[table.name], WriteDeletes(*segment, ids, table.row_bytes));
  }
  std::vector<Digest> left_out(tables.size());
  if (!segment) return left_out;
  SHEAF_ASSIGN(const SegmentRef ref, segment->Finish(index));
  SHEAF_TRY(segment->Sync());

  TableBuilder builder(shelf, *heap_);
  for (size_t i = 0; i < tables.size(); ++i) {
    const SealTable& table = spec.tables[i];
    const auto part = index.parts.find(table.name);
    if (part == index.parts.end()) continue;
    const Layer layer{ref, table.name, part->second.bytes()};
    const Snapshot::Handle whole = tables[i].snapshot;
    if (draft != nullptr && table.action == TableAction::kReplace) draft->unfiltered[table.name] = whole;
    SHEAF_ASSIGN(tables[i].snapshot, builder.Build(table.row_bytes, whole.get(), std::span(&layer, 1)));
    tables[i].chain.push_back(layer);
    const Digest& kept = tables[i].snapshot->digest();
    left_out[i] = {whole->digest().rows - kept.rows, whole->digest().checksum - kept.checksum};
  }
  return left_out;
}

}  // namespace sheaf
