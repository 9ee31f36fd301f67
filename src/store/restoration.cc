#include "store/restoration.h"

#include <algorithm>

#include "base/status.h"
#include "store/difference.h"

namespace sheaf {

std::vector<TableState> Restoration::Plan(const HeldCopies& copies, const std::set<uint64_t>& damaged) {
  std::vector<TableState> states = FindStates(copies);
  const auto is_damaged = [&](const Layer& layer) { return damaged.contains(layer.segment.number); };
  std::erase_if(
      states, [&](const TableState& state) { return std::ranges::none_of(state.own_layers(), is_damaged); });
  return states;
}

Result<bool> Restoration::Step() {
  for (size_t bytes = 0; bytes < kStepBytes && next_ < plan_.size(); bytes += kChunkBytes) {
    SHEAF_TRY(WriteChunk());
  }
  if (next_ < plan_.size()) return false;
  SHEAF_TRY(FinishSegment());
  for (size_t part = 0; part < plan_.size(); ++part) {
    const Chain& old = plan_[part].chain;
    Chain chain = Translate({old.begin(), old.end() - std::ssize(plan_[part].own_layers())});
    AddLayer(part, chain);
    Replace(old, std::move(chain));
  }
  return true;
}

Status Restoration::WriteChunk() {
  TableState& state = plan_[next_];
  if (position_ == 0) {
    digest_ = state.parent != nullptr ? state.parent->digest() : Digest();
    ids_ = DifferingIds(*state.content, state.parent.get());
  }
  RecordBatch batch;
  position_ += ReadRecords(*state.content, std::span(ids_).subspan(position_), kChunkBytes, batch);
  SHEAF_TRY(Append(next_, batch));
  AddToDigest(batch, state.parent.get());
  if (position_ < ids_.size()) return {};

  if (digest_ != state.content->digest()) return Error(Code::kCorrupt, "rows in memory fail their digest");
  state.content.reset();
  state.parent.reset();
  ++next_;
  position_ = 0;
  return {};
}

void Restoration::AddToDigest(const RecordBatch& batch, const Snapshot* parent) {
  TableTally tally;
  tally.Add(batch);
  digest_ += tally.upserts;
  if (parent == nullptr) return;
  for (const Bytes* ids : {&batch.ids, &batch.deleted}) {
    for (size_t offset = 0; offset < ids->size(); offset += sizeof(uint64_t)) {
      const auto id = Load<uint64_t>(ids->data() + offset);
      if (const std::byte* row = parent->Find(id)) digest_.Remove(id, row, batch.row_bytes);
    }
  }
}

}  // namespace sheaf
