#include "control/repair_note.h"

#include <algorithm>

namespace sheaf {

void MergeRepairNote(const Catalog& noted, Catalog& catalog) {
  if (noted.stamp.noted == Revision()) return;
  for (const auto& [name, member] : noted.members) catalog.members[name].node = member.node;
  for (const NodeInfo& router : noted.routers) {
    const auto place = std::ranges::lower_bound(catalog.routers, router.name, {}, &NodeInfo::name);
    if (place != catalog.routers.end() && place->name == router.name) {
      *place = router;
    } else {
      catalog.routers.insert(place, router);
    }
  }
  for (VersionRecord& version : catalog.versions) {
    const VersionRecord* theirs = noted.FindVersion(version.manifest.identity);
    for (size_t shard = 0; theirs != nullptr && shard < version.holders.size(); ++shard) {
      for (const std::string& name : theirs->holders[shard]) {
        if (!Lists(version.holders[shard], name)) version.holders[shard].push_back(name);
        std::erase(version.released[shard], name);
      }
    }
  }
}

}  // namespace sheaf
