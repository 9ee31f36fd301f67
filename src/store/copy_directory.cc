#include "store/copy_directory.h"

#include <algorithm>

namespace sheaf {

CopyHandle CopyDirectory::Find(const CopyKey& key) const {
  readers_.fetch_add(1);
  const List& list = *current_.load();
  const auto found = std::ranges::lower_bound(list, key, {}, &Copy::key);
  CopyHandle copy = found != list.end() && (*found)->key() == key ? *found : nullptr;
  readers_.fetch_sub(1);
  return copy;
}

void CopyDirectory::Publish(std::vector<CopyHandle> copies) {
  if (!lists_.empty()) {
    for (const CopyHandle& old : *lists_.back()) {
      if (std::ranges::find(copies, old) == copies.end()) leaving_.push_back(old);
    }
  }
  lists_.push_back(std::make_unique<const List>(std::move(copies)));
  current_.store(lists_.back().get());
}

void CopyDirectory::Reclaim() {
  if (lists_.size() > 1 && readers_.load() == 0) lists_.erase(lists_.begin(), lists_.end() - 1);
  std::erase_if(leaving_, [](const CopyHandle& copy) { return copy.use_count() == 1; });
}

}  // namespace sheaf
