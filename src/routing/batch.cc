#include "routing/batch.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/cpu.h"
#include "base/metrics.h"

namespace sheaf {
namespace {

constexpr uint32_t kUnused = std::numeric_limits<uint32_t>::max();

static_assert(kMaxCallIds <= (size_t{1} << kRowIndexBits));
static_assert(HotCache::kMaxIdsPerTable * 1.04 < (size_t{1} << kRowIndexBits));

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

class Batch::Member final : public Answer {
 public:
  Member(const Batch& batch, bool counts_in_metrics)
      : first_feature(batch.features_.size()),
        batch_(batch),
        index_(batch.members_.size()),
        counts_in_metrics_(counts_in_metrics) {}

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return batch_.version().number(); }
  bool complete() const override {
    return !batch_.AnyUnanswered(index_, [](uint32_t) { return true; });
  }
  std::span<const TableShape> shapes() const override { return feature_shapes; }
  size_t row_bytes() const override { return total_row_bytes; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(CheckRoom(total_row_bytes, id_count, rows, statuses));
    const LookupStats stats = batch_.Assemble(index_, rows.data(), statuses.data());
    if (counts_in_metrics_) CountInMetrics(id_count, stats);
    return stats;
  }

  size_t first_feature;
  std::vector<TableShape> feature_shapes;
  size_t total_row_bytes = 0;
  size_t id_count = 0;

 private:
  const Batch& batch_;
  size_t index_;
  bool counts_in_metrics_;
  Status ok_;
};

Batch::Batch(std::shared_ptr<const VersionRoutes> version, std::shared_ptr<const HotCache> cache)
    : version_(std::move(version)),
      cache_(std::move(cache)),
      slot_of_table_(version_->manifest().tables.size(), kUnused),
      shards_(version_->manifest().plan.shards) {
  SHEAF_CHECK(!cache_ || cache_->version() == version_->manifest().identity);
}

Batch::~Batch() = default;

bool Batch::has_room() const {
  return id_count_ + kMaxRequestIds <= kMaxCallIds && row_bytes_ + kMaxAnswerBytes <= kMaxCallRowBytes;
}

Status Batch::Add(const Request& request, bool counts_in_metrics) {
  SHEAF_CHECK(has_room());
  auto member = std::make_unique<Member>(*this, counts_in_metrics);
  std::vector<uint32_t> indices(request.tables.size());
  member->feature_shapes.resize(indices.size());
  for (size_t i = 0; i < indices.size(); ++i) {
    SHEAF_ASSIGN(indices[i], version_->FindTable(request.tables[i]));
    member->feature_shapes[i] = version_->manifest().tables[indices[i]].shape;
    member->total_row_bytes += member->feature_shapes[i].row_bytes() * request.lengths[i];
  }
  if (member->total_row_bytes > kMaxAnswerBytes) {
    return Error(Code::kTooLarge, "an answer has at most ", kMaxAnswerBytes, " bytes of rows, not ",
                 member->total_row_bytes);
  }

  for (size_t i = 0; i < indices.size(); ++i) {
    uint32_t& slot = slot_of_table_[indices[i]];
    if (slot == kUnused) {
      slot = tables_.size();
      tables_.push_back(
          {.index = indices[i], .row_bytes = static_cast<uint32_t>(member->feature_shapes[i].row_bytes())});
    }
    Table& table = tables_[slot];
    table.features.push_back(features_.size());
    features_.push_back({.slot = slot,
                         .count = request.lengths[i],
                         .first = table.id_count,
                         .ids = request.ids.data() + member->id_count});
    table.id_count += request.lengths[i];
    member->id_count += request.lengths[i];
  }
  id_count_ += member->id_count;
  row_bytes_ += member->total_row_bytes;
  members_.push_back(std::move(member));
  return {};
}

std::vector<Batch::Call> Batch::Plan(uint32_t lane, Duration remaining, RowFinder& finder) {
  refs_ = Buffer(id_count_ * sizeof(RowRef));
  sources_ = Buffer(tables_.size() * (shards_.size() + 1) * sizeof(RowSource));
  std::vector<uint64_t*> lists(shards_.size());
  uint32_t next_ref = 0;
  for (uint32_t slot = 0; slot < tables_.size(); ++slot) {
    tables_[slot].first_ref = std::exchange(next_ref, next_ref + tables_[slot].id_count);
    if (slot + 1 < tables_.size()) PrefetchTable(slot + 1);
    if (tables_[slot].id_count > 0) PlanTable(slot, lane, finder, lists);
  }

  std::vector<Call> calls;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard].id_count > 0)
      calls.push_back({.shard = shard, .payload = FinishCall(shard, remaining)});
  }
  unanswered_ = calls.size();
  return calls;
}

