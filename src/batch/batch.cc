#include "batch/batch.h"

#include <algorithm>
#include <numeric>

#include "base/cpu.h"
#include "base/metrics.h"
#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kMostPartIds = 16384;
// Looking for an ID in the cache costs about as much as routing this many bytes (journal/lean-routing.md).
constexpr uint32_t kBytesWorthAProbe = 16;
constexpr std::array<std::byte, kMaxRowBytes> kZeros{};

static_assert(kMostPartIds <= kMaxCallIds && Batch::kCallRowBytes <= kMaxCallRowBytes);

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

uint32_t Microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

}  // namespace

class Batch::Member final : public Answer {
 public:
  Member(const Batch& batch, bool counts_in_metrics)
      : first_piece(batch.pieces_.size()),
        batch_(batch),
        index_(batch.members_.size()),
        counts_in_metrics_(counts_in_metrics) {}

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return batch_.version().number(); }
  bool complete() const override { return whole; }
  std::span<const TableShape> shapes() const override {
    return schema ? schema->shapes : std::span<const TableShape>();
  }
  size_t row_bytes() const override { return total_row_bytes; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(CheckRoom(total_row_bytes, id_count, rows, statuses));
    return Assemble(rows.data(), {}, statuses);
  }

  Result<LookupStats> ScatterTo(std::span<const Destination> features,
                                std::span<RowStatus> statuses) const override {
    SHEAF_TRY(CheckRoom(asked, shapes(), features, statuses));
    return Assemble(nullptr, features, statuses);
  }

  bool Lacks(uint32_t call) const { return call < lacking.size() && lacking[call]; }

  std::shared_ptr<const Schema> schema;  // null for a call to a router
  Request asked;                         // only its spans
  size_t first_piece;
  size_t piece_count = 0;
  size_t total_row_bytes = 0;
  size_t id_count = 0;
  std::vector<bool> lacking;  // by call; empty if it lacks none
  bool whole = true;

 private:
  Result<LookupStats> Assemble(std::byte* rows, std::span<const Destination> features,
                               std::span<RowStatus> statuses) const {
    return UnlessOutOfMemory([&]() -> Result<LookupStats> {
      const LookupStats stats = batch_.Assemble(index_, rows, features, statuses.data());
      if (counts_in_metrics_) CountInMetrics(id_count, stats);
      return stats;
    });
  }

  const Batch& batch_;
  size_t index_;
  bool counts_in_metrics_;
  Status ok_;
};

Batch::Batch(VersionPtr version, std::shared_ptr<const HotCache> cache, uint16_t flags)
    : version_(std::move(version)),
      cache_(std::move(cache)),
      flags_(flags),
      newest_part_(version_->manifest().tables.size(), kNone) {
  SHEAF_CHECK(!cache_ || cache_->version() == version_->identity());
}

Batch::~Batch() = default;

// Adding

Status Batch::Add(const PendingLookup& lookup) {
  const Request& request = lookup.request;
  const std::vector<TableEntry>& tables = version_->manifest().tables;
  auto member = std::make_unique<Member>(*this, !lookup.fills_cache);
  const bool named = lookup.sections.empty();
  if (named) {
    SHEAF_ASSIGN(member->schema, SchemaOf(request));
    member->asked = {.tables = request.tables, .lengths = request.lengths, .ids = request.ids};
  }
  const size_t features = named ? request.tables.size() : lookup.sections.size();
  const auto feature = [&](size_t i) {
    return named ? CallSection{member->schema->tables[i], request.lengths[i]} : lookup.sections[i];
  };

  for (size_t i = 0; i < features; ++i) {
    const auto [table, count] = feature(i);
    if (table >= tables.size())
      return Error(Code::kInvalidArgument, "the version has no table number ", table);
    member->total_row_bytes += tables[table].shape.row_bytes() * count;
  }
  if (const size_t most = named ? kMaxAnswerBytes : kMaxCallRowBytes; member->total_row_bytes > most) {
    return Error(Code::kTooLarge, "an answer has at most ", most, " bytes of rows, not ",
                 member->total_row_bytes);
  }

  if (members_.empty()) {
    pieces_.reserve(features);
    parts_.reserve(std::min(features, tables.size()));
  }
  for (size_t i = 0; i < features; ++i) {
    const auto [table, count] = feature(i);
    AddIds(table, request.ids.subspan(member->id_count, count));
    member->id_count += count;
  }
  member->piece_count = pieces_.size() - member->first_piece;
  members_.push_back(std::move(member));
  return {};
}

