#include "routing/batch.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/cpu.h"
#include "base/metrics.h"

namespace sheaf {
namespace {

constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();
// A part that has this many IDs takes no more features, so that one large table can keep many threads busy.
constexpr size_t kFullPartIds = 16384;
constexpr std::array<std::byte, kMaxRowBytes> kZeros{};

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
  Member(const Batch& batch, std::shared_ptr<const Schema> names, bool counts_in_metrics)
      : schema(std::move(names)),
        first_feature(batch.features_.size()),
        batch_(batch),
        index_(batch.members_.size()),
        counts_in_metrics_(counts_in_metrics) {}

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return batch_.version().number(); }
  bool complete() const override { return lacking.empty(); }
  std::span<const TableShape> shapes() const override { return schema->shapes; }
  size_t row_bytes() const override { return total_row_bytes; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(CheckRoom(total_row_bytes, id_count, rows, statuses));
    const LookupStats stats = batch_.Assemble(index_, rows.data(), statuses.data());
    if (counts_in_metrics_) CountInMetrics(id_count, stats);
    return stats;
  }

  bool Lacks(uint32_t source) const { return source < lacking.size() && lacking[source]; }

  std::shared_ptr<const Schema> schema;
  size_t first_feature;
  size_t total_row_bytes = 0;
  size_t id_count = 0;
  std::vector<bool> lacking;

 private:
  const Batch& batch_;
  size_t index_;
  bool counts_in_metrics_;
  Status ok_;
};

Batch::Batch(std::shared_ptr<const VersionRoutes> version, std::shared_ptr<const HotCache> cache)
    : version_(std::move(version)),
      cache_(std::move(cache)),
      newest_part_(version_->manifest().tables.size(), kNone),
      shards_(version_->manifest().plan.shards) {
  SHEAF_CHECK(!cache_ || cache_->version() == version_->manifest().identity);
}

Batch::~Batch() = default;

// Adding

bool Batch::has_room() const {
  return id_count_ + kMaxRequestIds <= kMaxCallIds && row_bytes_ + kMaxAnswerBytes <= kMaxCallRowBytes;
}

Status Batch::Add(const Request& request, bool counts_in_metrics) {
  SHEAF_CHECK(has_room());
  SHEAF_ASSIGN(const std::shared_ptr<const Schema> schema, SchemaOf(request));
  auto member = std::make_unique<Member>(*this, schema, counts_in_metrics);
  for (size_t i = 0; i < schema->shapes.size(); ++i)
    member->total_row_bytes += schema->shapes[i].row_bytes() * request.lengths[i];
  if (member->total_row_bytes > kMaxAnswerBytes) {
    return Error(Code::kTooLarge, "an answer has at most ", kMaxAnswerBytes, " bytes of rows, not ",
                 member->total_row_bytes);
  }

  for (size_t i = 0; i < schema->tables.size(); ++i) {
    AddFeature(schema->tables[i], schema->shapes[i].row_bytes(),
               request.ids.subspan(member->id_count, request.lengths[i]));
    member->id_count += request.lengths[i];
  }
  id_count_ += member->id_count;
  row_bytes_ += member->total_row_bytes;
  members_.push_back(std::move(member));
  return {};
}

Result<std::shared_ptr<const Batch::Schema>> Batch::SchemaOf(const Request& request) const {
  if (!members_.empty() && std::ranges::equal(request.tables, members_.back()->schema->names))
    return members_.back()->schema;
  Schema schema{.names = request.tables};
  for (const std::string& name : request.tables) {
    SHEAF_ASSIGN(const uint32_t table, version_->FindTable(name));
    schema.tables.push_back(table);
    schema.shapes.push_back(version_->manifest().tables[table].shape);
  }
  return std::make_shared<const Schema>(std::move(schema));
}

void Batch::AddFeature(uint32_t table, size_t row_bytes, std::span<const uint64_t> ids) {
  const auto feature = static_cast<uint32_t>(features_.size());
  uint32_t& newest = newest_part_[table];
  if (newest == kNone || parts_[newest].id_count >= kFullPartIds) {
    newest = parts_.size();
    parts_.push_back({.table = table,
                      .row_bytes = static_cast<uint32_t>(row_bytes),
                      .first_feature = feature,
                      .last_feature = feature});
  } else {
    features_[std::exchange(parts_[newest].last_feature, feature)].next = feature;
  }
  features_.push_back({.part = newest,
                       .count = static_cast<uint32_t>(ids.size()),
                       .first = parts_[newest].id_count,
                       .next = kNone,
                       .ids = ids.data()});
  parts_[newest].id_count += ids.size();
}