void Batch::PrefetchTable(uint32_t slot) const {
  const Table& table = tables_[slot];
  for (const uint32_t index : table.features)
    PrefetchBytes(features_[index].ids, features_[index].count * sizeof(uint64_t));
  if (!cache_) return;
  const HotCache::Table& cached = cache_->table(table.index);
  if (cached.hash.slots > table.id_count * (kCacheLineBytes / sizeof(uint64_t)))
    return;  // few lines will be read
  PrefetchBytes(cached.hash.pilots, cached.hash.buckets);
  PrefetchBytes(cached.keys, cached.hash.slots * sizeof(uint64_t));
}

void Batch::PlanTable(uint32_t slot, uint32_t lane, RowFinder& finder, std::vector<uint64_t*>& lists) {
  const Table& table = tables_[slot];
  const Buffer gathered(table.id_count * sizeof(uint64_t));
  for (const uint32_t index : table.features) {
    const Feature& feature = features_[index];
    std::copy_n(feature.ids, feature.count, gathered.as<uint64_t>() + feature.first);
  }
  const std::span<const uint64_t> ids(gathered.as<uint64_t>(), table.id_count);

  const Placement& placement = version_->placement(table.index);
  const RowFinder::Target target{.placement = placement,
                                 .first_shard = placement.FirstShard(lane % placement.copies()),
                                 .cache = cache_ ? &cache_->table(table.index) : nullptr,
                                 .cache_source = cache_source()};
  RowRef* refs = refs_.as<RowRef>() + table.first_ref;
  finder.Find(target, ids, refs);
  if (cache_)
    SourcesOf(slot)[cache_source()] = {.rows = target.cache->rows, .statuses = target.cache->statuses};

  for (uint32_t offset = 0; offset < placement.width(); ++offset) {
    const uint32_t count = finder.counts()[offset];
    if (count == 0) continue;
    Shard& shard = shards_[target.first_shard + offset];
    if (shard.id_count == 0) {  // a guess at the whole call
      shard.sections.reserve(tables_.size() - slot);
      shard.call.Resize(sizeof(ShardCallHeader) +
                        (((id_count_ / placement.width()) + tables_.size()) * sizeof(uint64_t)));
    }
    const size_t start = sizeof(ShardCallHeader) + (shard.id_count * sizeof(uint64_t));
    shard.call.Resize(start + (count * sizeof(uint64_t)));
    lists[target.first_shard + offset] = shard.call.as<uint64_t>(start);
    PrefetchBytes(shard.call.data() + start, (count * sizeof(uint64_t)) + kCacheLineBytes);
    shard.sections.push_back({.table = table.index, .count = count});
    shard.id_count += count;
    shard.row_bytes += size_t{count} * table.row_bytes;
  }
  finder.WriteLists(ids, refs, lists.data());
}

