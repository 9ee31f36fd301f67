#include "mirror/judgement.h"

#include <algorithm>

namespace sheaf {
namespace {

// A patch of more than this share of the rows saves little, and takes the nodes longer than a new table.
constexpr double kMostPatchedShare = 0.8;
// A comparison moves an ID and a checksum for each row.
constexpr size_t kComparedBytes = 2 * sizeof(uint64_t);
// A part of this size takes a second or two on one connection, and its bookkeeping far less.
constexpr uint64_t kPartBytes = uint64_t{32} << 20;
// Unless the source has more shards. Each is a record in the catalog.
constexpr uint64_t kMostScannedParts = 64;
constexpr size_t kMostComparedParts = 16;
// While one reply crosses, the next is asked for.
constexpr size_t kScansPerLargePart = 3;
// As long as the source keeps its version for a silent mirror.
constexpr Duration kIdleTimeout = 30s;

bool IsOf(const std::optional<VersionSource>& source, const WatchedModel& cluster) {
  return source && source->founding == cluster.founding && cluster.version &&
         source->identity == cluster.version->manifest.identity;
}

// Why the copy's version may have something that the source lacks. Empty if it has not.
std::string FindWhatWouldBeLost(const WatchedModel& source, const Manifest& served) {
  const VersionSource* copied = served.copied_from();
  if (copied == nullptr) return "was not published by a mirror";
  const std::string is_copy = Cat("is a copy of ", copied->cluster, ':', copied->number);
  if (copied->founding != source.founding)
    return Cat(is_copy, copied->cluster == source.cluster
                            ? ", and the source has been restored or made anew since"
                            : Cat(", and the source is ", source.cluster));
  if (source.skipped.Contains(copied->number) || copied->number >= source.version->manifest.number)
    return Cat(is_copy, ", which the source has lost");
  return "";
}

size_t ComparedParts(const CopyTerms& terms) { return std::min(terms.compared.size(), kMostComparedParts); }

}  // namespace

const TableEntry& EntryOf(const Manifest& manifest, const std::string& name) {
  const std::optional<uint32_t> position = manifest.FindTable(name);
  SHEAF_CHECK(position.has_value());
  return manifest.tables[*position];
}

Result<CopyStanding> JudgeCopy(const WatchedModel& source, const WatchedModel& copy, bool is_fresh,
                               bool overwrites) {
  if (source.founding == copy.founding)
    return Error(Code::kInvalidArgument, "the source and the copy are the same cluster, ", source.cluster);
  if (!copy.version) return CopyStanding::kBehind;
  const Manifest& served = copy.version->manifest;
  const Manifest& target = source.version->manifest;
  if (IsOf(served.source, source) && served.copied_from() != nullptr) return CopyStanding::kCurrent;
  // After a fail-over, the source's versions may follow on from this very one.
  if (IsOf(target.source, copy))
    return target.copied_from() != nullptr ? CopyStanding::kCurrent : CopyStanding::kBehind;
  const std::string loss = FindWhatWouldBeLost(source, served);
  if (loss.empty()) return CopyStanding::kBehind;
  if (!is_fresh) return CopyStanding::kAhead;
  if (overwrites) return CopyStanding::kForeign;
  return Error(Code::kConflict, "version ", served.number, " of ", copy.cluster, ' ', loss,
               ": to replace it with the source's content, pass --overwrite");
}

VersionId BaseOf(const WatchedModel& source, const WatchedModel& copy) {
  const VersionSource* copied = copy.version ? copy.version->manifest.copied_from() : nullptr;
  if (copied == nullptr || copied->founding != source.founding) return {};
  return {.number = copied->number, .identity = copied->identity};
}

Crossing ChooseCrossing(const WatchedVersion& target, const WatchedVersion* served,
                        const WatchedVersion* base) {
  Crossing crossing;
  const Manifest& manifest = target.manifest;
  for (size_t i = 0; i < manifest.tables.size(); ++i) {
    const TableEntry& table = manifest.tables[i];
    const std::optional<uint32_t> old =
        served != nullptr ? served->manifest.FindTable(table.name) : std::nullopt;
    if (!old || served->manifest.tables[*old].shape != table.shape) {
      crossing.whole.push_back(table.name);
      continue;
    }
    if (served->tables[*old].digest == target.tables[i].digest) continue;
    if (base != nullptr && base->manifest.plan.shards == manifest.plan.shards &&
        Placement(base->manifest.plan, EntryOf(base->manifest, table.name)) ==
            Placement(manifest.plan, table)) {
      crossing.patched.push_back(table.name);
      continue;
    }
    (table.shape.row_bytes() <= kComparedBytes ? crossing.whole : crossing.compared).push_back(table.name);
  }
  for (size_t i = 0; served != nullptr && i < served->tables.size(); ++i) {
    const std::string& name = served->manifest.tables[i].name;
    if (!manifest.FindTable(name)) crossing.dropped.push_back(name);
  }
  return crossing;
}

std::optional<ScanTable> SampleOf(const Manifest& target, const std::string& table) {
  const TableEntry& entry = EntryOf(target, table);
  const uint64_t bytes = entry.rows * (sizeof(uint64_t) + entry.shape.row_bytes());
  if (bytes < kPartBytes) return std::nullopt;
  // Chunks go by ID, and the lowest IDs may be the busiest.
  const Placement placement(target.plan, entry);
  const auto chunks = static_cast<uint32_t>((bytes / placement.width() / kScanChunkBytes) + 1);
  return ScanTable{
      .shard = placement.FirstShard(0), .whole = {table}, .stripe = (chunks - 1) / 2, .stripes = chunks};
}

bool HasChangedEverywhere(uint64_t changes, uint64_t rows) {
  return static_cast<double>(changes) > kMostPatchedShare * static_cast<double>(rows);
}

BeginDraft DescribeCopy(const WatchedModel& source, const WatchedModel& copy, Crossing crossing,
                        const std::map<std::string, uint64_t>& counts) {
  const WatchedVersion& target = *source.version;
  const Manifest& manifest = target.manifest;
  std::vector<Digest> digests;
  digests.reserve(target.tables.size());
  for (const WatchedTable& table : target.tables) digests.push_back(table.digest);
  const CopyTerms terms{.source = {.cluster = source.cluster,
                                   .founding = source.founding,
                                   .number = manifest.number,
                                   .identity = manifest.identity,
                                   .erasures = target.erasures},
                        .checksum = ContentChecksum(manifest, digests),
                        .since = crossing.patched.empty() ? VersionId() : BaseOf(source, copy),
                        .compared = {crossing.compared.begin(), crossing.compared.end()}};
  // The source's own publisher has answered to these guards.
  BeginDraft request{.label = manifest.label,
                     .base = copy.version ? copy.version->manifest.number : 0,
                     .allow_shrink = true,
                     .idle_timeout = kIdleTimeout,
                     .allow_reshape = true,
                     .allow_numbering = true,
                     .allow_similar_names = true,
                     .meta = manifest.meta,
                     .writer = "mirror",
                     .copy = terms};
  uint64_t bytes = 0;
  const auto add = [&](const std::string& name, ChangeKind change, uint64_t records) {
    const uint32_t position = manifest.FindTable(name).value_or(0);
    const TableShape shape = manifest.tables[position].shape;
    request.tables.push_back(
        {.name = name,
         .change = change,
         .shape = shape,
         .upserts = records,
         .numbered = change == ChangeKind::kReplace && target.tables[position].numbered});
    bytes += records * (sizeof(uint64_t) + shape.row_bytes());
  };
  for (const std::string& name : crossing.patched) {
    const uint64_t count = counts.contains(name) ? counts.at(name) : 0;
    if (HasChangedEverywhere(count, EntryOf(manifest, name).rows)) {
      crossing.whole.push_back(name);
    } else {
      add(name, ChangeKind::kPatch, count);
    }
  }
  for (const std::string& name : crossing.whole)
    add(name, ChangeKind::kReplace, EntryOf(manifest, name).rows);
  const uint64_t most_parts = std::clamp<uint64_t>(manifest.plan.shards, kMostScannedParts, kMaxShards);
  const uint64_t scanned_parts = request.tables.empty() ? 0 : std::min((bytes / kPartBytes) + 1, most_parts);
  request.parts = static_cast<uint32_t>(ComparedParts(terms) + scanned_parts);
  for (const std::string& name : crossing.compared) add(name, ChangeKind::kPatch, 0);
  for (const std::string& name : crossing.dropped)
    request.tables.push_back({.name = name, .change = ChangeKind::kDrop});
  return request;
}

bool NeedsErasures(const WatchedModel& source, const WatchedModel& copy) {
  return BaseOf(source, copy).number == 0 ||
         copy.version->manifest.source->erasures != source.version->erasures;
}

Status CheckLiftsNothing(const ErasedIds& own, const ErasedIds& sources) {
  for (const auto& [table, ids] : own) {
    const auto theirs = sources.find(table);
    if (ids.empty() || (theirs != sources.end() && std::ranges::includes(theirs->second, ids))) continue;
    return Error(Code::kConflict, "the copy has erased IDs of table ", table,
                 " that the source has not, and they would come back: erase them on the source first");
  }
  return {};
}

std::vector<ScanTable> ScansOf(const Manifest& target, const std::vector<std::string>& whole,
                               const std::vector<std::string>& patched, const Uid& base) {
  std::vector<ScanTable> scans(target.plan.shards);
  const auto add = [&](const std::vector<std::string>& names, std::vector<std::string> ScanTable::* list) {
    for (const std::string& name : names) {
      const Placement placement(target.plan, EntryOf(target, name));
      for (uint32_t shard = placement.FirstShard(0); shard < placement.FirstShard(1); ++shard) {
        scans[shard].shard = shard;
        (scans[shard].*list).push_back(name);
      }
    }
  };
  add(whole, &ScanTable::whole);
  add(patched, &ScanTable::patched);
  std::erase_if(scans, [](const ScanTable& scan) { return scan.whole.empty() && scan.patched.empty(); });
  for (ScanTable& scan : scans) scan.base = scan.patched.empty() ? Uid() : base;
  return scans;
}

PartWork WorkOf(const Manifest& target, const CopyTerms& terms, const DraftStatus& draft, uint32_t part) {
  PartWork work;
  const size_t compared_parts = ComparedParts(terms);
  if (part < compared_parts) {
    size_t turn = 0;
    for (const std::string& name : terms.compared) {
      if (turn++ % compared_parts == part) work.compared.push_back(name);
    }
    return work;
  }
  std::vector<std::string> whole;
  std::vector<std::string> patched;
  for (const DraftTable& table : draft.tables) {
    if (table.change == ChangeKind::kDrop || terms.compared.contains(table.entry.name)) continue;
    (table.change == ChangeKind::kReplace ? whole : patched).push_back(table.entry.name);
  }
  const std::vector<ScanTable> shards = ScansOf(target, whole, patched, terms.since.identity);
  const size_t parts = draft.part_count - compared_parts;
  if (shards.empty()) return work;
  // Each part takes a few stripes of a shard, and neighbouring parts take different shards.
  const size_t shares = (parts + shards.size() - 1) / shards.size();
  const size_t stripes_each = parts > 1 ? kScansPerLargePart : 1;
  for (size_t share = part - compared_parts; share < shares * shards.size(); share += parts) {
    for (size_t i = 0; i < stripes_each; ++i) {
      ScanTable& scan = work.scans.emplace_back(shards[share % shards.size()]);
      scan.stripe = static_cast<uint32_t>((share / shards.size() * stripes_each) + i);
      scan.stripes = static_cast<uint32_t>(shares * stripes_each);
    }
  }
  return work;
}

}  // namespace sheaf