void Batch::Close(uint32_t lane) {
  lane_ = lane;
  refs_ = Buffer(id_count_ * sizeof(RowRef));
  lists_ = Buffer(id_count_ * sizeof(uint64_t));
  bounds_ = Buffer(parts_.size() * (shards_.size() + 1) * sizeof(uint32_t));
  source_stride_ = RoundUp(parts_.size(), kCacheLineBytes / sizeof(void*));
  row_starts_ = Buffer((shards_.size() + 1) * source_stride_ * sizeof(void*));
  status_starts_ = Buffer(row_starts_.size());
  uint32_t next = 0;
  for (size_t part = 0; part < parts_.size(); ++part) {
    parts_[part].first = std::exchange(next, next + parts_[part].id_count);
    if (!cache_) continue;
    const HotCache::Table& cached = cache_->table(parts_[part].table);
    SetSource(cache_source(), part, cached.rows, cached.statuses);
  }
}

void Batch::SetSource(uint32_t source, size_t part, const std::byte* rows, const RowStatus* statuses) {
  row_starts_.as<const std::byte*>()[(source * source_stride_) + part] = rows;
  status_starts_.as<const RowStatus*>()[(source * source_stride_) + part] = statuses;
}

// Planning

void Batch::Plan(size_t part_number) {
  thread_local RowFinder finder;
  const Part& part = parts_[part_number];
  const Placement& placement = version_->placement(part.table);
  const RowFinder::Target target{.placement = placement,
                                 .first_shard = placement.FirstShard(lane_ % placement.copies()),
                                 .cache = cache_ ? &cache_->table(part.table) : nullptr,
                                 .cache_source = cache_source()};
  const Buffer gathered = GatherIds(part);
  const std::span<const uint64_t> ids(gathered.as<uint64_t>(), part.id_count);
  RowRef* refs = refs_.as<RowRef>() + part.first;
  finder.Find(target, ids, refs);

  uint32_t* bounds = BoundsOf(part_number);
  bounds[0] = part.first;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const uint32_t offset = shard - target.first_shard;
    bounds[shard + 1] = bounds[shard] + (offset < placement.width() ? finder.counts()[offset] : 0);
  }
  finder.WriteLists(ids, refs, bounds, lists_.as<uint64_t>());
}

// Also starts fetching what planning will need next.
Buffer Batch::GatherIds(const Part& part) const {
  for (uint32_t i = part.first_feature; i != kNone; i = features_[i].next)
    PrefetchBytes(features_[i].ids, features_[i].count * sizeof(uint64_t));
  const HotCache::Table* cached = cache_ ? &cache_->table(part.table) : nullptr;
  const size_t keys_in_reach = part.id_count * (kCacheLineBytes / sizeof(uint64_t));
  if (cached != nullptr && cached->hash.slots <= keys_in_reach) {  // most lines will be read
    PrefetchBytes(cached->hash.pilots, cached->hash.buckets);
    PrefetchBytes(cached->keys, cached->hash.slots * sizeof(uint64_t));
  }
  PrefetchBytes(refs_.as<RowRef>() + part.first, part.id_count * sizeof(RowRef));
  PrefetchBytes(lists_.as<uint64_t>() + part.first, part.id_count * sizeof(uint64_t));
  Buffer gathered(part.id_count * sizeof(uint64_t));
  for (uint32_t i = part.first_feature; i != kNone; i = features_[i].next)
    std::copy_n(features_[i].ids, features_[i].count, gathered.as<uint64_t>() + features_[i].first);
  return gathered;
}

// Calling

std::span<const uint64_t> Batch::ListOf(size_t part, uint32_t shard) const {
  const uint32_t* bounds = BoundsOf(part) + shard;
  return {lists_.as<uint64_t>() + bounds[0], bounds[1] - bounds[0]};
}

std::vector<uint32_t> Batch::ShardsNeeded() const {
  std::vector<uint32_t> needed;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    size_t part = 0;
    while (part < parts_.size() && ListOf(part, shard).empty()) ++part;
    if (part < parts_.size()) needed.push_back(shard);
  }
  return needed;
}

