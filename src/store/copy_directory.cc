#include "store/copy_directory.h"

#include <algorithm>

namespace sheaf {

CopyHandle CopyDirectory::Find(const CopyKey& key) const {
  return copies_.Read([&](const std::vector<Entry>& copies) {
    const auto found = std::ranges::lower_bound(copies, key, {}, &Entry::key);
    return found != copies.end() && found->key == key ? found->copy : nullptr;
  });
}

void CopyDirectory::Publish(const std::vector<CopyHandle>& copies) {
  for (const auto& [key, old] : copies_.current()) {
    if (std::ranges::find(copies, old) == copies.end()) leaving_.push_back(old);
  }
  std::vector<Entry> entries;
  entries.reserve(copies.size());
  for (const CopyHandle& copy : copies) entries.push_back({copy->key(), copy});
  copies_.Publish(std::move(entries));
}

void CopyDirectory::Reclaim() {
  copies_.Reclaim();
  std::erase_if(leaving_, [](const CopyHandle& copy) { return copy.use_count() == 1; });
}

}  // namespace sheaf
