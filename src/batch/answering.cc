// The last step of a Batch: from replies to each member's answer.
#include <algorithm>
#include <bitset>
#include <numeric>

#include "base/metrics.h"
#include "base/out_of_memory.h"
#include "batch/denial.h"
#include "batch/lookup_meter.h"
#include "batch/member.h"
#include "batch/pooler.h"
#include "batch/row_copier.h"

namespace sheaf {
namespace {

void CountInMetrics(size_t ids, LookupStats stats) {
  static Counter& requests = GetCounter("sheaf_engine_requests_total", "Lookups answered.");
  static Counter& all_ids = GetCounter("sheaf_engine_ids_total", "IDs in the lookups answered.");
  static Counter& hits =
      GetCounter("sheaf_engine_cache_hits_total", "Of those, IDs that the hot cache answered.");
  static Counter& fanout = GetCounter("sheaf_engine_fanout_total", "Shards read, summed over lookups.");
  requests.Add();
  all_ids.Add(ids);
  hits.Add(stats.cached_ids);
  fanout.Add(stats.shards);
}

}  // namespace

RefSource Batch::NoRows() {
  static constexpr std::array<std::byte, kMaxRowBytes> kZeros{};
  return {.rows = kZeros.data(), .bytes_per_offset = 0};
}

Result<LookupStats> Batch::Member::Assemble(std::byte* rows, std::span<const Destination> features,
                                            std::span<RowStatus> statuses) const {
  return UnlessOutOfMemory([&]() -> Result<LookupStats> {
    return Counted(batch_.Assemble(index_, rows, features, statuses.data()));
  });
}

Result<LookupStats> Batch::Member::PoolTo(const Pooling& pooling, std::span<RowStatus> statuses) const {
  return UnlessOutOfMemory([&]() -> Result<LookupStats> {
    if (in_doubt())
      SHEAF_TRY(PooledFloats(pooling, asked.lengths, shapes()).status());  // wrong in any version
    SHEAF_TRY(Denial(CheckRoom(asked, shapes(), pooling, statuses), in_doubt()));
    return Counted(batch_.Pool(*this, pooling, statuses.data()));
  });
}

LookupStats Batch::Member::Counted(LookupStats stats) const {
  if (meter_ != nullptr) {
    meter_->CountIds(id_count, stats.cached_ids);
  } else if (counts_in_metrics_) {
    CountInMetrics(id_count, stats);
  }
  return stats;
}

AnswerPtr Batch::AnswerOf(size_t member) {
  Member& asker = *members_[member];
  if (!asker.gets_no_rows && !CachedRowsAreSound(member))
    return FailedAnswer({Code::kUnavailable, "a cached row was damaged in memory: try again"});
  any_answer_given_ = true;
  if (calls_answered_ < calls_.size() || any_partial_reply_) {
    for (const Call& call : calls_) asker.lacking.push_back(call.reply.empty());
    for (const Piece& piece : PiecesOf(member)) {
      for (uint32_t i = 0; i < piece.count; ++i)
        asker.whole &= StatusOf(asker, RefAt(piece, i)) != RowStatus::kUnavailable;
    }
    if (asker.whole) asker.lacking.clear();
  }
  return {shared_from_this(), &asker};
}

AnswerPtr Batch::EmptyAnswerOf(size_t member) {
  SHEAF_CHECK(calls_answered_ == 0 && !calls_.empty());
  members_[member]->gets_no_rows = true;
  return AnswerOf(member);
}

bool Batch::HasCachedRows(size_t member) const {
  return std::ranges::any_of(PiecesOf(member), [&](const Piece& piece) { return CachedIn(piece) > 0; });
}

size_t Batch::CachedIn(const Piece& piece) const {
  if (parts_[piece.part].cache_source == 0) return 0;
  return CountBelow({RefsOf(piece), piece.count}, first_call_source_);
}

bool Batch::CachedRowsAreSound(size_t member) const {
  return std::ranges::all_of(PiecesOf(member), [&](const Piece& piece) {
    const Part& part = parts_[piece.part];
    if (part.cache_source == 0) return true;
    const HotCache::Table& cached = cache_->table(part.table);
    const std::span refs(RefsOf(piece), piece.count);
    RowFinder& finder = RowFinder::OfThisThread();
    return finder.AreSound(cached.large, part.cache_source, refs) &&
           finder.AreSound(cached.small, part.cache_source + 1, refs);
  });
}

void Batch::SetDelays(size_t member, const RouterDelays& delays) { members_[member]->delays = delays; }

void Batch::SetTiming(size_t member, LookupTiming timing) {
  members_[member]->timed = std::make_unique<const LookupTiming>(std::move(timing));
}

void Batch::MarkInDoubt(size_t member) { members_[member]->is_in_doubt = true; }

std::span<const Batch::Piece> Batch::PiecesOf(size_t member) const {
  return std::span(pieces_).subspan(members_[member]->first_piece, members_[member]->piece_count);
}

RowStatus Batch::StatusOf(const Member& asker, RowRef ref) const {
  const RefSource& source = sources_[SourceOf(ref)];
  return asker.Lacks(source.call) ? RowStatus::kUnavailable : source.StatusAt(ref);
}

void Batch::CopyVerbatim(const Member& asker, const Piece& piece, std::byte* rows, size_t stride,
                         RowStatus* statuses) const {
  const RowRef first = RefAt(piece, 0);
  const RefSource& source = sources_[SourceOf(first)];
  const size_t row_bytes = parts_[piece.part].row_bytes;
  if (asker.Lacks(source.call)) {
    for (size_t i = 0; i < piece.count; ++i) std::fill_n(rows + (i * stride), row_bytes, std::byte{0});
    std::fill_n(statuses, piece.count, RowStatus::kUnavailable);
    return;
  }
  const std::byte* from = source.RowAt(first);
  if (stride == row_bytes) {
    std::copy_n(from, piece.count * row_bytes, rows);
  } else {
    for (size_t i = 0; i < piece.count; ++i)
      std::copy_n(from + (i * row_bytes), row_bytes, rows + (i * stride));
  }
  std::copy_n(source.statuses + IndexOf(first), piece.count, statuses);
}

LookupStats Batch::Assemble(size_t member, std::byte* rows, std::span<const Destination> features,
                            RowStatus* statuses) const {
  const Member& asker = *members_[member];
  const std::span<const Piece> pieces = PiecesOf(member);
  const auto scattered =
      std::ranges::find_if(pieces, [&](const Piece& piece) { return !parts_[piece.part].verbatim; });
  std::vector<RefSource> answered;
  if (!asker.lacking.empty()) {
    for (const RefSource& source : sources_) answered.push_back(asker.Lacks(source.call) ? NoRows() : source);
  }
  std::vector<uint8_t> used(sources_.size());
  RowCopier copier(scattered != pieces.end() ? RefsOf(*scattered) : refs_.as<RowRef>(),
                   asker.lacking.empty() ? sources_.data() : answered.data(), used.data());
  const Buffer blanks((asker.id_count + 1) * sizeof(uint32_t));
  auto* blank = blanks.as<uint32_t>();
  size_t cached_ids = 0;
  size_t routed_ids = 0;
  std::fill_n(statuses, asker.id_count, RowStatus::kFound);

  uint32_t first = 0;
  size_t feature = 0;
  size_t feature_first = 0;
  for (const Piece& piece : pieces) {
    const Part& part = parts_[piece.part];
    const size_t row_bytes = part.row_bytes;
    size_t stride = row_bytes;
    std::byte* to = rows;
    if (features.empty()) {
      rows += piece.count * row_bytes;
    } else {
      while (first == feature_first + asker.asked.lengths[feature])
        feature_first += asker.asked.lengths[feature++];
      stride = StrideOf(features[feature]);
      to = &features[feature].rows[(first - feature_first) * stride];
    }
    if (part.verbatim) {
      CopyVerbatim(asker, piece, to, stride, statuses + first);
    } else {
      blank = copier.Copy(piece.count, row_bytes, stride, to, first, blank);
    }
    const size_t cached = CachedIn(piece);
    cached_ids += cached;
    routed_ids += path_.routed[part.group] ? piece.count - cached : 0;
    first += piece.count;
  }
  // The checksum of a zeroed row is not zero, so no status can be inferred from it.
  if ((flags_ & ShardCallHeader::kChecksums) != 0) {
    blank = blanks.as<uint32_t>() + asker.id_count;
    std::iota(blanks.as<uint32_t>(), blank, 0);
  }
  *blank = kNone;

  blank = blanks.as<uint32_t>();
  first = 0;
  for (const Piece& piece : pieces) {
    for (; *blank < first + piece.count; ++blank)
      statuses[*blank] = StatusOf(asker, RefAt(piece, *blank - first));
    first += piece.count;
  }
  return Tally(asker, used, cached_ids, routed_ids);
}

// Asks for all the rows before it reads any, so that their cache misses overlap.
void Batch::FindScattered(const Member& asker, const Piece& piece, uint32_t first,
                          std::span<const std::byte*> rows, RowStatus* statuses,
                          uint8_t* __restrict used) const {
  constexpr size_t kMostBytesPrefetched = 256;
  const size_t row_bytes = parts_[piece.part].row_bytes;
  const RefSource* const sources = sources_.data();
  if (asker.lacking.empty()) {
    const RowRef* const refs = RefsOf(piece) + first;
    for (size_t i = 0; i < rows.size(); ++i) {
      used[SourceOf(refs[i])] = 1;
      rows[i] = sources[SourceOf(refs[i])].RowAt(refs[i]);
      PrefetchBytes<Cache::kFirst>(rows[i], std::min(row_bytes, kMostBytesPrefetched));
    }
  } else {
    for (size_t i = 0; i < rows.size(); ++i) {
      const RowRef ref = RefAt(piece, first + i);
      const RefSource& source = sources[SourceOf(ref)];
      used[SourceOf(ref)] = 1;
      rows[i] = asker.Lacks(source.call) ? NoRows().rows : source.RowAt(ref);
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    // A row that was not found is zeros, so the others' statuses need not be fetched.
    const bool blank =
        (row_bytes >= sizeof(uint64_t) ? Load<uint64_t>(rows[i]) : Load<uint8_t>(rows[i])) == 0;
    statuses[i] = blank ? StatusOf(asker, RefAt(piece, first + i)) : RowStatus::kFound;
  }
}

// The rows are added where they lie, a few at a time.
LookupStats Batch::Pool(const Member& asker, const Pooling& pooling, RowStatus* statuses) const {
  constexpr uint32_t kRowsAtOnce = 128;
  SHEAF_CHECK((flags_ & ShardCallHeader::kChecksums) == 0);
  std::vector<uint8_t> used(sources_.size());
  Pooler pooler(pooling, asker.shapes());
  std::array<const std::byte*, kRowsAtOnce> rows{};
  size_t cached_ids = 0;
  size_t routed_ids = 0;
  size_t next_feature = 0;
  uint32_t left_in_feature = 0;
  for (const Piece& piece : std::span(pieces_).subspan(asker.first_piece, asker.piece_count)) {
    while (left_in_feature == 0) left_in_feature = asker.asked.lengths[next_feature++];
    left_in_feature -= piece.count;
    const bool is_pooled = pooling.features[next_feature - 1].mode != PoolMode::kNone;
    const Part& part = parts_[piece.part];
    const size_t row_bytes = part.row_bytes;
    for (uint32_t first = 0; first < piece.count; first += kRowsAtOnce) {
      const uint32_t count = std::min(kRowsAtOnce, piece.count - first);
      if (part.verbatim && asker.lacking.empty()) {
        const RowRef ref = RefAt(piece, first);
        const RefSource& source = sources_[SourceOf(ref)];
        const std::byte* const row = source.RowAt(ref);
        for (uint32_t i = 0; i < count; ++i) rows[i] = row + (i * row_bytes);
        std::copy_n(source.statuses + IndexOf(ref), count, statuses);
      } else {
        FindScattered(asker, piece, first, std::span(rows).first(count), statuses, used.data());
      }
      is_pooled ? pooler.Add(std::span(rows).first(count), statuses)
                : pooler.Keep(std::span(rows).first(count), row_bytes);
      statuses += count;
    }
    const size_t cached = CachedIn(piece);
    cached_ids += cached;
    routed_ids += path_.routed[part.group] ? piece.count - cached : 0;
  }
  return Tally(asker, used, cached_ids, routed_ids);
}

// Routers count for a whole call, so a member that shares one gets its share of their counts.
LookupStats Batch::Tally(const Member& asker, std::span<const uint8_t> used, size_t cached_ids,
                         size_t routed_ids) const {
  if (asker.gets_no_rows) return {};
  std::bitset<kMaxShards> read;
  for (const Call& call : calls_) {
    if (call.shard != kAnyShard && used[call.source] != 0) read.set(call.shard);
  }
  size_t shards = read.count();
  if (routed_ids > 0) {
    size_t asked = 0;
    size_t cached = 0;
    size_t widest = 0;
    for (const Call& call : calls_) {
      if (call.shard != kAnyShard) continue;
      asked += call.id_count;
      cached += call.stats.cached_ids;
      widest = std::max<size_t>(widest, call.stats.shards);
    }
    cached_ids += cached * routed_ids / asked;
    shards += std::min(widest, routed_ids);
  }
  return {.cached_ids = static_cast<uint32_t>(cached_ids), .shards = static_cast<uint32_t>(shards)};
}

}  // namespace sheaf
