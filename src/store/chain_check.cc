#include "store/chain_check.h"

#include "base/status.h"

namespace sheaf {

ChainCheck::ChainCheck(LayerReader& reader, Claim claim, uint64_t scratch_bytes, uint64_t seed)
    : reader_(reader),
      claim_(std::move(claim)),
      scratch_bytes_(scratch_bytes),
      seed_(seed),
      compares_ends_(claim_.removed.bytes() + claim_.added.bytes() < claim_.chain.bytes()) {}

Result<ChainCheck::Verdict> ChainCheck::Step() {
  const Chain& end = of_removed_ ? claim_.added : claim_.removed;
  SHEAF_ASSIGN(const std::optional<Effect> effect, AddUp(compares_ends_ ? end : claim_.chain));
  if (!effect) return Verdict::kOpen;
  sum_.reset();
  if (!compares_ends_) return effect->upserts == claim_.digest ? Verdict::kRight : Verdict::kWrong;
  if (effect == of_removed_) return Verdict::kRight;
  // They also differ if deletes that hid nothing were left out.
  compares_ends_ = !std::exchange(of_removed_, effect).has_value();
  return Verdict::kOpen;
}

// Returns the effect once it is complete.
Result<std::optional<ChainCheck::Effect>> ChainCheck::AddUp(const Chain& layers) {
  if (layers.empty()) return std::optional(Effect());
  if (!sum_) {
    SHEAF_ASSIGN(const uint64_t ids, reader_.CountIds(layers));
    sum_ = Sum{IdShare(ids * IdSet::kBytesPerId, scratch_bytes_, seed_), std::vector<bool>(ids)};
  }
  Sum& sum = *sum_;
  if (!sum.seen) sum.seen.emplace(seed_, sum.share.MostOf(sum.is_newest.size()));
  SHEAF_ASSIGN(const SegmentPart* const part, reader_.Open(layers[layers.size() - 1 - sum.layer]));
  SHEAF_TRY(AddChunk(part->chunks[sum.chunk], part->row_bytes));
  if (++sum.chunk < part->chunks.size()) return std::optional<Effect>();
  sum.chunk = 0;
  if (++sum.layer < layers.size()) return std::optional<Effect>();
  sum.layer = sum.record = 0;
  sum.seen.reset();
  return sum.share.Next() ? std::nullopt : std::optional(sum.effect);
}

// Only the last share reads the rows, for all.
Status ChainCheck::AddChunk(const Chunk& chunk, uint32_t row_bytes) {
  Sum& sum = *sum_;
  SHEAF_ASSIGN(const std::span<const uint64_t> ids, reader_.ReadIds(chunk, sum.share.is_last()));
  const size_t first = std::exchange(sum.record, sum.record + ids.size());
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + IdSet::kLookAhead < ids.size()) sum.seen->Expect(ids[i + IdSet::kLookAhead]);
    if (sum.share.Has(ids[i])) sum.is_newest[first + i] = sum.seen->Insert(ids[i]);
  }
  if (!sum.share.is_last()) return {};
  SHEAF_ASSIGN(const std::byte* const rows, reader_.ReadRows(chunk));
  for (size_t i = 0; i < ids.size(); ++i) {
    if (!sum.is_newest[first + i]) continue;
    i < chunk.upserts ? sum.effect.upserts.Add(ids[i], rows + i * row_bytes, row_bytes)
                      : sum.effect.deletes.Add(ids[i], "", 0);
  }
  return {};
}

}  // namespace sheaf
