#include "batch/batch.h"

#include <algorithm>

#include "base/cpu.h"
#include "base/status.h"
#include "batch/member.h"
#include "batch/row_copier.h"

namespace sheaf {
namespace {

// A call is ended before a part that might not fit it, so this much of it may stay unused.
constexpr size_t kMostPartBytes = CallWriter::kCallRowBytes / 4;
// Looking for an ID in the cache costs about as much as routing this many bytes (journal/lean-routing.md).
constexpr uint32_t kBytesWorthAProbe = 16;

static_assert(RowFinder::kMostIds <= kMaxCallIds && kMaxRowBytes <= kMostPartBytes);

// A full batch may have one more lookup than this, of any size. Even then its sources can be numbered: two in
// the cache for each part, and the calls. Every part but a table's last, and every call but a shard's last,
// is over three quarters full of rows or of IDs.
constexpr Demand kFull{.ids = kMaxRequestIds, .row_bytes = size_t{16} << 20};
constexpr size_t kMostFullParts = ((kFull.ids + kMaxRequestIds) / (RowFinder::kMostIds * 3 / 4)) +
                                  ((kFull.row_bytes + kMaxAnswerBytes) / (kMostPartBytes * 3 / 4));
static_assert(1 + (2 * (kMaxTables + kMostFullParts)) + (kMaxShards + 1 + kMostFullParts) < kMaxSources);

uint32_t Microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

}  // namespace

Batch::Batch(VersionPtr version, std::shared_ptr<const HotCache> cache, uint16_t flags)
    : version_(std::move(version)), cache_(std::move(cache)), flags_(flags) {
  newest_part_.assign(version_->manifest().tables.size(), kNone);
  SHEAF_CHECK(!cache_ || cache_->version() == version_->identity());
}

Batch::~Batch() {
  for (Member* member : members_) std::destroy_at(member);
}

size_t Batch::RowBytes(const TableEntry& table) const {
  return (flags_ & ShardCallHeader::kChecksums) != 0 ? sizeof(uint64_t) : table.shape.row_bytes();
}

// Adding

bool Batch::is_full() const {
  const Demand& wide = demand_[Group::kWide];
  const Demand& laned = demand_[Group::kLaned];
  return wide.ids + laned.ids >= kFull.ids || wide.row_bytes + laned.row_bytes >= kFull.row_bytes;
}

Status Batch::Add(const PendingLookup& lookup) {
  const Request& request = lookup.request;
  const std::vector<TableEntry>& tables = version_->manifest().tables;
  const bool named = !lookup.relayed;
  SchemaPtr schema;
  if (named) {
    SHEAF_ASSIGN(schema, version_->SchemaOf(lookup));
  }
  const size_t features = named ? request.tables.size() : lookup.sections.size();
  const auto feature = [&](size_t i) {
    return named ? CallSection{schema->tables[i], request.lengths[i]} : lookup.sections[i];
  };

  size_t row_bytes = 0;
  for (size_t i = 0; i < features; ++i) {
    const auto [table, count] = feature(i);
    if (table >= tables.size())
      return Error(Code::kInvalidArgument, "the version has no table number ", table);
    row_bytes += RowBytes(tables[table]) * count;
  }
  if (const size_t most = named ? kMaxAnswerBytes : kMaxCallRowBytes; row_bytes > most) {
    return Error(Code::kTooLarge, "an answer has at most ", most, " bytes of rows, not ", row_bytes);
  }
  if (lookup.memory != nullptr) SHEAF_TRY(lookup.memory->Reserve(row_bytes));

  if (members_.empty()) {
    pieces_.reserve(features);
    parts_.reserve(std::min(features, tables.size()));
  }
  std::pmr::polymorphic_allocator<> allocator(memory_.get());
  Member* const member = members_.emplace_back(allocator.new_object<Member>(*this, lookup));
  member->total_row_bytes = row_bytes;
  if (named) member->asked = {.tables = request.tables, .lengths = request.lengths, .ids = request.ids};
  for (size_t i = 0; i < features; ++i) {
    const auto [table, count] = feature(i);
    AddIds(table, request.ids.subspan(member->id_count, count));
    member->id_count += count;
  }
  member->piece_count = pieces_.size() - member->first_piece;
  member->schema = std::move(schema);
  return {};
}

void Batch::AddIds(uint32_t table, std::span<const uint64_t> ids) {
  const TableEntry& entry = version_->manifest().tables[table];
  const auto row_bytes = static_cast<uint32_t>(RowBytes(entry));
  const Group group = entry.laned ? Group::kLaned : Group::kWide;
  demand_[group].ids += ids.size();
  demand_[group].row_bytes += ids.size() * row_bytes;
  const size_t most_ids = std::min(RowFinder::kMostIds, kMostPartBytes / row_bytes);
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
        {.part = newest, .count = count, .next = kNone, .first = part.id_count, .ids = ids.data()});
    part.id_count += count;
    ids = ids.subspan(count);
  }
}

