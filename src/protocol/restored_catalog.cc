#include "protocol/restored_catalog.h"

#include <algorithm>

#include "protocol/admin_messages.h"

namespace sheaf {
namespace {

constexpr size_t kMostAncestors = 16;  // They travel in every hello.

}  // namespace

Status Refound(Catalog& catalog, const Uid& founding, RestoreKind kind) {
  if ((catalog.stamp.cluster == founding && !catalog.just_restored) ||
      catalog.cluster().DescendsFrom(founding)) {
    return Error(Code::kConflict, "it has already run as cluster ", founding,
                 ": each restore needs an ID of its own, from sheaf init --restore");
  }
  if (kind == RestoreKind::kRehearsal) {
    catalog.ancestors.clear();
  } else if (!catalog.just_restored) {
    if (catalog.ancestors.size() >= kMostAncestors) catalog.ancestors.erase(catalog.ancestors.begin() + 1);
    catalog.ancestors.push_back(catalog.stamp.cluster);
  } else if (catalog.ancestors.empty()) {
    return Error(Code::kConflict,
                 "it was stamped for a rehearsal: pass --rehearsal, or put the snapshot back");
  }
  catalog.stamp.cluster = founding;
  catalog.just_restored = true;
  catalog.level = std::max(catalog.level, kLowestLevel);  // An older release would drop those two fields.
  return {};
}

std::string DescribeUnfounded(const Uid& awaited_founding) {
  if (awaited_founding.empty()) return kNotFounded;
  return Cat("a restore is under way: stamp each restored folder with sheaf restore --id ", awaited_founding,
             " DATA_DIR, and start its node");
}

}  // namespace sheaf
