#include "store/copy_directory.h"

#include <algorithm>

namespace sheaf {

CopyHandle CopyDirectory::Find(const CopyKey& key) const {
  return copies_.Read([&](const std::vector<CopyHandle>& copies) {
    const auto found = std::ranges::lower_bound(copies, key, {}, &Copy::key);
    return found != copies.end() && (*found)->key() == key ? *found : nullptr;
  });
}

void CopyDirectory::Publish(std::vector<CopyHandle> copies) {
  for (const CopyHandle& old : copies_.current()) {
    if (std::ranges::find(copies, old) == copies.end()) leaving_.push_back(old);
  }
  copies_.Publish(std::move(copies));
}

void CopyDirectory::Reclaim() {
  copies_.Reclaim();
  std::erase_if(leaving_, [](const CopyHandle& copy) { return copy.use_count() == 1; });
}

}  // namespace sheaf
