#include "protocol/restored_catalog.h"

#include "protocol/admin_messages.h"

namespace sheaf {
namespace {

constexpr size_t kMostAncestors = 16;  // They travel in every hello.

}  // namespace

Status Refound(Catalog& catalog, const Uid& founding) {
  if (catalog.stamp.cluster == founding && catalog.just_restored) return {};
  if (catalog.stamp.cluster == founding || catalog.cluster().DescendsFrom(founding)) {
    return Error(Code::kConflict, "it has already run as cluster ", founding,
                 ": each restore needs an ID of its own, from sheaf init --restore");
  }
  if (catalog.ancestors.size() >= kMostAncestors) catalog.ancestors.erase(catalog.ancestors.begin() + 1);
  catalog.ancestors.push_back(std::exchange(catalog.stamp.cluster, founding));
  catalog.just_restored = true;
  catalog.level = kHighestLevel;  // An older release would drop those two fields.
  return {};
}

std::string DescribeUnfounded(const Uid& awaited_founding) {
  if (awaited_founding.empty()) return kNotFounded;
  return Cat("a restore is under way: stamp each restored folder with sheaf restore --id ", awaited_founding,
             " DATA_DIR, and start its node");
}

}  // namespace sheaf