Result<std::shared_ptr<const Batch::Schema>> Batch::SchemaOf(const Request& request) const {
  thread_local std::shared_ptr<const Schema> last;
  if (last && last->version == version_->identity() && std::ranges::equal(request.tables, last->names))
    return last;
  Schema schema{.version = version_->identity(), .names = {request.tables.begin(), request.tables.end()}};
  schema.tables.reserve(request.tables.size());
  schema.shapes.reserve(request.tables.size());
  for (const std::string& name : request.tables) {
    SHEAF_ASSIGN(const uint32_t table, version_->FindTable(name));
    schema.tables.push_back(table);
    schema.shapes.push_back(version_->manifest().tables[table].shape);
  }
  return last = std::make_shared<const Schema>(std::move(schema));
}

void Batch::AddIds(uint32_t table, std::span<const uint64_t> ids) {
  const TableEntry& entry = version_->manifest().tables[table];
  const auto row_bytes = static_cast<uint32_t>(entry.shape.row_bytes());
  const Group group = entry.laned ? Group::kLaned : Group::kWide;
  demand_[group].ids += ids.size();
  demand_[group].row_bytes += ids.size() * row_bytes;
  const size_t most_ids = std::min(kMostPartIds, kCallRowBytes / row_bytes);
  while (!ids.empty()) {
    const auto piece = static_cast<uint32_t>(pieces_.size());
    uint32_t& newest = newest_part_[table];
    if (newest == kNone || parts_[newest].id_count == most_ids) {
      newest = parts_.size();
      parts_.push_back({.table = table,
                        .row_bytes = row_bytes,
                        .group = group,
                        .first_piece = piece,
                        .last_piece = piece});
    } else {
      pieces_[std::exchange(parts_[newest].last_piece, piece)].next = piece;
    }
    Part& part = parts_[newest];
    const auto count = static_cast<uint32_t>(std::min(ids.size(), most_ids - part.id_count));
    pieces_.push_back(
        {.part = newest, .count = count, .first = part.id_count, .next = kNone, .ids = ids.data()});
    part.id_count += count;
    ids = ids.subspan(count);
  }
}

// Planning

void Batch::Plan(const BatchPath& path) {
  path_ = path;
  uint32_t ids = 0;
  uint32_t cells = 0;
  for (Part& part : parts_) {
    const Placement& placement = version_->placement(part.table);
    first_shard_[part.group] = placement.FirstShard(path.lane % placement.copies());
    part.width = width_[part.group] = path.routed[part.group] ? 1 : placement.width();
    part.first_ref = std::exchange(ids, ids + part.id_count);
    part.first_cell = std::exchange(cells, cells + part.width);
    part.verbatim = path.routed[part.group] && !CacheSavesRouting(part);
    if (!cache_ || part.verbatim) continue;
    const HotCache::Table& cached = cache_->table(part.table);
    cells += SourceCount(cached.large) + SourceCount(cached.small);
    PrefetchProbe(cached.large);
  }
  refs_ = Buffer(ids * sizeof(RowRef));
  lists_ = Buffer(ids * sizeof(uint64_t));
  cells_.reserve(cells);
  rows_of_cell_.resize(cells);
  calls_.reserve(width_[Group::kWide] + width_[Group::kLaned]);
  std::vector<uint32_t> open_calls(version_->manifest().plan.shards + 1,
                                   kNone);  // by shard; last, the router's
  for (uint32_t part = 0; part < parts_.size(); ++part)
    parts_[part].verbatim ? PlanVerbatimPart(part, open_calls.back()) : PlanPart(part, open_calls);
}

// A router has a larger cache, so this one saves only the rows' second hop. Against that, each ID must be
// looked for, and each row copied by itself.
bool Batch::CacheSavesRouting(const Part& part) const {
  if (!cache_) return false;
  const HotCache::Table& cached = cache_->table(part.table);
  return (cached.large.keys != nullptr || cached.small.keys != nullptr) &&
         cache_->hit_share() * static_cast<float>(part.row_bytes + kBytesWorthAProbe) >= kBytesWorthAProbe;
}

void Batch::GatherIds(const Part& part, uint64_t* ids) const {
  for (uint32_t i = part.first_piece; i != kNone; i = pieces_[i].next)
    std::copy_n(pieces_[i].ids, pieces_[i].count, ids + pieces_[i].first);
}

