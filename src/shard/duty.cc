#include "shard/duty.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace sheaf {
namespace {

constexpr const char* kRemadeLabel = "remade";

}  // namespace

std::optional<uint64_t> Duty::checksum() const { return record->ChecksumOf(key.shard); }

std::vector<Duty> ListDuties(const Catalog& catalog, std::string_view node) {
  std::vector<Duty> duties;
  const auto add = [&](const VersionRecord& record, const DraftRecord* draft) {
    for (uint32_t shard = 0; shard < record.holders.size(); ++shard) {
      if (Lists(record.holders[shard], node))
        duties.push_back({{record.manifest.identity, shard}, &record, draft});
    }
  };
  for (const VersionRecord* current : catalog.CurrentVersions()) add(*current, nullptr);
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.candidate) add(*draft.candidate, &draft);
  }
  // A held version is nearest to its parent, so it takes the least room if that comes first.
  for (const bool held : {false, true}) {
    for (auto older = catalog.versions.rbegin(); older != catalog.versions.rend(); ++older) {
      if (!catalog.IsCurrent(*older) && older->manifest.held == held) add(*older, nullptr);
    }
  }
  return duties;
}

Bytes NoteFor(Manifest manifest) {
  manifest.label.clear();
  manifest.meta.clear();
  return Encode(manifest);
}

Bytes NoteForRemade(Manifest manifest) {
  manifest.label = kRemadeLabel;
  manifest.meta.clear();
  return Encode(manifest);
}

bool ShowsSurvival(const Copy& copy) {
  if (std::ranges::any_of(copy.tables(), [](const CopyTable& table) { return table.digest.rows > 0; }))
    return true;
  const Result<Manifest> manifest = Decode<Manifest>(copy.note());
  return !manifest.ok() || manifest->label != kRemadeLabel;
}

bool AreTablesOf(std::span<const CopyTable> tables, const Manifest& manifest) {
  return std::ranges::equal(tables, manifest.tables, [](const CopyTable& table, const TableEntry& listed) {
    return table.name == listed.name && table.row_bytes == listed.shape.row_bytes();
  });
}

SealSpec SealSpecFor(const Duty& duty, std::vector<WriterTally> writers, const ErasedPages& erased) {
  const DraftRecord& draft = *duty.draft;
  SealSpec spec{.key = duty.key,
                .number = duty.record->manifest.number,
                .writers = std::move(writers),
                .note = NoteFor(duty.record->manifest)};
  if (!draft.base.empty()) spec.base = {draft.base, duty.key.shard};
  if (!spec.writers.empty()) spec.draft = {draft.id, duty.key.shard};
  for (const TableEntry& entry : duty.record->manifest.tables) {
    SealTable table{.name = entry.name, .row_bytes = static_cast<uint32_t>(entry.shape.row_bytes())};
    if (const DraftTable* changed = draft.FindTable(entry.name)) {
      table.action = changed->change == ChangeKind::kPatch ? TableAction::kPatch : TableAction::kReplace;
    }
    if (draft.restored.contains(entry.name)) table.lender = {draft.source, duty.key.shard};
    if (const auto filter = draft.erasures.filters.find(entry.name); filter != draft.erasures.filters.end()) {
      for (const ErasedPageRef& page : filter->second.erased)
        table.erased.push_back(erased.at(page.checksum));
      if (filter->second.replays) table.replays_from = {draft.source, duty.key.shard};
      table.base_is_clean = filter->second.base_is_clean;
      if (filter->second.is_on_source) table.lender = {draft.source, duty.key.shard};
    }
    spec.tables.push_back(std::move(table));
  }
  return spec;
}

std::optional<SealSpec> SealSpecIfEmpty(const Duty& duty) {
  const Manifest& manifest = duty.record->manifest;
  if (duty.checksum() != ShardChecksum(std::vector<Digest>(manifest.tables.size()))) return std::nullopt;
  SealSpec spec{.key = duty.key, .number = manifest.number, .note = NoteForRemade(manifest)};
  for (const TableEntry& table : manifest.tables) {
    spec.tables.push_back(
        {table.name, static_cast<uint32_t>(table.shape.row_bytes()), TableAction::kReplace, Digest()});
  }
  return spec;
}

std::vector<std::string> DraftPeers(const DraftRecord& draft, uint32_t shard, std::string_view node) {
  if (shard >= draft.holders.size()) return {};
  std::vector<std::string> names = draft.holders[shard];
  std::erase(names, node);
  return names;
}

std::vector<std::string> PeerNamesFor(const Catalog& catalog, const Duty& duty, std::string_view node) {
  std::vector<std::string> names;
  for (const Holders* group : {&duty.record->holders, &duty.record->released}) {
    for (const std::string& name : (*group)[duty.key.shard]) {
      if (name != node && catalog.members.contains(name)) names.push_back(name);
    }
  }
  return names;
}

std::vector<CopyPeer> PeersFor(const Catalog& catalog, const Duty& duty, std::string_view node,
                               Random& random) {
  std::set<uint32_t> shards = {duty.key.shard};
  if (const Plan plan = duty.record->manifest.plan; plan.whole) {
    // A new lane asks only those that were there before.
    const VersionRecord* base = duty.draft != nullptr ? catalog.FindVersion(duty.draft->base) : nullptr;
    const uint32_t lanes = std::min(plan.lanes, base != nullptr ? base->manifest.plan.lanes : plan.lanes);
    const uint32_t width = plan.lane_size();
    for (const uint32_t lane : {((duty.key.shard / width) + 1) % lanes, random.Below(lanes)})
      shards.insert((lane * width) + (duty.key.shard % width));
  }
  std::vector<CopyPeer> peers;
  for (const uint32_t shard : shards) {
    for (const std::string& name : PeerNamesFor(catalog, {{duty.key.version, shard}, duty.record}, node))
      peers.push_back({catalog.members.at(name).node.info.address, shard});
  }
  return peers;
}

std::vector<Uid> VersionsLike(const Catalog& catalog, const Duty& duty) {
  const VersionRecord& wanted = *duty.record;
  std::vector<std::tuple<bool, uint64_t, Uid>> ranked;
  for (const VersionRecord& version : catalog.versions) {
    if (&version == &wanted || version.manifest.model != wanted.manifest.model) continue;
    const auto [low, high] = std::minmax(version.content, wanted.content);
    ranked.emplace_back(version.manifest.plan != wanted.manifest.plan, high - low, version.manifest.identity);
  }
  std::ranges::sort(ranked);

  std::vector<Uid> versions;
  if (duty.draft != nullptr && !duty.draft->base.empty()) versions.push_back(duty.draft->base);
  for (const auto& [other_plan, distance, identity] : ranked) versions.push_back(identity);
  return versions;
}

}  // namespace sheaf
