#include "model/view.h"

#include <algorithm>

namespace sheaf {

const VersionView* View::Find(uint64_t number) const {
  const auto found =
      std::ranges::find(versions, number, [](const VersionView& version) { return version.manifest.number; });
  return found == versions.end() ? nullptr : &*found;
}

Status View::Validate() const {
  uint64_t previous = 0;
  for (const VersionView& version : versions) {
    const Manifest& manifest = version.manifest;
    SHEAF_TRY(manifest.Validate());
    const auto names_known_nodes = [&](const std::vector<uint32_t>& holders) {
      return std::ranges::all_of(holders, [&](uint32_t node) { return node < nodes.size(); });
    };
    if (manifest.number <= previous || version.holders.size() != manifest.plan.shards ||
        !std::ranges::all_of(version.holders, names_known_nodes)) {
      return Error(Code::kCorrupt, "the view's entry for version ", manifest.number, " is malformed");
    }
    previous = manifest.number;
  }
  return {};
}

}  // namespace sheaf