void Batch::PlanVerbatimPart(uint32_t number, uint32_t& open_call) {
  const Part& part = parts_[number];
  GatherIds(part, lists_.as<uint64_t>() + part.first_ref);
  cells_.push_back(
      {.part = number, .first = part.first_ref, .count = part.id_count, .call = kNone, .next = kNone});
  AddToCall(cells_.size() - 1, kAnyShard, open_call);
}

// A quiet reader finds none of this in the processor's caches.
[[gnu::always_inline]] inline void Batch::PrefetchPart(const Part& part) const {
  for (uint32_t i = part.first_piece; i != kNone; i = pieces_[i].next)
    PrefetchBytes(pieces_[i].ids, pieces_[i].count * sizeof(uint64_t));
  PrefetchBytes(refs_.as<RowRef>() + part.first_ref, part.id_count * sizeof(RowRef));
  PrefetchBytes(lists_.as<uint64_t>() + part.first_ref, part.id_count * sizeof(uint64_t));
  PrefetchBytes(cells_.data() + part.first_cell, part.width * sizeof(Cell));
}

void Batch::PlanPart(uint32_t number, std::span<uint32_t> open_calls) {
  RowFinder& finder = RowFinder::OfThisThread();
  thread_local std::vector<uint32_t> starts;
  const Part& part = parts_[number];
  if (number + 1 < parts_.size()) PrefetchPart(parts_[number + 1]);
  std::span<const uint64_t> ids(pieces_[part.first_piece].ids, part.id_count);
  Buffer gathered;
  if (part.first_piece != part.last_piece) {
    gathered = Buffer(part.id_count * sizeof(uint64_t));
    GatherIds(part, gathered.as<uint64_t>());
    ids = {gathered.as<uint64_t>(), part.id_count};
  }

  const bool routed = path_.routed[part.group];
  const HotCache::Table* cached = cache_ ? &cache_->table(part.table) : nullptr;
  RowRef* refs = refs_.as<RowRef>() + part.first_ref;
  // A router drops repeats itself, and must see them to know what is hot.
  finder.Find({.salt = version_->placement(part.table).salt(),
               .width = part.width,
               .drops_repeats = !routed,
               .cache = cached},
              ids, refs);

  starts.resize(part.width);
  uint32_t first = part.first_ref;
  for (uint32_t source = 0; source < part.width; ++source) {
    const uint32_t count = finder.counts()[source];
    starts[source] = first;
    cells_.push_back({.part = number, .first = first, .count = count, .call = kNone, .next = kNone});
    first += count;
    if (count == 0) continue;
    const uint32_t shard = routed ? kAnyShard : first_shard_[part.group] + source;
    AddToCall(cells_.size() - 1, shard, routed ? open_calls.back() : open_calls[shard]);
  }
  finder.WriteLists(ids, refs, starts.data(), lists_.as<uint64_t>());

  if (cached == nullptr) return;
  for (const CachedRows::Index* index : {&cached->large, &cached->small}) {
    for (uint32_t source = 0; source < SourceCount(*index); ++source) {
      const size_t slot = MakeRowRef(source, 0);
      rows_of_cell_[cells_.size()] = index->rows + (slot * part.row_bytes);
      cells_.push_back({.part = number, .call = kNone, .statuses = index->statuses + slot});
    }
  }
}

void Batch::AddToCall(uint32_t cell, uint32_t shard, uint32_t& open_call) {
  const uint32_t count = cells_[cell].count;
  const uint32_t row_bytes = count * parts_[cells_[cell].part].row_bytes;
  if (open_call == kNone || calls_[open_call].row_bytes + row_bytes > kCallRowBytes ||
      calls_[open_call].id_count + count > kMaxCallIds) {
    open_call = calls_.size();
    calls_.push_back({.shard = shard, .first_cell = cell});
  } else {
    cells_[calls_[open_call].last_cell].next = cell;
  }
  Call& call = calls_[cells_[cell].call = open_call];
  call.last_cell = cell;
  ++call.cell_count;
  call.id_count += count;
  call.row_bytes += row_bytes;
}

// Calling

ShardCallHeader Batch::HeaderOf(size_t call) const {
  return {.flags = flags_,
          .number = version_->number(),
          .version = version_->identity(),
          .shard = calls_[call].shard,
          .id_count = calls_[call].id_count,
          .section_count = calls_[call].cell_count};
}

