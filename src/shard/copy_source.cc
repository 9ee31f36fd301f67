#include "shard/copy_source.h"

#include <algorithm>
#include <tuple>

#include "shard/duty.h"
#include "store/difference.h"

namespace sheaf {
namespace {

constexpr uint32_t kMaxScanBytes = uint32_t{8} << 20;
constexpr uint64_t kMostComparedRows = uint64_t{1} << 20;

Result<ChangedKeys> ChangesBetween(const Copy& from, const Copy& to, const DiffCopies& request) {
  const auto same_shape = [](const CopyTable& a, const CopyTable& b) {
    return a.name == b.name && a.row_bytes == b.row_bytes;
  };
  if (!std::ranges::equal(from.tables(), to.tables(), same_shape))
    return Error(Code::kInvalidArgument, "the two versions have different tables");
  ChangedKeys changes;
  DifferenceBudget budget{.ids = std::min<uint64_t>(request.most, ChangedKeys::kMost),
                          .rows = kMostComparedRows};
  for (const uint32_t table : request.tables) {
    if (table >= to.tables().size()) return Error(Code::kInvalidArgument, "there is no table number ", table);
    if (from.tables()[table].digest == to.tables()[table].digest) continue;
    SHEAF_ASSIGN(const std::vector<uint64_t> ids,
                 FewDifferingIds(*to.snapshots()[table], *from.snapshots()[table], budget));
    const uint64_t salt = TableSalt(to.tables()[table].name);
    for (const uint64_t id : ids) changes.prints.push_back(ChangedKeys::PrintOf(KeyOf(id, salt)));
  }
  return changes;
}

Result<ScanCursor> CursorOf(const ScanTable& request) {
  if (request.cursor.empty()) return ScanCursor();
  const Result<ScanCursor> cursor = Decode<ScanCursor>(request.cursor);
  return cursor.ok() ? cursor : Error(Code::kInvalidArgument, "the scan's cursor is malformed");
}

// Both give nothing if they meet damage.
std::optional<ScannedRows> CountDifferences(const Copy& wanted, const Copy& base) {
  ScannedRows reply;
  for (const CopyTable& table : base.tables()) {
    uint64_t& count = reply.counts[table.name];
    const ScanOrders::Source ids = DifferenceOf(*wanted.FindSnapshot(table.name, table.row_bytes),
                                                base.FindSnapshot(table.name, table.row_bytes));
    if (!ids.list([&](uint64_t) { ++count; })) return std::nullopt;
  }
  return reply;
}

// All stripes share a table's sorted IDs, so none frees them. The store does, once nobody asks.
std::optional<ScannedRows> ScanStripe(const Copy& wanted, const Copy* base, const ScanTable& request,
                                      ScanCursor cursor) {
  ScannedRows reply;
  for (size_t bytes = 0; cursor.table < wanted.tables().size() && bytes < kScanChunkBytes / 2;) {
    const CopyTable& table = wanted.tables()[cursor.table];
    const Snapshot* old = base != nullptr ? base->FindSnapshot(table.name, table.row_bytes) : nullptr;
    const uint64_t step = ScanCursor::StepFor(kScanChunkBytes, table.row_bytes);
    cursor.content = ScanCursor::ContentOf(table.digest, old != nullptr ? old->digest() : Digest());
    cursor.position = std::max(cursor.position, step * ((request.stripe + cursor.table) % request.stripes));
    ScanChunk piece = wanted.ScanPiece(cursor, kScanChunkBytes, base);
    if (piece.damaged) return std::nullopt;
    for (RecordBatch& batch : piece.batches) {
      bytes += batch.ids.size() + batch.rows.size() + batch.deleted.size();
      reply.batches.push_back(std::move(batch));
    }
    if (piece.done && request.stripes == 1) wanted.EndScan(cursor);
    cursor.position += step * request.stripes;
    if (piece.done) cursor = {.table = cursor.table + 1};
  }
  if (cursor.table < wanted.tables().size()) reply.next = Encode(cursor);
  return reply;
}

}  // namespace

Result<CopyHandle> CopySource::Find(const ShardStore& store, const CopyKey& key) const {
  if (CopyHandle copy = store.Find(key)) return copy;
  const std::scoped_lock lock(mutex_);
  if (const auto kept = kept_.find(key); kept != kept_.end()) return kept->second.copy;
  return Error(Code::kNotFound, "the node does not hold shard ", key.shard, " of version ", key.version);
}

void KeepOnlyChecksums(RecordBatch& records) {
  Buffer checksums(records.ids.size());
  for (size_t i = 0; i < records.upserts(); ++i) {
    Digest one;
    one.Add(Load<uint64_t>(records.ids.data() + i * sizeof(uint64_t)),
            records.rows.data() + i * records.row_bytes, records.row_bytes);
    Store(checksums.data() + i * sizeof(uint64_t), one.checksum);
  }
  records.rows = std::move(checksums).Freeze();
  records.row_bytes = sizeof(uint64_t);
}

Result<ChangedKeys> CopySource::Diff(const ShardStore& store, const DiffCopies& request) const {
  SHEAF_ASSIGN(const CopyHandle from, Find(store, {request.from, request.shard}));
  SHEAF_ASSIGN(const CopyHandle to, Find(store, {request.to, request.shard}));
  if (const std::scoped_lock lock(mutex_); last_diff_ && last_diff_->first == request)
    return last_diff_->second;
  Result<ChangedKeys> changes = ChangesBetween(*from, *to, request);
  if (changes.status().code() == Code::kCorrupt) {
    std::ignore = reads_.NoteDamaged(from->key());
    return reads_.NoteDamaged(to->key());
  }
  const std::scoped_lock lock(mutex_);
  last_diff_.emplace(request, changes);
  return changes;
}

Status CopySource::Keep(const ShardStore& store, const KeepCopies& request, Time now) {
  for (const CopyKey& key : request.keys) {
    SHEAF_ASSIGN(CopyHandle copy, Find(store, key));
    const std::scoped_lock lock(mutex_);
    kept_[key] = {std::move(copy), now + kKeepCopiesFor};
  }
  return {};
}

bool CopySource::Release(Time now) {
  const std::scoped_lock lock(mutex_);
  return std::erase_if(kept_, [now](const auto& entry) { return entry.second.until <= now; }) > 0;
}

Result<CopyOffer> CopySource::Offer(const ShardStore& store, const FindCopy& request) const {
  SHEAF_ASSIGN(const CopyHandle copy, Find(store, request.key));
  CopyOffer offer{.tables = copy->tables(), .shows_survival = ShowsSurvival(*copy)};
  double most_saved_bytes = -1;
  // Samples cannot show a better base, and hundreds of tables in dozens of bases would hold up uploads.
  double enough_bytes = 0;
  for (const CopyTable& table : offer.tables)
    enough_bytes += 0.99 * static_cast<double>(MemoryForRows(table.digest.rows, table.row_bytes));
  struct Nearest {
    double share = 0;
    std::vector<Uid> bases;
  };
  std::map<std::string, Nearest> nearest;
  for (const Uid& version : request.bases) {
    const Result<CopyHandle> base = Find(store, {version, request.key.shard});
    if (!base.ok()) {
      ++offer.lacked_bases;
      continue;
    }
    if (most_saved_bytes >= enough_bytes) continue;
    std::vector<std::string> similar;
    double saved_bytes = 0;
    for (uint32_t position = 0; position < offer.tables.size(); ++position) {
      const CopyTable& table = offer.tables[position];
      const double share = copy->ShareIn(**base, position);
      if (share == 0) continue;
      Nearest& best = nearest[table.name];
      if (share > best.share) best = {.share = share};
      if (share == best.share) best.bases.push_back(version);
      if (share <= Copy::kLeastUsefulShare) continue;
      similar.push_back(table.name);
      saved_bytes += share * static_cast<double>(MemoryForRows(table.digest.rows, table.row_bytes));
    }
    if (saved_bytes <= most_saved_bytes) continue;
    most_saved_bytes = saved_bytes;
    offer.base = version;
    offer.similar = std::move(similar);
  }
  // However few rows a table shares, the caller may have no room to hold them twice.
  for (const auto& [table, best] : nearest) {
    if (std::ranges::count(best.bases, offer.base) == 0 || best.share <= Copy::kLeastUsefulShare)
      offer.nearer_bases[table] = best.bases.front();
  }
  return offer;
}

Result<ScanChunk> CopySource::Scan(const ShardStore& store, const ScanCopy& request) const {
  SHEAF_ASSIGN(const CopyHandle copy, Find(store, request.key));
  if (!request.ended.empty()) copy->Select({&request.ended, 1}).EndScan(request.cursor);
  const Copy wanted = copy->Select(request.tables);
  const size_t max_bytes = std::clamp(request.max_bytes, uint32_t{1}, kMaxScanBytes);
  std::optional<Copy> patched;
  if (!request.patched.empty()) {
    SHEAF_ASSIGN(const CopyHandle base, Find(store, {request.base, request.key.shard}));
    patched.emplace(base->Select(request.patched));
  }
  const Copy* const base = patched ? &*patched : nullptr;
  ScanChunk chunk = request.in_any_order ? wanted.ScanPiece(request.cursor, max_bytes, base)
                                         : wanted.Scan(request.cursor, max_bytes, base);
  if (chunk.damaged && patched) std::ignore = reads_.NoteDamaged(patched->key());
  if (chunk.damaged) return reads_.NoteDamaged(copy->key());
  return chunk;
}

Result<ScannedRows> CopySource::ScanForMirror(const ShardStore& store, const Copy& copy,
                                              const ScanTable& request, const ScanCursor& cursor) const {
  if (request.stripe >= request.stripes) return Error(Code::kInvalidArgument, "the scan has no such stripe");
  std::vector<std::string> names = request.whole;
  names.insert(names.end(), request.patched.begin(), request.patched.end());
  const Copy wanted = copy.Select(names);
  if (wanted.tables().size() != names.size())
    return Error(Code::kUnknownTable, "the scan names a table twice, or one that the version lacks");
  std::optional<Copy> base;
  if (!request.patched.empty()) {
    SHEAF_ASSIGN(const CopyHandle found, Find(store, {request.base, request.shard}));
    base.emplace(found->Select(request.patched));
    const auto is_alike = [&](const CopyTable& table) {
      return wanted.HasTable(table.name, table.row_bytes);
    };
    if (std::ranges::count_if(base->tables(), is_alike) != std::ssize(request.patched))
      return Error(Code::kInvalidArgument, "the two versions have different tables");
  }
  std::optional<ScannedRows> reply = request.counts_only && base
                                         ? CountDifferences(wanted, *base)
                                         : ScanStripe(wanted, base ? &*base : nullptr, request, cursor);
  if (reply) return *std::move(reply);
  if (base) std::ignore = reads_.NoteDamaged(base->key());
  return reads_.NoteDamaged(copy.key());
}

Result<ScannedRows> CopySource::ScanForWriter(const ShardStore& store, const ScanTable& request) const {
  SHEAF_ASSIGN(const CopyHandle copy, Find(store, {request.version, request.shard}));
  SHEAF_ASSIGN(const ScanCursor cursor, CursorOf(request));
  if (request.table.empty()) return ScanForMirror(store, *copy, request, cursor);
  const Copy wanted = copy->Select({&request.table, 1});
  if (wanted.tables().empty()) return Error(Code::kUnknownTable, "unknown table ", request.table);

  ScanChunk chunk = wanted.Scan(cursor, kScanChunkBytes);
  if (chunk.damaged) return reads_.NoteDamaged(copy->key());
  ScannedRows reply{.digest = wanted.tables()[0].digest,
                    .records = {.table = request.table, .row_bytes = wanted.row_bytes(0)},
                    .next = chunk.done ? Bytes() : Encode(chunk.next)};
  if (!chunk.batches.empty()) reply.records = std::move(chunk.batches[0]);
  if (request.checksums_only) KeepOnlyChecksums(reply.records);
  return reply;
}

}  // namespace sheaf
