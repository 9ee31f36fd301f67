#include "store/restoration.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "store/difference.h"

namespace sheaf {

std::vector<Restoration::Rewrite> Restoration::Plan(const HeldCopies& copies,
                                                    const std::set<uint64_t>& damaged) {
  const auto is_damaged = [&](const Layer& layer) { return damaged.contains(layer.segment.number); };
  std::vector<Rewrite> plan;
  for (const TableState& state : FindStates(copies)) {
    if (std::ranges::none_of(state.own_layers(), is_damaged)) continue;
    const Chain& chain = state.chain;
    Rewrite rewrite{chain, state.content, chain.First(state.parent_layers), state.parent,
                    state.parent_layers};
    uint64_t fewest_bytes = state.own_bytes();
    for (const Rewrite& other : plan | std::views::reverse) {
      const size_t common = CommonLayers(chain, other.chain);
      if (common <= state.parent_layers) break;
      const uint64_t bytes = chain.bytes() + other.chain.bytes() - (2 * chain.First(common).bytes());
      // The other's copy may be dropped meanwhile, and its own layers with it.
      if (bytes >= fewest_bytes || other.kept_layers > common) continue;
      fewest_bytes = bytes;
      rewrite = {chain, state.content, other.chain, other.content, other.kept_layers};
    }
    plan.push_back(std::move(rewrite));
  }
  return plan;
}

Result<bool> Restoration::Step() {
  for (size_t bytes = 0; bytes < kStepBytes && next_ < plan_.size(); bytes += kChunkBytes) {
    SHEAF_TRY(WriteChunk());
  }
  if (next_ < plan_.size()) return false;
  SHEAF_TRY(FinishSegment());
  for (size_t part = 0; part < plan_.size(); ++part) {
    Chain chain = Translate(plan_[part].base_chain);
    AddLayer(part, chain);
    Replace(plan_[part].chain, std::move(chain));
  }
  return true;
}

Status Restoration::WriteChunk() {
  Rewrite& rewrite = plan_[next_];
  if (position_ == 0) digest_ = rewrite.base != nullptr ? rewrite.base->digest() : Digest();
  const std::optional<ScanOrders::Piece> piece =
      ids_.Read(next_, DifferenceOf(*rewrite.content, rewrite.base.get()), position_,
                ScanCursor::StepFor(kChunkBytes, rewrite.content->row_bytes()));
  if (!piece) return Error(Code::kCorrupt, "rows in memory are damaged");
  RecordBatch batch;
  SHEAF_ASSIGN(const size_t read, ReadRecords(*rewrite.content, piece->ids, kChunkBytes, batch));
  position_ += read;
  SHEAF_TRY(Append(next_, batch));
  AddToDigest(batch, rewrite.base.get());
  if (position_ < piece->total) return {};

  if (digest_ != rewrite.content->digest()) return Error(Code::kCorrupt, "rows in memory fail their digest");
  rewrite.content.reset();
  rewrite.base.reset();
  ids_.Forget(next_++);
  position_ = 0;
  return {};
}

void Restoration::AddToDigest(const RecordBatch& batch, const Snapshot* base) {
  TableTally tally;
  tally.Add(batch);
  digest_ += tally.upserts;
  if (base == nullptr) return;
  for (const Bytes* ids : {&batch.ids, &batch.deleted}) {
    for (size_t offset = 0; offset < ids->size(); offset += sizeof(uint64_t)) {
      const auto id = Load<uint64_t>(ids->data() + offset);
      if (const std::byte* row = base->Find(id)) digest_.Remove(id, row, batch.row_bytes);
    }
  }
}

}  // namespace sheaf