Bytes Batch::FinishCall(uint32_t shard_number, Duration remaining) {
  Shard& shard = shards_[shard_number];
  const size_t sections_start = shard.call.size();
  shard.call.Resize(sections_start + (shard.sections.size() * sizeof(CallSection)));
  std::ranges::copy(shard.sections, shard.call.as<CallSection>(sections_start));
  *shard.call.as<ShardCallHeader>() = {.version = version_->manifest().identity,
                                       .shard = shard_number,
                                       .id_count = shard.id_count,
                                       .section_count = static_cast<uint32_t>(shard.sections.size()),
                                       .remaining_us = static_cast<uint32_t>(remaining / 1us)};
  return std::move(shard.call).Freeze();
}

Result<ShardReplyHeader> Batch::Accept(uint32_t shard_number, Bytes reply) {
  Shard& shard = shards_[shard_number];
  SHEAF_CHECK(shard.reply.empty());
  const auto mismatch = [] { return Error(Code::kCorrupt, "the reply does not match the call"); };
  if (reply.size() != ShardReplyBytes(shard.row_bytes, shard.id_count)) return mismatch();
  const auto header = Load<ShardReplyHeader>(reply.data());
  if (header.version != version_->manifest().identity || header.shard != shard_number ||
      header.id_count != shard.id_count) {
    return mismatch();
  }

  const std::byte* rows = reply.data() + sizeof header;
  RowSource source{.rows = rows, .statuses = reinterpret_cast<const RowStatus*>(rows + shard.row_bytes)};
  for (const CallSection& section : shard.sections) {
    const uint32_t slot = slot_of_table_[section.table];
    SourcesOf(slot)[shard_number] = source;
    source.rows += size_t{section.count} * tables_[slot].row_bytes;
    source.statuses += section.count;
  }
  shard.reply = std::move(reply);
  --unanswered_;
  return header;
}

AnswerPtr Batch::AnswerOf(size_t member) const { return {shared_from_this(), members_[member].get()}; }

std::span<const Batch::Feature> Batch::FeaturesOf(size_t member) const {
  return std::span(features_).subspan(members_[member]->first_feature,
                                      members_[member]->feature_shapes.size());
}

std::span<const RowRef> Batch::RefsOf(const Feature& feature) const {
  return {refs_.as<RowRef>() + tables_[feature.slot].first_ref + feature.first, feature.count};
}

LookupStats Batch::Assemble(size_t member, std::byte* rows, RowStatus* statuses) const {
  static constexpr std::array<std::byte, kMaxRowBytes> kZeros{};
  const size_t id_count = members_[member]->id_count;
  const Buffer located((id_count + kRowsAhead) * sizeof(std::byte*));
  const auto** next = located.as<const std::byte*>();
  std::fill_n(next + id_count, kRowsAhead, kZeros.data());
  std::vector<uint32_t> tally(shards_.size() + 1);

  const std::span<const Feature> features = FeaturesOf(member);
  for (const Feature& feature : features) PrefetchBytes(RefsOf(feature).data(), RefsOf(feature).size_bytes());
  const bool complete = members_[member]->complete();
  for (const Feature& feature : features) {
    const auto locate = [&](std::span<const RowRef> refs) {
      LocateRows(refs, SourcesOf(feature.slot), tables_[feature.slot].row_bytes, next, statuses,
                 tally.data());
      next += refs.size();
      statuses += refs.size();
    };
    if (complete) {
      locate(RefsOf(feature));
      continue;
    }
    for (const RowRef& ref : RefsOf(feature)) {
      if (Answered(SourceOf(ref))) {
        locate({&ref, 1});
      } else {
        *next++ = kZeros.data();
        *statuses++ = RowStatus::kUnavailable;
      }
    }
  }

  next = located.as<const std::byte*>();
  for (const Feature& feature : features) {
    rows = CopyRows({std::exchange(next, next + feature.count), feature.count},
                    tables_[feature.slot].row_bytes, rows);
  }
  const uint32_t cached = tally.back();
  tally.pop_back();
  return {.cached_ids = cached,
          .shards = static_cast<uint32_t>(tally.size() - std::ranges::count(tally, 0U))};
}

}  // namespace sheaf
