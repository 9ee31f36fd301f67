#include "store/layer_reader.h"

#include <algorithm>

#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr MemoryPart kMostCached{.most_bytes = size_t{32} << 20, .one_in = 64};
constexpr size_t kMostReaders = 64;
constexpr uint64_t kReadAheadBytes = uint64_t{1} << 20;
constexpr uint64_t kLeastReadOnceBytes = uint64_t{32} << 10;
// As work is counted.
constexpr size_t kBytesPerId = 16;
constexpr size_t kBytesPerIndexByte = 16;

}  // namespace

void LayerReader::Close() {
  for (auto& [segment, reader] : readers_) reader.file().DropCache();
  readers_.clear();
  files_.CloseAll();
  reader_ = nullptr;
  part_ = nullptr;
  cached_bytes_ = 0;
}

Status LayerReader::NoteRead(Status outcome) {
  if (NeedsRewriting(outcome)) damaged_segment_ = segment_;
  return outcome;
}

Result<const SegmentPart*> LayerReader::Open(const Layer& layer) {
  const SegmentRef& segment = layer.segment;
  if (cached_bytes_ > kMostCached.bytes()) {
    for (auto& [other, reader] : readers_) reader.file().DropCache();
    cached_bytes_ = preloaded_ = 0;
  }
  if (std::exchange(segment_, segment.number) != segment.number && reader_ != nullptr) reader_->ReleaseRows();
  if (!readers_.contains(segment)) {
    if (readers_.size() == kMostReaders) Close();
    Result<SegmentReader> reader = SegmentReader::Open(files_, segment);
    SHEAF_TRY(NoteRead(reader.status()));
    readers_.emplace(segment, *std::move(reader));
    work_ += segment.index_bytes() * kBytesPerIndexByte;
  }
  reader_ = &readers_.at(segment);
  const auto part = reader_->index().parts.find(layer.part);
  if (part == reader_->index().parts.end() || part->second.chunks.empty()) {
    return NoteRead(Error(Code::kCorrupt, SegmentFileName(segment_), " lacks its part '", layer.part, "'"));
  }
  part_ = &part->second;
  is_short_ = segment.file_bytes <= kReadAheadBytes;
  return part_;
}

// Filling the page cache and emptying it again would be most of a sweep's work.
bool LayerReader::IsReadOnce(const Chunk& chunk) const {
  return !is_short_ && chunk.bytes(part_->row_bytes) >= kLeastReadOnceBytes;
}

Status LayerReader::ReadOnce(const Chunk& chunk) {
  const size_t bytes = chunk.bytes(part_->row_bytes);
  room_.resize(std::max(room_.size(), (bytes / kDiskBlockBytes) + 3));
  SHEAF_ASSIGN(const std::byte* const start,
               reader_->file().ReadOnce(chunk.offset, bytes, reinterpret_cast<std::byte*>(room_.data())));
  SHEAF_TRY(reader_->Verify(chunk, part_->row_bytes, start));
  const std::span ids = std::as_writable_bytes(std::span(ids_));
  std::ranges::copy_n(start, std::ssize(ids), ids.begin());
  rows_ = start + ids.size();
  return {};
}

// A part's chunks lie among those of other tables. Left to guess, the system would read most of the file for
// each table, and for its IDs alone.
void LayerReader::Preload(const Chunk& first, bool with_rows) {
  size_t next = &first - part_->chunks.data();
  if (next > 0 && next < preloaded_) return;
  for (uint64_t ahead = 0; next < part_->chunks.size() && ahead < kReadAheadBytes; preloaded_ = ++next) {
    const Chunk& chunk = part_->chunks[next];
    const uint64_t bytes = chunk.bytes(with_rows || is_short_ ? part_->row_bytes : 0);
    if (with_rows && IsReadOnce(chunk)) break;
    if (!is_short_) reader_->file().Preload(chunk.offset, bytes);
    ahead += bytes + kDiskBlockBytes;
    cached_bytes_ += bytes + (is_short_ ? 0 : kDiskBlockBytes);
  }
}

Result<uint64_t> LayerReader::CountIds(const Chain& chain, size_t from_depth) {
  uint64_t ids = 0;
  for (const Layer& layer : chain.From(from_depth)) {
    SHEAF_ASSIGN(const SegmentPart* const part, Open(layer));
    ids += part->ids();
  }
  return ids;
}

Result<std::span<const uint64_t>> LayerReader::ReadIds(const Chunk& chunk, bool rows_follow) {
  ids_.resize(chunk.ids());
  work_ += chunk.ids() * kBytesPerId;
  rows_ = nullptr;
  Preload(chunk, rows_follow);
  SHEAF_TRY(
      NoteRead(rows_follow && IsReadOnce(chunk) ? ReadOnce(chunk) : reader_->ReadIds(chunk, ids_.data())));
  return std::span<const uint64_t>(ids_);
}

Result<const std::byte*> LayerReader::ReadRows(const Chunk& chunk) {
  work_ += uint64_t{chunk.upserts} * part_->row_bytes;
  if (rows_ != nullptr) return rows_;
  Result<const std::byte*> rows = reader_->ReadRows(chunk, part_->row_bytes);
  SHEAF_TRY(NoteRead(rows.status()));
  return rows;
}

}  // namespace sheaf
