#include "store/layer_reader.h"

#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr MemoryPart kMostCached{.most_bytes = size_t{32} << 20, .one_in = 64};
constexpr size_t kMostReaders = 64;
// As work is counted.
constexpr size_t kBytesPerId = 16;
constexpr size_t kBytesPerIndexByte = 16;

}  // namespace

void LayerReader::Close() {
  for (auto& [segment, reader] : readers_) reader.file().DropCache();
  readers_.clear();
  files_.CloseAll();
  reader_ = nullptr;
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
    cached_bytes_ = 0;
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
  row_bytes_ = part->second.row_bytes;
  return &part->second;
}

Result<uint64_t> LayerReader::CountIds(const Chain& chain, size_t from_depth) {
  uint64_t ids = 0;
  for (const Layer& layer : chain.From(from_depth)) {
    SHEAF_ASSIGN(const SegmentPart* const part, Open(layer));
    ids += part->ids();
  }
  return ids;
}

Result<std::span<const uint64_t>> LayerReader::ReadIds(const Chunk& chunk) {
  ids_.resize(chunk.ids());
  cached_bytes_ += chunk.bytes(row_bytes_);  // The system reads ahead.
  work_ += chunk.ids() * kBytesPerId;
  SHEAF_TRY(NoteRead(reader_->ReadIds(chunk, ids_.data())));
  return std::span<const uint64_t>(ids_);
}

Result<const std::byte*> LayerReader::ReadRows(const Chunk& chunk) {
  work_ += uint64_t{chunk.upserts} * row_bytes_;
  Result<const std::byte*> rows = reader_->ReadRows(chunk, row_bytes_);
  SHEAF_TRY(NoteRead(rows.status()));
  return rows;
}

}  // namespace sheaf