Bytes Batch::Encode(size_t number, Duration remaining, Duration patience) const {
  const Call& call = calls_[number];
  const size_t sections_start = sizeof(ShardCallHeader) + (call.id_count * sizeof(uint64_t));
  Buffer message(sections_start + (call.cell_count * sizeof(CallSection)));
  ShardCallHeader& header = *message.as<ShardCallHeader>() = HeaderOf(number);
  header.remaining_us = Microseconds(std::max<Duration>(remaining, 1us));
  header.patience_us = Microseconds(patience);
  auto* ids = message.as<uint64_t>(sizeof(ShardCallHeader));
  auto* section = message.as<CallSection>(sections_start);
  for (uint32_t i = call.first_cell; i != kNone; i = cells_[i].next) {
    const Cell& cell = cells_[i];
    ids = std::copy_n(lists_.as<uint64_t>() + cell.first, cell.count, ids);
    *section++ = {.table = parts_[cell.part].table, .count = cell.count};
  }
  return std::move(message).Freeze();
}

Result<ShardReplyHeader> Batch::Accept(size_t number, Bytes reply) {
  Call& call = calls_[number];
  SHEAF_ASSIGN(const ShardReplyHeader header, ShardReplyHeader::Parse(reply, HeaderOf(number)));
  if ((header.flags & ShardReplyHeader::kSuperseded) != 0) return header;
  if (reply.size() != size_t{header.header_bytes} + call.row_bytes + call.id_count)
    return Error(Code::kCorrupt, "the reply has the wrong size");
  if (any_answer_given_ && !call.reply.empty()) return header;

  if (calls_answered_ == 0) {
    PrefetchBytes(cells_.data(), cells_.size() * sizeof(Cell));
    PrefetchBytes(rows_of_cell_.data(), rows_of_cell_.size() * sizeof(std::byte*));
  }
  const std::byte* rows = reply.data() + header.header_bytes;
  const auto* statuses = reinterpret_cast<const RowStatus*>(rows + call.row_bytes);
  for (uint32_t i = call.first_cell; i != kNone; i = cells_[i].next) {
    Cell& cell = cells_[i];
    rows_of_cell_[i] = std::exchange(rows, rows + (size_t{cell.count} * parts_[cell.part].row_bytes));
    cell.statuses = std::exchange(statuses, statuses + cell.count);
  }
  any_partial_reply_ |= (header.flags & ShardReplyHeader::kPartial) != 0;
  calls_answered_ += call.reply.empty() ? 1 : 0;
  call.stats = header.stats;
  call.reply = std::move(reply);
  return header;
}

// Answering

AnswerPtr Batch::AnswerOf(size_t member) {
  Member& asker = *members_[member];
  any_answer_given_ = true;
  if (calls_answered_ < calls_.size() || any_partial_reply_) {
    for (const Call& call : calls_) asker.lacking.push_back(call.reply.empty());
    for (const Piece& piece : PiecesOf(member)) {
      for (uint32_t i = 0; i < piece.count; ++i)
        asker.whole &= StatusOf(asker, piece, RefAt(piece, i)) != RowStatus::kUnavailable;
    }
    if (asker.whole) asker.lacking.clear();
  }
  return {shared_from_this(), &asker};
}

std::span<const Batch::Piece> Batch::PiecesOf(size_t member) const {
  return std::span(pieces_).subspan(members_[member]->first_piece, members_[member]->piece_count);
}

RowStatus Batch::StatusOf(const Member& asker, const Piece& piece, RowRef ref) const {
  const Cell& cell = CellOf(piece, ref);
  return asker.Lacks(cell.call) ? RowStatus::kUnavailable : cell.statuses[IndexOf(ref)];
}

// Sets used[source] for each source that the piece reads, and returns how many of its rows the cache has.
size_t Batch::Locate(const Member& asker, const Piece& piece, const std::byte** rows, uint8_t* used) const {
  const Part& part = parts_[piece.part];
  const auto locate = [&](std::span<const RowRef> refs) {
    return LocateRows(refs, &rows_of_cell_[part.first_cell], part.row_bytes, part.width, rows, used);
  };
  if (asker.lacking.empty()) return locate(RefsOf(piece));
  size_t cached = 0;
  for (const RowRef& ref : RefsOf(piece)) {
    if (asker.Lacks(CellOf(piece, ref).call)) {
      *rows = kZeros.data();
    } else {
      cached += locate({&ref, 1});
    }
    ++rows;
  }
  return cached;
}

