#include "shard/miss_check.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "base/status.h"

namespace sheaf {

const MissCheck::Version* MissCheck::Find(const Placements& placements, const Uid& identity) {
  const auto found = std::ranges::lower_bound(placements, identity, {}, &Version::identity);
  return found != placements.end() && found->identity == identity ? &*found : nullptr;
}

void MissCheck::Learn(const Catalog& catalog, const std::function<bool(const Uid&)>& holds,
                      std::span<const Manifest> others) {
  std::map<Uid, const Manifest*> listed;
  for (const Manifest& manifest : others) listed[manifest.identity] = &manifest;
  for (const VersionRecord& version : catalog.versions) listed[version.manifest.identity] = &version.manifest;
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.candidate) listed[draft.candidate->manifest.identity] = &draft.candidate->manifest;
  }
  const Placements& known = placements_.current();
  const auto is_known = [&](const auto& entry) { return Find(known, entry.first) != nullptr; };
  const auto is_gone = [&](const Version& version) {
    return !listed.contains(version.identity) && !holds(version.identity);
  };
  if (std::ranges::all_of(listed, is_known) && std::ranges::none_of(known, is_gone)) return;

  Placements next = known;
  std::erase_if(next, is_gone);
  for (const auto& [identity, manifest] : listed) {
    if (Find(known, identity) != nullptr) continue;
    std::vector<Placement>& tables = next.emplace_back(Version{identity}).tables;
    for (const TableEntry& table : manifest->tables) tables.emplace_back(manifest->plan, table);
  }
  std::ranges::sort(next, {}, &Version::identity);
  placements_.Publish(std::move(next));
}

Status MissCheck::Check(const Copy& copy, std::span<const CallSection> sections,
                        std::span<const uint64_t> ids, const RowStatus* statuses) const {
  const auto next_miss = [&](size_t from) -> size_t {
    if (from == ids.size()) return from;
    const void* found =
        std::memchr(statuses + from, static_cast<int>(RowStatus::kMissing), ids.size() - from);
    return found != nullptr ? static_cast<const RowStatus*>(found) - statuses : ids.size();
  };
  size_t miss = next_miss(0);
  if (miss == ids.size()) return {};

  const CopyKey& key = copy.key();
  return placements_.Read([&](const Placements& placements) -> Status {
    const Version* const version = Find(placements, key.version);
    if (version == nullptr || version->tables.size() != copy.tables().size()) {
      return Error(Code::kVersionUnavailable, "this node has yet to learn which IDs belong to ", key);
    }
    size_t end = 0;
    for (const CallSection& section : sections) {
      for (end += section.count; miss < end; miss = next_miss(miss + 1)) {
        const Placement& placement = version->tables[section.table];
        const std::optional<uint32_t> lane = placement.CopyOn(key.shard);
        if (lane && placement.ShardOf(ids[miss], *lane) == key.shard) continue;
        return Error(Code::kInvalidArgument, "ID ", ids[miss], " of table '",
                     copy.tables()[section.table].name, "' does not belong to ", key,
                     ": the caller places IDs differently from this cluster");
      }
    }
    return {};
  });
}

}  // namespace sheaf
