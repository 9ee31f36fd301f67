#include "store/compaction.h"

#include <ranges>
#include <vector>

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
  Translated known;
  return Translate(chain, known);
}

Chain Compaction::Translate(const Chain& chain, Translated& known) const {
  std::vector<Chain> unknown;  // Its starts, longest first.
  Chain translated;
  Chain start = chain;
  for (; !start.empty(); start = start.First(start.size() - 1)) {
    if (const auto found = known.find(&start.back()); found != known.end()) {
      translated = found->second;
      break;
    }
    if (const auto found = translations_.find(start); found != translations_.end()) {
      translated = known[&start.back()] = found->second;
      break;
    }
    unknown.push_back(start);
  }
  const bool is_unchanged = translated == start;
  for (const Chain& longer : unknown | std::views::reverse) {
    if (is_unchanged) {
      translated = longer;
    } else {
      translated.push_back(longer.back());
    }
    known[&longer.back()] = translated;
  }
  return translated;
}

}  // namespace sheaf