void Batch::CopyVerbatim(const Member& asker, const Piece& piece, std::byte* rows, size_t stride,
                         RowStatus* statuses) const {
  const Part& part = parts_[piece.part];
  const Cell& cell = cells_[part.first_cell];
  const size_t row_bytes = part.row_bytes;
  if (asker.Lacks(cell.call)) {
    for (size_t i = 0; i < piece.count; ++i) std::fill_n(rows + (i * stride), row_bytes, std::byte{0});
    std::fill_n(statuses, piece.count, RowStatus::kUnavailable);
    return;
  }
  const std::byte* from = rows_of_cell_[part.first_cell] + (piece.first * row_bytes);
  if (stride == row_bytes) {
    std::copy_n(from, piece.count * row_bytes, rows);
  } else {
    for (size_t i = 0; i < piece.count; ++i)
      std::copy_n(from + (i * row_bytes), row_bytes, rows + (i * stride));
  }
  std::copy_n(cell.statuses + piece.first, piece.count, statuses);
}

LookupStats Batch::Assemble(size_t member, std::byte* rows, std::span<const Destination> features,
                            RowStatus* statuses) const {
  const Member& asker = *members_[member];
  const std::span<const Piece> pieces = PiecesOf(member);
  size_t scattered_ids = 0;
  for (const Piece& piece : pieces) {
    if (parts_[piece.part].verbatim) continue;
    PrefetchBytes<Cache::kFirst>(RefsOf(piece).data(), RefsOf(piece).size_bytes());
    scattered_ids += piece.count;
  }
  const Buffer places((scattered_ids + kRowsAhead) * sizeof(std::byte*));
  auto* const place = places.as<const std::byte*>();
  std::fill_n(place + scattered_ids, kRowsAhead, kZeros.data());
  const Buffer blanks((scattered_ids + 1) * sizeof(uint32_t));
  auto* blank = blanks.as<uint32_t>();
  thread_local ByGroup<std::vector<uint8_t>> used;
  for (const Group group : kGroups) used[group].assign(width_[group] + kMaxCacheSources, 0);
  size_t cached_ids = 0;
  size_t routed_ids = asker.id_count - scattered_ids;
  std::fill_n(statuses, asker.id_count, RowStatus::kFound);

  // Later rows are located while earlier ones are on their way from memory.
  auto unlocated = pieces.begin();
  size_t located = 0;
  size_t copied = 0;
  uint32_t first = 0;
  size_t feature = 0;
  size_t feature_first = 0;
  for (const Piece& piece : pieces) {
    const size_t row_bytes = parts_[piece.part].row_bytes;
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
    if (parts_[piece.part].verbatim) {
      CopyVerbatim(asker, piece, to, stride, statuses + first);
    } else {
      for (; unlocated != pieces.end() && located < copied + piece.count + kRowsAhead; ++unlocated) {
        const Part& part = parts_[unlocated->part];
        if (part.verbatim) continue;
        const size_t cached = Locate(asker, *unlocated, place + located, used[part.group].data());
        cached_ids += cached;
        routed_ids += path_.routed[part.group] ? unlocated->count - cached : 0;
        located += unlocated->count;
      }
      blank = CopyRows({place + copied, piece.count}, row_bytes, stride, to, first, blank);
      copied += piece.count;
    }
    first += piece.count;
  }
  *blank = kNone;

  blank = blanks.as<uint32_t>();
  first = 0;
  for (const Piece& piece : pieces) {
    for (; *blank < first + piece.count; ++blank)
      statuses[*blank] = StatusOf(asker, piece, RefsOf(piece)[*blank - first]);
    first += piece.count;
  }
  return Tally(used, cached_ids, routed_ids);
}

// Routers count for a whole call, so a member that shares one gets its share of their counts.
LookupStats Batch::Tally(const ByGroup<std::vector<uint8_t>>& used, size_t cached_ids,
                         size_t routed_ids) const {
  const auto reads = [&](Group group, uint32_t shard) {
    const uint32_t source = shard - first_shard_[group];
    return !path_.routed[group] && source < width_[group] && used[group][source] != 0;
  };
  size_t shards = 0;
  for (uint32_t shard = 0; shard < version_->manifest().plan.shards; ++shard)
    shards += reads(Group::kWide, shard) || reads(Group::kLaned, shard) ? 1 : 0;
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