Bytes Batch::CallTo(uint32_t shard_number, Duration remaining) {
  Shard& shard = shards_[shard_number];
  uint32_t section_count = 0;
  for (size_t part = 0; part < parts_.size(); ++part) {
    const std::span<const uint64_t> list = ListOf(part, shard_number);
    PrefetchBytes(list.data(), list.size_bytes());
    section_count += list.empty() ? 0 : 1;
    shard.id_count += list.size();
    shard.row_bytes += list.size() * parts_[part].row_bytes;
  }

  const size_t sections_start = sizeof(ShardCallHeader) + (shard.id_count * sizeof(uint64_t));
  Buffer call(sections_start + (section_count * sizeof(CallSection)));
  *call.as<ShardCallHeader>() = {
      .version = version_->manifest().identity,
      .shard = shard_number,
      .id_count = shard.id_count,
      .section_count = section_count,
      .remaining_us = static_cast<uint32_t>(std::max<Duration>(remaining, 1us) / 1us)};
  auto* ids = call.as<uint64_t>(sizeof(ShardCallHeader));
  auto* section = call.as<CallSection>(sections_start);
  for (size_t part = 0; part < parts_.size(); ++part) {
    const std::span<const uint64_t> list = ListOf(part, shard_number);
    if (list.empty()) continue;
    ids = std::ranges::copy(list, ids).out;
    *section++ = {.table = parts_[part].table, .count = static_cast<uint32_t>(list.size())};
  }
  return std::move(call).Freeze();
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
  const auto* statuses = reinterpret_cast<const RowStatus*>(rows + shard.row_bytes);
  for (size_t part = 0; part < parts_.size(); ++part) {
    SetSource(shard_number, part, rows, statuses);
    const size_t count = ListOf(part, shard_number).size();
    rows += count * parts_[part].row_bytes;
    statuses += count;
  }
  shard.reply = std::move(reply);
  return header;
}

// Answering

AnswerPtr Batch::AnswerOf(size_t member, std::vector<bool> lacking) {
  members_[member]->lacking = std::move(lacking);
  return {shared_from_this(), members_[member].get()};
}

std::span<const Batch::Feature> Batch::FeaturesOf(size_t member) const {
  return std::span(features_).subspan(members_[member]->first_feature, members_[member]->shapes().size());
}

std::span<const RowRef> Batch::RefsOf(const Feature& feature) const {
  return {refs_.as<RowRef>() + parts_[feature.part].first + feature.first, feature.count};
}

size_t Batch::Locate(const Member& asker, const Feature& feature, const std::byte** rows,
                     uint8_t* used) const {
  const auto locate = [&](std::span<const RowRef> refs) {
    return LocateRows(refs, row_starts_.as<const std::byte*>() + feature.part, source_stride_,
                      parts_[feature.part].row_bytes, cache_source(), rows, used);
  };
  if (asker.complete()) return locate(RefsOf(feature));
  size_t cached = 0;
  for (const RowRef& ref : RefsOf(feature)) {
    if (asker.Lacks(SourceOf(ref))) {
      *rows = kZeros.data();
    } else {
      cached += locate({&ref, 1});
    }
    ++rows;
  }
  return cached;
}

LookupStats Batch::Assemble(size_t member, std::byte* rows, RowStatus* statuses) const {
  const Member& asker = *members_[member];
  const std::span<const Feature> features = FeaturesOf(member);
  for (const Feature& feature : features)
    PrefetchBytes<Cache::kFirst>(RefsOf(feature).data(), RefsOf(feature).size_bytes());
  const Buffer places((asker.id_count + kRowsAhead) * sizeof(std::byte*));
  auto* const place = places.as<const std::byte*>();
  std::fill_n(place + asker.id_count, kRowsAhead, kZeros.data());
  const Buffer blanks((asker.id_count + 1) * sizeof(uint32_t));
  auto* blank = blanks.as<uint32_t>();
  std::vector<uint8_t> used(shards_.size() + 1);
  LookupStats stats;

  // Later rows are located while earlier ones are on their way from memory.
  auto unlocated = features.begin();
  size_t located = 0;
  uint32_t first = 0;
  for (const Feature& feature : features) {
    for (; unlocated != features.end() && located < first + feature.count + kRowsAhead; ++unlocated) {
      stats.cached_ids += Locate(asker, *unlocated, place + located, used.data());
      located += unlocated->count;
    }
    const size_t row_bytes = parts_[feature.part].row_bytes;
    blank = CopyRows({place + first, feature.count}, row_bytes, rows, first, blank);
    rows += feature.count * row_bytes;
    first += feature.count;
  }
  stats.shards = std::count(used.begin(), used.end() - 1, 1);
  *blank = kNone;

  std::fill_n(statuses, asker.id_count, RowStatus::kFound);
  blank = blanks.as<uint32_t>();
  first = 0;
  for (const Feature& feature : features) {
    const RowStatus* const* starts = status_starts_.as<const RowStatus*>() + feature.part;
    for (; *blank < first + feature.count; ++blank) {
      const RowRef ref = RefsOf(feature)[*blank - first];
      statuses[*blank] = asker.Lacks(SourceOf(ref)) ? RowStatus::kUnavailable
                                                    : starts[SourceOf(ref) * source_stride_][IndexOf(ref)];
    }
    first += feature.count;
  }
  return stats;
}

}  // namespace sheaf
