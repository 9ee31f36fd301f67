#include "protocol/model_room.h"

#include <algorithm>

namespace sheaf {
namespace {

// A delta changes one row in this many, and may copy the whole index.
constexpr uint64_t kRowsPerChangedRow = 20;
constexpr uint64_t kCopiedIndexBytesPerRow = 10;
// However small a model is, its room is one part in this many of the limit.
constexpr uint64_t kLeastRoomParts = 256;

uint64_t RowsOn(Plan plan, const TableEntry& table, uint32_t shard) {
  const Placement placement(plan, table);
  return placement.CopyOn(shard) ? table.rows / placement.width() : 0;
}

uint64_t BytesOn(Plan plan, const TableEntry& table, uint32_t shard) {
  return MemoryForRows(RowsOn(plan, table, shard), static_cast<uint32_t>(table.shape.row_bytes()));
}

uint64_t DraftBytes(const DraftRecord& draft, uint32_t shard) {
  uint64_t bytes = 0;
  for (const DraftTable& table : draft.tables) bytes += BytesOn(draft.plan, table.entry, shard);
  return bytes;
}

uint64_t RebuildBytes(const Manifest& manifest, uint32_t shard) {
  uint64_t bytes = 0;
  for (const TableEntry& table : manifest.tables) bytes += BytesOn(manifest.plan, table, shard);
  return bytes;
}

uint64_t DeltaBytes(const Manifest& manifest, uint32_t shard) {
  uint64_t bytes = RebuildBytes(manifest, shard) / kRowsPerChangedRow;
  for (const TableEntry& table : manifest.tables)
    bytes += RowsOn(manifest.plan, table, shard) * kCopiedIndexBytesPerRow;
  return bytes;
}

// Enough for the deltas that can come before one makes a version retire.
uint64_t RoomOf(const Catalog& catalog, const Manifest& current, uint32_t shard, uint64_t limit_bytes) {
  const int64_t retained = std::ranges::count_if(catalog.versions, [&](const VersionRecord& version) {
    return version.manifest.model == current.model && !version.manifest.held;
  });
  const auto deltas = static_cast<uint64_t>(std::max<int64_t>(catalog.keep_versions + 1 - retained, 1));
  return std::max(deltas * DeltaBytes(current, shard), limit_bytes / kLeastRoomParts);
}

// Roughly what the model takes, apart from `draft`. Versions share a table's rows until it is replaced.
uint64_t Footprint(const Catalog& catalog, const std::string& model, uint32_t shard, const Uid& draft) {
  uint64_t bytes = 0;
  std::map<std::pair<std::string_view, uint64_t>, uint64_t> largest;
  uint64_t retained = 0;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    if (manifest.model != model) continue;
    if (version.pinned || manifest.held || ++retained > catalog.keep_versions)
      bytes += DeltaBytes(manifest, shard);
    for (size_t i = 0; i < manifest.tables.size(); ++i) {
      uint64_t& counted = largest[{manifest.tables[i].name, version.tables[i].replaced_in}];
      counted = std::max(counted, BytesOn(manifest.plan, manifest.tables[i], shard));
    }
  }
  for (const auto& [table, its_bytes] : largest) bytes += its_bytes;
  for (const DraftRecord& other : catalog.drafts) {
    if (other.model == model && other.id != draft) bytes += DraftBytes(other, shard);
  }
  return bytes;
}

// Such versions pile up, where a rebuild gives back what it took.
bool IsFurtherHold(const Catalog& catalog, const DraftRecord& draft) {
  return draft.hold && std::ranges::any_of(catalog.versions, [&](const VersionRecord& version) {
           return version.manifest.model == draft.model && version.manifest.held && version.promoted_as == 0;
         });
}

}  // namespace

RoomTerms ModelRoom::TermsFor(const Catalog& catalog, const DraftRecord& draft, uint32_t shard,
                              uint64_t limit_bytes, uint64_t used_bytes) {
  // A rebalance is how a full cluster gets more memory.
  if (limit_bytes == 0 || draft.kind != DraftKind::kPublish) return {};
  RoomTerms terms{.limit_bytes = limit_bytes};
  uint64_t own_room = 0;
  uint64_t largest_rebuild = 0;
  for (const VersionRecord* version : catalog.CurrentVersions()) {
    const Manifest& current = version->manifest;
    if (shard >= current.plan.shards) continue;
    (current.model == draft.model ? own_room : terms.others_bytes) +=
        RoomOf(catalog, current, shard, limit_bytes);
    if (current.model != draft.model)
      largest_rebuild = std::max(largest_rebuild, RebuildBytes(current, shard));
  }

  std::erase_if(granted_, [&](const auto& grant) { return catalog.FindModel(grant.first.first) == nullptr; });
  const auto footprint_of = [&](const std::string& model) {
    return Footprint(catalog, model, shard, draft.id);
  };
  if (used_bytes + terms.others_bytes + own_room <= limit_bytes) {
    for (auto& [whose, bytes] : granted_) {
      if (whose.second == shard) bytes = footprint_of(whose.first);
    }
  }
  const uint64_t footprint = footprint_of(draft.model);
  uint64_t& granted = granted_.try_emplace({draft.model, shard}, footprint).first->second;
  granted = std::min(granted, footprint);
  terms.own_bytes = own_room - std::min(own_room, footprint - granted);
  if (IsFurtherHold(catalog, draft)) terms.others_bytes += largest_rebuild;
  return terms;
}

}  // namespace sheaf
