#include "model/view.h"

#include <algorithm>

namespace sheaf {

const VersionView* View::Find(uint64_t number) const {
  if (coming && coming->manifest.number == number) return &*coming;
  const auto found =
      std::ranges::find(versions, number, [](const VersionView& version) { return version.manifest.number; });
  return found == versions.end() ? nullptr : &*found;
}

void View::HoldAfter(uint64_t number) {
  if (newest_number() <= number) return;
  coming = versions.back();
  std::erase_if(versions, [&](const VersionView& version) { return version.manifest.number > number; });
}

Status View::Validate() const {
  uint64_t previous = 0;
  for (size_t i = 0; i < versions.size() + (coming ? 1 : 0); ++i) {
    const VersionView& version = i < versions.size() ? versions[i] : *coming;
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