// Planning

void Batch::Plan(const BatchPath& path) {
  path_ = path;
  RowFinder::OfThisThread().Prefetch();
  AddCacheSources();
  PlaceRefs();
  CallWriter writer(version_->manifest().plan.shards, first_call_source_, memory_.get());
  for (size_t number = 0; number < parts_.size(); ++number) {
    // A quiet reader finds none of this in the processor's caches.
    const Part& coming = parts_[std::min(number + 1, parts_.size() - 1)];
    for (uint32_t i = coming.first_piece; i != kNone && !coming.verbatim; i = pieces_[i].next) {
      PrefetchBytes(pieces_[i].ids, pieces_[i].count * sizeof(uint64_t));
      PrefetchBytes(RefsOf(pieces_[i]), pieces_[i].count * sizeof(RowRef));
    }
    PlanPart(parts_[number], writer);
  }
  WriteCalls(writer);
}

// A router has a larger cache, so for routed IDs this one saves only the rows' second hop. Against that, each
// ID must be looked for, and each row copied by itself.
bool Batch::CacheIsWorthAsking(const Part& part) const {
  if (!cache_) return false;
  const HotCache::Table& cached = cache_->table(part.table);
  if (cached.large.keys == nullptr && cached.small.keys == nullptr) return false;
  return !path_.routed[part.group] ||
         cache_->hit_share() * static_cast<float>(part.row_bytes + kBytesWorthAProbe) >= kBytesWorthAProbe;
}

void Batch::AddCacheSources() {
  constexpr size_t kUsualCalls = 32;
  sources_.reserve(1 + (cache_ ? 2 * parts_.size() : 0) + kUsualCalls);
  sources_.push_back(NoRows());
  for (Part& part : parts_) {
    if (!CacheIsWorthAsking(part)) {
      part.verbatim = path_.routed[part.group];
      continue;
    }
    const HotCache::Table& cached = cache_->table(part.table);
    PrefetchProbe(cached.large);
    part.cache_source = sources_.size();
    for (const CachedRows::Index* index : {&cached.large, &cached.small})
      sources_.push_back(
          {.rows = index->rows, .statuses = index->statuses, .bytes_per_offset = part.row_bytes});
  }
  first_call_source_ = sources_.size();
}

// So that each member's refs follow one another.
void Batch::PlaceRefs() {
  uint32_t count = 0;
  for (Piece& piece : pieces_) {
    if (!parts_[piece.part].verbatim) piece.first = std::exchange(count, count + piece.count);
  }
  refs_ = Buffer((count + RowCopier::kRowsAhead) * sizeof(RowRef));
  std::fill_n(refs_.as<RowRef>() + count, RowCopier::kRowsAhead, MakeRowRef(0, 0, 0));
}

void Batch::PlanPart(Part& part, CallWriter& writer) {
  const Placement& placement = version_->placement(part.table);
  const bool routed = path_.routed[part.group];
  const std::span<RowRef> cursors =
      writer.Open(routed ? kAnyShard : placement.FirstShard(path_.lane % placement.copies()),
                  routed ? 1 : placement.width(), part.id_count, size_t{part.id_count} * part.row_bytes);
  if (part.verbatim) {
    part.first_verbatim = std::exchange(cursors[0], cursors[0] + (part.id_count * RefStep(part.row_bytes)));
  } else {
    // A router drops repeats itself, and must see them to know what is hot.
    FindRows(part, {.salt = placement.salt(),
                    .row_bytes = part.row_bytes,
                    .cursors = cursors,
                    .drops_repeats = !routed,
                    .cache = part.cache_source != 0 ? &cache_->table(part.table) : nullptr,
                    .cache_source = part.cache_source,
                    .repeats = &version_->repeats(part.table)});
  }
  writer.Close(part.table);
}

