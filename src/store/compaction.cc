#include "store/compaction.h"

#include "base/status.h"

namespace sheaf {

Status Compaction::Append(size_t part, const RecordBatch& batch) {
  if (batch.upserts() + batch.deletes() == 0) return {};
  if (!segment_) {
    SHEAF_ASSIGN(segment_, SegmentWriter::Create(env_, segment_number_, /*read_soon=*/false));
  }
  SHEAF_ASSIGN(const std::vector<Chunk> chunks, segment_->Append(std::span(&batch, 1)));
  SegmentPart& entry = index_.parts[Cat(part)];
  entry.row_bytes = batch.row_bytes;
  entry.chunks.push_back(chunks.front());
  return {};
}

Status Compaction::FinishSegment() {
  if (!segment_) return {};
  SHEAF_ASSIGN(ref_, segment_->Finish(index_));
  return segment_->Sync();
}

void Compaction::AddLayer(size_t part, Chain& chain) const {
  if (const auto found = index_.parts.find(Cat(part)); found != index_.parts.end()) {
    chain.push_back({ref_, found->first, found->second.bytes()});
  }
}

Chain Compaction::Translate(const Chain& chain) const {
  for (Chain start = chain; !start.empty(); start = start.First(start.size() - 1)) {
    const auto found = translations_.find(start);
    if (found == translations_.end()) continue;
    Chain translated = found->second;
    for (Layer& layer : chain.From(start.size())) translated.push_back(std::move(layer));
    return translated;
  }
  return chain;
}

}  // namespace sheaf
