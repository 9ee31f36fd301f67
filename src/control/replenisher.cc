#include "control/replenisher.h"

#include <algorithm>
#include <ranges>

#include "control/holders.h"
#include "control/hosts.h"
#include "control/retention.h"
#include "control/room.h"
#include "control/seating.h"

namespace sheaf {
namespace {

constexpr int kMostVainSearches = 16;

bool MayHaveCopy(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard) {
  if (term.fleet.IsExpected(name)) return HasOrIsGetting(term, name, version, shard);
  return term.fleet.SilentFor(name) <= term.options.replace_after &&
         (!term.fleet.WasHeard(name) || LastHeld(term, name, version, shard));
}

}  // namespace

void Replenisher::Step(Term& term) {
  Catalog& catalog = term.catalog;
  const std::set<uint64_t> kept = KeptVersions(catalog, term.options.keep_contents);
  int vain_searches = 0;
  for (VersionRecord& version : catalog.versions | std::views::reverse) {
    const Manifest& manifest = version.manifest;
    if (!kept.contains(manifest.number)) continue;
    ParkingRoom room(term);
    StandIns stand_ins(catalog, version.holders);
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      const std::vector<std::string>& holders = version.holders[shard];
      const auto counts = [&](const std::string& name) { return MayHaveCopy(term, name, version, shard); };
      if (CountNodes(holders, counts) >= catalog.replica_count || CountHeld(term, version, shard) == 0 ||
          sought_in_vain_.contains({manifest.identity, shard})) {
        continue;
      }
      const bool is_hosted = IsHosted(catalog, holders, shard);
      const auto usable = [&](const std::string& name) {
        if (Lists(holders, name)) return counts(name);
        return MayTakeDuty(term, name) && !term.headway.RefusedLately(name, shard) &&
               (is_hosted || room.Has(name, shard)) && !LooksFull(term, name, manifest, shard);
      };
      if (const std::optional<std::string> name = stand_ins.Choose(shard, usable)) {
        term.Log("parking a copy of shard ", shard, " of version ", manifest.number, " on ", *name);
        AddHolder(version, shard, *name);
        if (is_hosted) catalog.members.at(*name).hosted.insert(shard);
        room.Park(*name, shard);
        continue;
      }
      sought_in_vain_.emplace(manifest.identity, shard);
      if (++vain_searches == kMostVainSearches) return;
    }
  }
  sought_in_vain_.clear();
}

}  // namespace sheaf