void Batch::FindRows(const Part& part, const RowFinder::Target& target) {
  RowFinder& finder = RowFinder::OfThisThread();
  const Piece& first = pieces_[part.first_piece];
  if (first.next == kNone) return finder.Find(target, {first.ids, first.count}, RefsOf(first));

  const Buffer together(part.id_count * (sizeof(uint64_t) + sizeof(RowRef)));
  auto* ids = together.as<uint64_t>();
  for (uint32_t i = part.first_piece; i != kNone; i = pieces_[i].next)
    ids = std::copy_n(pieces_[i].ids, pieces_[i].count, ids);
  auto* refs = together.as<RowRef>(part.id_count * sizeof(uint64_t));
  finder.Find(target, {together.as<uint64_t>(), part.id_count}, refs);
  for (uint32_t i = part.first_piece; i != kNone; i = pieces_[i].next)
    std::copy_n(std::exchange(refs, refs + pieces_[i].count), pieces_[i].count, RefsOf(pieces_[i]));
}

void Batch::WriteCalls(CallWriter& writer) {
  messages_ = writer.Finish();
  for (const Piece& piece : pieces_) {
    const std::span ids(piece.ids, piece.count);
    parts_[piece.part].verbatim ? writer.WriteInOrder(ids, RefAt(piece, 0))
                                : writer.Write(ids, RefsOf(piece));
  }
  sources_.resize(writer.source_count(), NoRows());
  calls_.reserve(writer.calls().size());
  for (const CallWriter::Call& call : writer.calls()) {
    if (call.id_count == 0) continue;
    sources_[call.source].call = calls_.size();
    calls_.push_back({call, {}, {}});
  }
}

// Calling

ShardCallHeader Batch::HeaderOf(const CallWriter::Call& call, Duration remaining, Duration patience) const {
  return {.flags = static_cast<uint16_t>(flags_ & ~ShardCallHeader::kForCache),
          .model = version_->manifest().model_serial,
          .number = version_->number(),
          .version = version_->identity(),
          .shard = call.shard,
          .id_count = call.id_count,
          .section_count = call.section_count,
          .remaining_us = Microseconds(std::max<Duration>(remaining, 1us)),
          .patience_us = Microseconds(patience),
          .for_cache = (flags_ & ShardCallHeader::kForCache) != 0 ? 1U : 0U};
}

Bytes Batch::Encode(size_t number, Duration remaining, Duration patience, uint16_t share_sent) {
  const Call& call = calls_[number];
  *messages_.as<ShardCallHeader>(call.start) = HeaderOf(call, remaining, patience);
  messages_.as<ShardCallHeader>(call.start)->share_sent = share_sent;
  return messages_.Share(call.start, call.message_bytes());
}

Bytes Batch::EncodeQuestion(uint32_t shard, Duration remaining, Duration patience) const {
  const ShardCallHeader header = HeaderOf({.shard = shard}, remaining, patience);
  return Bytes::Copy(std::as_bytes(std::span(&header, 1)));
}

Result<ShardReplyHeader> Batch::Accept(size_t number, Bytes reply) {
  Call& call = calls_[number];
  // As it was sent, since the flags may have changed.
  const ShardCallHeader& sent = *messages_.as<ShardCallHeader>(call.start);
  SHEAF_ASSIGN(const ShardReplyHeader header, ShardReplyHeader::Parse(reply, sent));
  if ((header.flags & ShardReplyHeader::kSuperseded) != 0) return header;
  if (reply.size() != size_t{header.header_bytes} + call.row_bytes + call.id_count)
    return Error(Code::kCorrupt, "the reply has the wrong size");
  if (any_answer_given_ && !call.reply.empty()) return header;

  const std::byte* rows = reply.data() + header.header_bytes;
  sources_[call.source] = {.rows = rows,
                           .statuses = reinterpret_cast<const RowStatus*>(rows + call.row_bytes),
                           .call = static_cast<uint32_t>(number)};
  any_partial_reply_ |= (header.flags & ShardReplyHeader::kPartial) != 0;
  calls_answered_ += call.reply.empty() ? 1 : 0;
  call.stats = header.stats;
  call.reply = std::move(reply);
  return header;
}

}  // namespace sheaf
